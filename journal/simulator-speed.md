# Simulator speed

The targets were `incident-hour.yaml` in 3 minutes, and 20 million handler invocations per wall second in
`full-load.yaml` on 32 cores. The first version missed the second by a factor of ten, and the first probably by a third;
[simulator-prefetching.md](simulator-prefetching.md) continues from there. Figures marked "busy" were taken while other
work oversubscribed the machine, and only show orders of magnitude.

## Where the time goes

One thread took 6.5 µs for each event of the hour, and four threads 17 µs of CPU for each request of the full load (busy).
With 45 nodes, whose state fits in the cache, an event took about 1.3 µs. The profile is flat: the largest entries, at 3
to 6% each, are the first reads of a link, a view, a datagram and an activation.

A chain of dependent random reads shows why (busy):

| Working set | 4 KiB pages | Huge pages |
|---|---|---|
| 1 MB | 25 ns | 19 ns |
| 256 MB | 443 ns | 260 ns |
| 4 GB | 657 ns | 413 ns |

**Roofline of the full load.** 20 million invocations on 32 cores leave 1.6 µs each, which is four to six misses. A pair of
nodes exchanges 33 messages a second, so each request visits links, an activation and a pending entry that were last
used tens of milliseconds before; the profile suggests about 50 misses. The target would need the core to overlap its
misses across a batch, or a model instead of the real code. The first was tried later.

**Roofline of the hour.** The hour has 7.2 million windows of 500 µs with about 47 events each. Timing each partition in
each window on one thread gave 8,486 ms of work and 1,087 ms for the slowest partitions, so a window holds only 7.8 times
parallelism. The guess that lease relays dominate was wrong: the two heaviest partitions add 7% to the critical path. The
rest is the variance of a few events with very different costs. At 27 threads, events are a fifth of the CPU samples.

## Changes

| Change | Effect |
|---|---|
| Huge pages in the launcher | The table above; not measured on a whole run |
| Idle threads run any partition that is behind | See below |
| Padding after the trace writers | After collections, 38 of 40 writers lay within 128 bytes of another, as little as 24 apart; now at least 120. Not timed |
| The data loops of a partition share equal views | Looking up a slot fell from 4.1% to 0.7% of the full load's profile, together with a change from 4 to 27 threads |
| At most 64 partitions | Bounds each step's scan when every node has its own machine. Not timed |
| Padding the engine's own objects | Removed: they were already at least 400 bytes apart |

**Fixed ranges failed.** The first scheduler gave each thread fixed partitions and ended each epoch at a barrier. On the
busy machine 20 threads ran the hour at 0.12 times real time, twelve times slower than one thread, because any
descheduled thread stopped all. With a lock for each partition and no barrier, 27 threads ran a variant with fewer
actors at 2.2 times, and 4 threads at 8 times. A thread that is descheduled inside a step still stops the others. The
change also lets 40 machines use more than 20 threads.

## Tuning on the idle machine

The parameters were changed every 1.1 s (hour without faults) or 2.2 s (full load) within one run, twice over; the trace
does not depend on them. The first samples include compilation.

| Threads | Step | Spins before helping | Bytes between clocks | Hour, times real time | Full load, million events/s |
|---|---|---|---|---|---|
| 27 (default at 32 cores) | 1/2 lookahead | 1,000 | 128 | 11.2, 21.1 | 6.3, 7.4 |
| 14 | 1/2 | 1,000 | 128 | 15.9, 12.8 | |
| 20 | 1/2 | 1,000 | 128 | 17.1, 21.9 | 5.5, 5.1 |
| 30 | 1/2 | 1,000 | 128 | 10.2, 17.8 | |
| 27 | 1 | 1,000 | 128 | 16.3, 18.0 | |
| 27 | 1/4 | 1,000 | 128 | 20.4, 21.4 | 6.9, 6.8 |
| 27 | 1/2 | 200 | 128 | 15.3, 18.1 | |
| 27 | 1/2 | 8,000 | 128 | 13.0, 19.9 | |
| 27 | 1/2 | 1,000 | 16 | 19.4, 22.5 | |
| 27 | 1/2 | 1,000 | 8 | 20.3, 17.5 | |

Half steps beat whole ones, and leaving no core for the checkers costs. The other differences are within the noise, so
the defaults stayed. 7 million events a second are 2.1 million invocations.

## Small and large runs

A generated schedule of 3 to 50 nodes takes about 0.1 s of CPU (busy): 21% in hashing and checking, and 14% in
installing views, which scans 16,384 shards on every node. `headroom.yaml` passed with 11 GB of live heap. Its profile
showed that listing the dead members scanned the whole table on every change, 9% of all CPU time, which is now incremental.
