# A cheaper cold start

Thirty JVMs on 8 cores need 25 s to start, and then compile on three cores for a minute.

## Class archives

CPU seconds of one `kinetra node` until its gateway listens, three alternating runs on a busy machine:

| | JDK 17 | JDK 25 |
|---|---|---|
| The JDK's own archive | 4.36, 4.24, 4.43 | 4.90, 4.47, 4.40 |
| A static archive of the node's classes (chosen) | 3.10, 2.71, 2.78 | 3.31, 3.26, 3.05 |
| The ahead-of-time cache | | 2.87, 3.10, 2.57 |
| No archive, the first compiler alone | | 3.05, 2.72, 2.88 |

The ahead-of-time cache is a tenth better, but exists only on JDK 25 and is written when a training process exits, which takes 6 s. A static archive needs only a list of classes, which a real node
writes as it runs. So nothing is trained, and the first start pays nothing. It does not help that first start, nor a container without a lasting cache directory.

## Compilers

Thirty cold processes on 8 cores, JDK 25, no class archive, 5,000 requests/s each without a ramp, for 50 s. Three alternating runs:

| Optimizing compiler | Cluster formed in | Not answered | p99 in the last 15 s |
|---|---|---|---|
| At normal priority | 13.3, 13.3, 13.8 s | 10.9, 10.2, 10.5% | 12.3, 12.3, 12.9 ms |
| At nice 19 | 10.9, 10.6, 10.9 s | 3.6, 5.5, 4.6% | 13.2, 15.4, 13.7 ms |
| Off (`-XX:TieredStopAtLevel=1`) | 8.1, 7.7, 7.0 s | 0.19, 0.17, 0.14% | 14.1, 14.6, 13.5 ms |

The first compiler alone starts best, probably because its code then keeps no profile. But it [doubles the CPU time of the data loops](fleet-compilers.md) for good.
Two attempts to get both changed nothing at nice 19: less profiled code at a time (`Tier3DelayOn=0`, 3.9 and 5.8%), and no profile of branches and casts (4.8 and 5.2%).

Nice 19 proved unsafe on ten machines: a safepoint waited for the compiler's next time slice, and a cold JVM stood still for 2.3 s. The offset is therefore 8, which has eleven times that weight.
Its gain was not measured alone.

Routers keep their compiler's priority, because a whole machine waits for their code. Linux lets only root, or a process with `RLIMIT_NICE`, raise a priority again. Other processes
lower it only once they send through routers.

The systemd unit passed the options of crowded machines everywhere. They made an array loop 8 to 10 times slower, so they are now opt-in there.
