# One process for the whole machine

**Problem.** A data loop uses one core. With cheap handlers, eight cores gave one node 1.1 to 1.25 times the replies of one, so a large machine ran
30 JVMs, each of which compiled the same code.

## Options

| Question | Option | Result |
|---|---|---|
| The unit | One member with several data loops | Not built: slots appear on about 1,400 lines of the data packages, and each loop would be a sender of its own anyway |
| | **Several members in one JVM** | Chosen. The protocol, the checkers and the recordings stay as they are |
| The process's id | A random number in the profile | Every member would have its own profile, with all its kinds' names, in every snapshot |
| | **The first member's address, from a recorded index** | Chosen. Ports are consecutive, and a view holds one profile for each index |
| Serial kinds | One `Application` for each member | Static fields would race, and a pool that `configure` opens would multiply |
| | **Only the first member advertises them** | Chosen. Their starts are delegated, as in a deploy that adds a kind. `addToEachCore` covers state that belongs to one loop |
| The store's guard | One for the process | Its membership would alternate between members with different views |
| | **One for each member, over one pool** | Chosen. It is the protocol that was checked between nodes. An effect's `maxConcurrency` holds for the process, so the pool is not oversubscribed |
| A failed drain | Start the members again that have left | The first core would lose the embedding program's timers and watches |
| | **A barrier before leaving** | Chosen |
| Fewer cores after a full stop | Run the removed cores until the recovery | Not needed: only the first core [votes](only-hosts-vote.md), so a recovery waits for no other disk |
| Batches between members | Rings on the heap | Not built. The rings in `/dev/shm` exist, and fall back to the socket |
| Gateway watches | One for each actor | A client's watch and its next message would have two senders, and so no order. There is one for each actor and core |

## What the search found

600 seeds on clusters of only such processes, with faults of whole processes and network faults between any members:

| Failure | Cause | Fix |
|---|---|---|
| S10, a dropped one-way message | A delegated start returns the message. After a backoff of 128 ms it found that the actor had passivated, and started it again. The bug is older, but serial kinds now take this path for most names | The message stays during its second start |
| P5, twice | A forced drain waited for an evicted core that was cut off | It ignores such cores |
| No quorum until the drain's timeout | The first core was no member and empty, so it ended. Its siblings waited for a view, and that for its disk | It ends last |

## Measurements

`benchmarks/run scale --scale-cores 1,3`, JDK 25, on six cores of a machine with a load average above 80. One run, with the parallel collector.

| Handler | Thousand replies/s, one core | Three cores | Ratio |
|---|---|---|---|
| 0 µs | 531 | 1,200 | 2.25; the host used 1.3 cores, so the window was doubled afterwards |
| 2 µs | 251 | 808 | 3.2 |
| 20 µs | 41.5 | 111 | 2.7, and 74% of the handlers' limit |

Three cores and 2 µs, two alternating runs, with 64 MiB of young space for each core:

| Collector | Thousand replies/s | p99 at a third of that, ms | Median pause, ms |
|---|---|---|---|
| Serial | 682, 718 | 9.7, 11.0 | 3.3, 6.3 |
| Parallel | 768, 687 | 8.5, 13.1 | 3.9, 9.6 |
| G1 | 690, 393 | 9.1, 98 | 7.3, 9.2 |
| ZGC | 677, 362 | 11.6, 10.1 | 0.1, 0.2 |

A node of one core had a p99 of 8 ms there, so the machine hid the collectors. G1 is the choice until an idle machine shows otherwise: it is the JVM's default,
and it does not stop all cores for a full collection of a heap that they share. ZGC has the shortest pauses, but is generational only from JDK 21.

## A bad release under Kubernetes

Older controllers ignore `minReadySeconds` under `Parallel`. `OrderedReady` would start no second pod while the first waits for a quorum, and a
`successThreshold` would lengthen every outage. So the readiness probe begins after 40 s, which delays only a new pod's first clients.
