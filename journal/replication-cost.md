# What a replicated change costs

**Targets.** A confirmed tick takes at most a sixth of the CPU time of `persist`, and 4 KiB requests meet a p99 of 5 ms. Both are missed.

**Decision.** A state is encoded into a buffer of its thread, and from there into an array that an earlier change has left. An array returns to the
pool when the copying has replaced its record, and no change is pending. Before, each change left two arrays that survived a young collection.

`benchmarks/run ticks replicated`, JDK 25, with one core for each of three nodes on a busy machine:

| | Before | After |
|---|---|---|
| 4 KiB, saturated: requests per CPU-second | 18,800 | 26,700 and 37,800 |
| Young pause, ms | 11 to 16 | 5 to 8 |
| Promoted by each, MB | 2.5 | 0.7 |
| Tick with `replicate`, and with `persist`, µs | 46.7, 259 | 47.7, 248 |

The p99 is still 10.5 ms at 9,800 requests a second, and the median 6.1 ms at 4,900. So the collector is not the only cause.

A tick's profile is flat. A node wakes only about 540 times a second, so wake-ups do not explain it.
