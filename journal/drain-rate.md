# The rate of a large node's drain

**Problem.** A node drained 19,000 to 36,000 small actors a second, so SIGTERM's 30 s lost the states beyond about half a million. The target is
100,000 a second with 2 million actors, and no turn over 50 ms. **The rate is met in two of three runs on an idle machine, and the longest turn is missed.**

## Method

Three hosts and a driver with 2,000 calls a second ran on four cores of a 32-core virtual machine whose load average was 60 to 160. SIGTERM
drained a host with about a million actors, and every state was read back. Wall time there mostly measures the other jobs, so the figure to compare is the CPU time of the
source's data loop for each moved actor. Each build ran twice, alternately; the changes within a row were not measured apart.

| Build | CPU µs for each actor | Actors a second | Calls refused |
|---|---|---|---|
| Before | 22.7, 16.9 | 22,000, 28,000 | 656, 0 |
| Pacing at 200,000 a second and 512 active moves; shared timers; no setting parsed for each offer | 15.4, 13.7 | 36,000, 28,000 | 1,335, 976 |
| And overlapped cache misses in scans and transfers, with smaller steps | 13.0, 12.9 | 38,000, 31,000 | 0, 0 |

With 2 million actors the last build took 51 s (39,000 a second, 14.8 µs), in one run with a turn meter. A profiled run of the second build
took 65 s and ended 2,476 of 146,000 calls as `unknown`; a profiled run before the changes ended 51 of 86,000 so.

## The roofline

The source's data loop is one thread, so 13 µs allows 77,000 moves a second, and the target needs 10. The targets' loops take 8 µs each
and the recorders and collectors 10 more. The network is no limit: a move takes a few hundred bytes.

The profile is flat. About a fifth is the registry, which scans each record, publishes it to its new primary and sends a hint to the backup; a
tenth waits for the actor's output; the rest is the stop, the offer and the answer. Each record is visited in five passes, each of which
misses the cache. The first seconds are slowest, because the scan and the compiler take the cores.

## What failed

- **A window of 2,048 active and 4,096 pending moves** kept 17 µs, and made the cluster refuse 20,451 of 60,300 calls: the moves queue before
  them, and no longer fit the cache.
- **The guess that the moves wait for the view to settle** was wrong. A claim with a predecessor is granted at once.

Untried: no hints from a draining host (6% of the samples), a planning pass over anchored actors only (4%), and one offer for a batch of actors.

## On an idle machine

Three hosts with 2 million idle actors each ran on a virtual machine of 32 AMD EPYC cores, with JDK 17. Each change alternated with its parent three times.

| Change | Thousand actors a second, before | After |
|---|---|---|
| Only the event sinks that handle an event are called, without access checks | 90, 105, 87 | 80, 87, 99. Undone, although a profile gave those calls 5% |
| A window of 768, and at most 128 stops in a turn | 106, 76, 62 | 123, 100, 83 |

The hypervisor took more CPU time with each pair of the second series. All 512 moves of the former window advanced in step, so the source waited while its targets worked.
A window of 1,024 alone changed nothing on a busy machine. The default limit of 2 million actors now drains in 16 to 25 s of the default 30.

## Turns

The longest turn of the large node is the one that takes its 16,384 shards away: 59 ms of CPU time before the last change and 60 after it, when it was the only member. It
detaches each shard's table and builds its hand-over in code that runs too rarely to be compiled, and then starts three scans. Its other turns stayed under 36 ms.

## No drain meets every deadline

A node may hold more bytes than its link carries in `node.drain_timeout`, or get fewer CPU cycles in that time than it has actors. A process
that must exit by then loses the rest, whatever its design. So a forced drain exits with status 3 and the number of actors left, and a commanded
one fails and keeps them. This does not excuse the miss above: a faster drain would move that size further out.
