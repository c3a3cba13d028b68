# The simulator's prediction for 40 machines

Written before any run of routers on 40 machines.

**Calibration.** Four machines of 30 nodes held 8,500 requests/s per node in two of nine runs, and were overloaded in the others, so I took that as their peak. About
six of their eight cores were left for data loops. With `cluster.cores: 6`, the simulator answers all of 8,500/s at a `slow` factor of 3, 96% at 4 and 75% at 5. I chose 3.7.

**Forty machines.** The network stack took 0.8 cores on 4 machines and 1.3 on 12, so `scenarios/fleet/steady-calibrated.yaml` has five cores.

| Requests/s per node | Answered | p50 | p99 |
|---|---|---|---|
| 5,500 | 99.95% | 10 ms | 70 ms |
| 6,500 | 99.1% | 14 ms | 108 ms |

**Prediction: 5,700 requests/s per node, 6.8 million in all, at 99.9% answered.** The p99 is not a prediction: the run lasts one second, and begins with the switch to routers.
