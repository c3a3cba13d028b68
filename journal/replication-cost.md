# What a replicated change costs

**Targets.** A confirmed tick takes at most a sixth of the CPU time of `persist`, and 4 KiB requests meet a p99 of 5 ms. Both are missed.

**Decision.** A state is encoded into a buffer of its thread, and from there into an array that an earlier change has left. An array returns to the
pool when the copying has replaced its record, and no change is pending. Before, each change left two arrays that survived a young collection.
Young pauses fell from 11 to 16 ms to 5 to 8 ms, and the bytes promoted by each from 2.5 MB to 0.7 MB.

The cases of `benchmarks/run ticks replicated` with JDK 25 and one core for each of three nodes. The machine's load was 50 to 120. Each figure is one run.

| Build | 4 KiB, saturated: requests per CPU-second | Tick with `replicate`, µs | With `persist` |
|---|---|---|---|
| Before the pool | 18,800 | 48, 47 | 259 |
| With the pool | 26,700, 37,800 | 48, 30 | 248 |
| 626360aa, which also has the loops' latency budget | 41,000, 37,700 | 60, 62, 59 | 184, 207 |
| The same, but holders apply each delta to a new array | 18,000, 19,400 | 60 | |
| The same, but copies do not shorten the batch interval | | 49 | 247 |

- Applying deltas in place doubles the saturated rate, and does not change a tick.
- At 17,000 requests a second the median is 0.8 ms and the p99 11.7 ms, or 41 ms without in-place deltas. The best p99 is 5.4 ms, at 4,300.
- `persist` costs only 3.1 to 3.3 times as much as a tick. `BatchPolicy` keeps its interval short while a loop exchanges copies, and one run without that rule
  gave 5.0. The rule stays, because a replicated request waits for five loops: without the latency budget, the median at 4,900 a second was 6.1 ms, and it is now 2.4 ms.
