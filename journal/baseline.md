# The baseline

The baseline is commit `4a15b172801b9b15245e40180483c73d66cbe420`. It is not an unoptimized version: it already
contains socket batching (fbeb15d) and the first wake-up batching (68ea3e4), so their gains are not in the ratios below.
It is compared here with `aa0f3986cdf39568d256db7d9e1bd0da8b33d7dd`.

## Method

A virtual machine with 32 AMD EPYC cores and 125 GiB ran nothing else; transparent huge pages were set to `madvise`. Both
commits were built first and then ran alternately, three times each, the baseline first. One run is these three commands:

```sh
# Temurin 25.0.3; three nodes on 12 cores
benchmarks/run saturated latency failover --systems kinetra --repeats 1
# OpenJDK 17
JAVA_OPTS="-Xms28g -Xmx28g -Xmn16g" scripts/benchmark-simulator 32 scenarios/full-load.yaml --set duration=300ms
time ./kinetra run scenarios/incident-hour.yaml --set duration=120s --threads 32
```

The scenario files and the code of the three cases are the same in both commits. The first 120 s of the hour end before its
first fault, and both simulations are short enough to include JIT compilation, so neither predicts a whole run.

The host had other tenants. The virtual cores waited for it (steal time, summed over the cores) 273, 139 and 5 s in the
baseline's runs, and 48, 1 and 7 s in those of aa0f398. **This favours aa0f398 in the medians.** Only the third pair ran under
equal conditions, so its ratio is given too.

## Results

Runs are in order, with the median in bold. Ratios are aa0f398 over the baseline. A difference counts only if the median of
aa0f398 lies outside the baseline's range.

| Figure | Baseline | aa0f398 | Ratio of medians | Outside the range | Third pair |
|---|---|---|---|---|---|
| Saturated, Zipf: thousand replies per CPU-second | **894**, 796, 1,060 | 800, 1,030, **1,010** | 1.13 | No | 0.95 |
| Saturated, Zipf: million replies per second | **2.59**, 2.34, 3.04 | 2.26, 2.84, **2.81** | 1.08 | No | 0.92 |
| Saturated, uniform: thousand replies per CPU-second | **706**, 569, 764 | 633, 905, **873** | 1.24 | Yes | 1.14 |
| 40,000 requests/s per node: p50, ms | **0.389**, 0.397, 0.371 | 0.401, 0.375, **0.379** | 0.97 | No | 1.02 |
| The same: p99, ms | **0.895**, 0.931, 0.871 | 0.899, 0.855, **0.867** | 0.97 | By 4 µs | 1.00 |
| The same: p99.9, ms | **3.04**, 4.16, 2.02 | 1.10, 5.18, **1.74** | 0.57 | Yes, but the worst run is new | 0.86 |
| The same: cores used | **0.977**, 1.06, 0.917 | 0.950, 0.790, **0.832** | 0.85 | Yes | 0.91 |
| Silent crash: until the last name answers, s | 7.41, 7.19, **7.40** | 7.35, **7.44**, 7.59 | 1.01 | Slower, by 0.03 s | 1.03 |
| Healthy names before the crash: p99, ms | 0.947, 1.23, **1.02** | **0.955**, 1.74, 0.911 | 0.94 | No | 0.89 |
| Healthy names during the crash: p99, ms | 2.35, 3.84, **2.58** | 2.45, **2.40**, 2.14 | 0.93 | No | 0.83 |
| Full load: million messages per wall second | 0.92, **1.64**, 2.04 | 2.25, 2.54, **2.34** | 1.43 | Yes | 1.15 |
| Full load: wall time with set-up, s | 29.4, **15.0**, 12.6 | 11.8, 10.2, **10.7** | 0.71 | Yes | 0.85 |
| 120 s of the hour: wall time of the command, s | **14.7**, 23.3, 13.7 | 15.7, 11.6, **12.4** | 0.84 | Yes | 0.91 |
| 120 s of the hour: wall time without set-up, s | **7.06**, 14.20, 6.39 | 7.70, 4.50, **5.07** | 0.72 | Yes | 0.79 |

Every run answered 100% of the requests at 40,000 a second, and of those to healthy names during the crash. Each commit gave
the same digest of the full load in all its runs.

Throughput with uniform names, the CPU cost at 40,000 requests/s and the simulator improved, probably by the third pair's
ratios rather than the medians'. Throughput with Zipf names shows no gain, and latency and failover time are practically unchanged.
