# Prefetching, aligned steps and an adaptive thread count

This continues [simulator-speed.md](simulator-speed.md). All timings are "busy": ten cores of a machine whose other cores
were loaded. Two equal runs differed by up to 50%, so small changes were measured by switching them on and off within one
run, and the rest is marked as not resolved. Digests of 1,200 nodes were equal before and after the
changes to prefetching, the scheduler, sharing and the timer heap.

## The whole hour

| Build | Threads on 10 cores | Wall time | Steady speed |
|---|---|---|---|
| 62730a2 | 9 | 415 s; a stray benchmark slowed its last sixth, so about 360 s | 9 to 14 times real time |
| f1f6cf1 | 8 | 252 s | 15 to 19 times |
| b215f5c | 32, on all 32 cores, with other work of about 8 cores at the start | 163 s, with 15.4 GB resident | 22 to 28 times, and 32 in the last seconds |

**The fall to 4.5 times at 566 s is not in the scenario.** No run slowed down there, and the first had no full
collection. It reappeared at any virtual time when 25 threads shared 32 cores with other work: 5 to 7 times real time,
against 21 times on 14 threads in the same run. The earlier run was probably disturbed in this way; it has no log to prove it.

| Phase | Cost beyond the steady speed | Cause |
|---|---|---|
| Forming and registering | 11 s (16 s before) | Compilation, and the first touch of the heap |
| Loss and pauses begin, 300 s | 2 s | Deoptimization: the compiler takes 10% of the samples instead of 0 to 1% |
| First eviction and rejoin, 720 to 780 s | 5 s | The same, with 11% of the samples in profiling code, whose counters all threads share |
| Delay, split and heal, 1,200 to 1,620 s | About 8 s in the first run | Real work (1.7 million suspensions) and more deoptimization |
| Later faults | Not visible on 8 threads. On 32, the deaf machine at 3,120 s cost about 4 s | Not profiled |
| Young collections | 2 to 3% throughout | |

## Hardware limits

A cache line takes 50 ns between cores of one die and 240 ns between dies, and the virtual cores move between dies. So
one change of a partition's clock costs each other thread 240 ns, and so does each step of a linked list that another
thread built.

**The hour.** With prefetching a pass takes 1.2 to 1.6 µs. A window has 47 events, so the busiest of 25 threads has five or
six, and the exchange of clocks and datagrams adds about 3 µs. That is 12 to 14 µs for each of 7.2 million windows, or 85
to 100 s. The measured window on 32 shared cores is 16 to 22 µs. 60 s would need passes twice as fast, or a longer `network.latency`.

**The full load.** A request is 3.3 events. It now takes about 7 µs of CPU: 42% in the nodes' code and the trace writer
with their state already cached, 22% prefetching, 18% checking and hashing, 7% in the event queue, and the rest in the
exchange and the collector. 20 million a second on 32 cores allow 1.6 µs, about half of what the nodes' code takes alone.
So the target cannot be met with the real code and a checked trace; 10 million is the bound if all else were free.

## Changes

| Change | Effect |
|---|---|
| Steps begin at multiples of half a lookahead; clocks are scanned without branches | Before, each small move of the earliest clock made every partition publish a new one. A third of the fleet ran at 45 times real time on 7 threads instead of 40 on 9, with the prefetching below; without it, 41 |
| All loops share one view, shard table and name sampler | The per-node sampler was 2% of the full load, and the per-partition views and tables 3% together, of which 1.6% remain |
| `DataPrefetcher`, on batches of about 48 events | A window of the full load took 25.3 ms instead of 34.4 ms on 8 threads |
| The same on the hour, within a step | A loss: 30.9 µs for each window became 34.8, because a batch has one or two events |
| The same while a thread waits | 31.9 µs |
| `ObjectGraph`: each loop's hundred fixed objects, read from a flat array | 28.2 µs. With 1.6 partitions a thread, as on 32 cores, the four figures are 9.5, 10.2, 9.2 and 9.1 µs |
| Sparse steps leave prefetching to idle time, which looks two lookaheads past the horizon instead of one | 5% and 2% |
| An inbox holds one list for each sender, and the lists are walked in turn | Not timed alone |
| `WorkerCountTuner` | 16 threads on 10 cores: 6 to 6.5 times real time became 12 to 16 |
| `-XX:MaxInlineLevel=5 -XX:InlineSmallCode=1000` | 200 s with four faults: 26.1 s became 18.0 s, and 38.0 s became 35.7 s side by side. The steady speed is 3 to 8% lower, so only `run` uses them, not `search` |
| `TimerHeap` and prefetching the spare send queue | 32.3 s became 30.0 s side by side, within the noise. Sifting timers had been 1.7% of the hour's profile |
| Varints keep their index in a register; heap children are selected without branches; epochs of 800,000 events | Not resolved |
| `-XX:+AlwaysPreTouch` with a fixed heap | Collections during set-up and 0.25 s of the full load took 0.6 s instead of 2.2 s |

## Failures

| Attempt | Result |
|---|---|
| Running each node's events of a window together, tested by giving every node a partition | The passes were 17% cheaper relative to the checkers, or 7% of the run. Real machines would need their network queues and traces merged by time afterwards, which costs about as much. Not built |
| Prefetching one window ahead with 150 partitions a thread | The state was evicted before its use. The test was repeated without idle-time prefetching |
| Prefetching the checkers' activations | Their misses fell from 4.6% to 3.2%, but decoding the records twice cost more. Removed |
| `-XX:PerMethodTrapLimit=0`, which prevents deoptimization | The same gain on faults as less inlining, but the full load was 18% slower |
| Steps of a whole or a quarter lookahead | The same medians as half steps on 14 threads: 21 to 22 times real time |
| Helping other threads after 30 or 150 spins instead of 1,000 | 40% and 11% slower; 3,000 or 10,000 spins change nothing |
| JDK 25 with compact headers | Not resolved |
| Blaming the take-over's seniority limit when the full load fell from 1.2 to 0.85 million a second | The limit had no effect. Members of a caller's first view counted as old, so after a cold start a tenth of the requests went to a backup and bounced. Fixed in `DefaultRoutes` |

The guess that the hour was bound by cache misses was mostly wrong once it ran on many threads: prefetching gives it 10 to
15%. No event could be removed, since each is a datagram or a timer of the real protocol.
