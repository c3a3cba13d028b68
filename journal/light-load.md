# Costs under light load, and of the tools

This continues [request-path.md](request-path.md). The machines are virtual, with AMD EPYC cores, and one build's speed differs by up to half between minutes.
Nodes ran on Temurin 25, and the simulator on JDK 17.

## The fault search

A seed of `small.yaml` is 2.3 runs of about 88 virtual seconds. Its profile was flat but for two entries.

| Change | Gain alone |
|---|---|
| One loop lists the shards that a view has moved; three components had each compared two generations for every shard | Those scans were 9% of the search threads' samples. Not timed alone |
| `search` gets the inlining limits of `run` | 156 seeds in the first 230 s on two cores, instead of 126. Mostly a shorter warm-up |
| JDK 25 without those limits | The same 156 |
| Both changes | 1,254 seeds took 1,869 CPU-seconds instead of 2,337, in one run each. Searches of 30 seeds took 0.73 of the CPU time, in three alternating runs |

Aimed faults repeat a run's beginning. I estimate that continuing from a snapshot would save under 15%, and did not build it.

## The incident hour

**The goal, the speed of 9bdd085, was missed.** Timing each event on one thread, without faults, gave these counts per virtual second:

| Build | Events | Data datagrams | Timer passes that send nothing |
|---|---|---|---|
| 9bdd085 | 94,600 | 47,200 | 1,900 |
| Before | 127,800 | 59,800 | 12,400 |
| After the three changes below | 98,200 | 44,900 | 5,900 |

They were not timed separately.

- **Routers.** A node estimated its machine's traffic as its own times the number of local nodes, so one hot actor turned its routers on. Replies now count only up to the number of the
  node's other messages and of those that reach it through routers. A machine that only serves, and whose callers send directly, therefore replies directly too.
- **Surveys.** An outlier probes 16 peers a second, and each of them began a survey. A node must now be far from the last two reports.
- **The output log** took 6% of the time. It now drops the answers to a peer that has acknowledged everything without creating a barrier, and a stopping actor without output checks no entry.

The wall time stayed about twice that of 9bdd085, because an event takes 1.7 times as long. Even the control loop's passes take 1.45 times as long.
On eight threads, a virtual second has 760 ms of events. 9bdd085 has 250 ms, and 130 ms of prefetching while its threads wait.
No method has over 3% of the samples. The largest are the first reads of a datagram, a timer heap, a link, a routed stream and the route cache, so I take the cause to be cache and TLB misses.
The heap is 3.1 GB instead of 2.1. A pair of nodes has 320 bytes in three objects instead of 144 in two, and byte arrays take 810 MB instead of 190.
Registering the actors takes 12 to 14 s instead of 5 to 6 on eight threads, and now goes through routers.

| Attempt | Result |
|---|---|
| Prefetching each loop's fixed objects, the datagram, and the sender's link and stream while a thread waits; switched on and off every epoch | From 6% slower to 3% faster at 1,200 nodes, and 7% faster at 390. Not kept |
| Full collections after the nodes start, to make each node's objects adjacent | Nothing |
| Blaming long events | What is left of them, in donors, the output log and the issuer's tally, is a few percent each of a profile of long events |

Next I would put a pair's link, path estimate and routed stream into one object, free idle streams and buffers, and skip the parts of a poll that are not due.
The prefetchers of 9bdd085 also predicted a timer's next target and loaded the name table, which the attempt above did not.

## Sparse traffic with 16 requests in flight

The benchmark started its actors, which cannot move, while most nodes were in their slow start. So they stayed on the first nodes, and every caller needed a redirect for each name.
It now waits until the view is stable. With 15 nodes on eight cores that took the figure from 18,400 replies per CPU-second to 63,800, beside 67,200 for 9bdd085.
That pair of single runs also differs by a shorter request path, which alone changed nothing with seven nodes. An application that starts immovable actors in a new cluster's first seconds gets the same imbalance.

The options for crowded machines play no part, because the benchmark does not pass them. Compilation does: the optimizing compiler needs about 8 s per node instead of 3.6.
Less inlining ended it about 8 s of wall time earlier, and excluding 14 methods from inlining about 3 s. Neither was adopted, because their cost to a saturated node was not measured.

## Recording

| Change | Gain alone |
|---|---|
| Blocks of 250 KiB instead of 60 | A paced writer takes 0.5 ns per byte instead of 1.3. With the next row, the writer fell from 10.4% of the saturated profile to 4.3% |
| A `FileOutputStream`, and no `stat` for each block | An idle node's writer takes 1.1 ms/s instead of about 1.5 |
| An actor's handles are created when it needs one | Not established. It saves three objects per recorded actor. At first it cost 2.3%, by taking each request's identity hash |
| The progress report is serialized once | It was 8% of an idle control thread's samples |
| Direct I/O | 0.2 to 0.3 ns per byte in the same test. Not built, because it needs aligned tails and a fallback |

Before the identity hash was removed, a recorded kind added 25% to the profile: 6 for inputs, 5 for outputs, 4 for the writer and 4 for loading each actor's recorder.
The writer takes up to three times as long in some periods, probably while the page cache grows into memory that the virtual machine has not touched.
The benchmark repeats one payload, so compression would have shown a gain that users do not get.

## Result

Medians and ranges of five alternating runs. Every goal in this table was missed.

| Figure | 9bdd085 | 70b7ec6e |
|---|---|---|
| The hour's first 240 s on 32 cores, s | 9.0 (8.1 to 9.5) | 16.6 (15.9 to 18.4) |
| `latency --cores 6`: p99, ms | 1.27 (0.89 to 2.08) | 1.63 (1.32 to 2.50) |
| `sparse --large-nodes 15` on eight cores: p99, ms | 5.22 (5.06 to 6.24) | 5.60 (5.31 to 5.66) |
| The same: replies per CPU-second | 7,170 (6,290 to 8,570) | 5,030 (4,360 to 6,140) |
| The same with 16 requests in flight | 69,100 (60,900 to 75,900) | 23,700 (17,500 to 30,700) |
| Idle afterwards, % of a core | 1.13 (1.05 to 1.23) | 1.24 (1.08 to 1.39) |
| Cost of recording a kind; the goal was 15% | | 20% (18 to 26) |

The default recording was 1.8% of one profile of the match workload on 12 nodes.

The gain with 16 requests in flight did not hold in these runs, although two earlier ones gave 63,800 and 69,900.
