# Open failures

Each schedule here has failed with `./kinetra run FILE`; after a change of timing it may need another `--seed`. Its first line is the violation. Once it is fixed, it moves to `scenarios/regressions`.

`./kinetra test sim -Dtest=OpenFailureTest` runs them as the expected failures of [expected.txt](expected.txt), except the four with 1,000 nodes.
[Expected failures](../expected-failures.md) has the present failure rates, and describes the schedules that have a name in place of a seed.

| Seeds | Promise | What is known |
|---|---|---|
| Others that begin with 513 | P2, S7, S9 | Found on 70b7ec6e; not examined or rerun since |
| 11130207743, 51319900303 | S7 | Behind 45% bursty loss, or 1.4 s of jitter, a member passes just enough trials to stay. 12 and 43 of 60 seeds fail. [Unreachable names](../bug-unreachable-names.md) has the causes of all S7 rows |
| 11100204523 | S7 | A name moves from one very slow host to the next, and each eviction takes 7 to 10 s. 1 of 100 seeds fails |
| `high-max-pause/` | P2, S2, S7 | A `cluster.max_pause` of 4,666 ms is refused, although [no proof excludes it](../max-pause.md#above-2-s). `HighMaxPauseTest` runs them |
| `dense-731889` | S7 | Under `available`, one of two members is behind a size filter, and stays until a third node has joined. Only its own seed of 261 fails |
| 73000003611 | S7 | Five faults within 14 s, two of them at leaders, each delay the view that the last one needs. 5 of 30 seeds fail |
| 80000010401 | S7 | Two callers with a blocked data port are evicted just before that fault ends. Their probation keeps them out for 13 s more, and the name's host is cut off within 1.4 s of their first leases. 1 of 20 seeds fails |
| `slow-handler-delays-timeouts`, 38000002447 | S3 | A delayed request reaches the slow actor after its fault's scheduled end. The handler blocks the loop for 948 ms, and that node's timeouts fire late. The checker excuses this only during the fault, since no trace has the handler's real end. 13 of 30 seeds of the first fail |
| `read-only-disk-from-the-start` | P5 | Shrunk from seed 9500004120. All three nodes restart, and no view follows. One disk has never been writable, so the cause is probably that of `emptied-read-only-disk`. 16 of 16 seeds fail |
| 9600000134 | S11 | Ten of 19 nodes on two machines crash together during rapid restarts, and a state is announced as lost. Not traced. 6 of 8 seeds fail |
| 9600002061 | P4 | With routers, 4 cores per node, restarts and two read-only disks, one node's calls to a name on a healthy host keep failing as `unavailable`. Not traced. 5 of 73 seeds fail |
| 83000000217 | S7 | The faults of `available-deaf-leader-of-two`. The healthy member needs 7 s to evict the deaf one, and the names 6.7 s more. 1 of 300 seeds fails |
| 74000004621 | S7 | A host's round trip of 900 ms passes its trials, as a healthy one's must. With 3% loss and requests of two datagrams, its links then answer too late. 41 of 60 seeds fail |
| `split-views-under-jitter` | S7 | The faults of search seed 62000002801, under `available`. Drains, a second partition and a crash leave six connected nodes without a common view, at 380 ms of jitter. In the traced run, five found their own views 8 to 10 s after the crash, and the last merges after 13.7 s; a name is still unanswered at 15 s. 2 of 300 seeds fail, and 23 of 300 on 0.2.0 |

On a machine whose data loops are starved for seconds, a message between two live nodes can take over 10 s. Moves then exceed their bound (S6), and a few one-way messages are dropped as
`unavailable` or have not ended when the run does (S10). [Held messages](../held-messages.md#the-saturated-machine) has the command and the figures.

A [deploy on 40 busy machines](../external-faults.md#what-the-pass-hides) ends requests as `unknown` (S6).

All 15 schedules of the independent check held on 70b7ec6e. These results of slightly earlier builds have no fix, and can recur:

- `calls-succeed` failed in four of six runs of `routers`, and once in `moves`, with up to 2.8% of the calls. Nearly all were in the first 15 s, when cold JVMs and the streams saturate the machine.
- `bystanders-serve` failed in four runs, with one to six calls. In one, a caller kept its route to a move's source although the target had answered, and the source then froze. In another, callers
  had just changed to a new primary, which paused. Two were single refusals as `overloaded`.

## The search for 0.4.0

Each row has 2,000 seeds, and lists the last five digits of those that failed. The simulated core last changed in c5b9f91f, so the first four rows ran before that.

| First seed | Scenario | Build | Failures |
|---|---|---|---|
| 41000000000 | `small` | 0f03a1ed | None |
| 41000002000 | `replicated` | b0a63d54 | 02281 (`move-into-full-stop`), 03532 (S6); 02965 (P5); 03345, 03775 (S7) |
| 41000004000 | `cores` | eb4b6da9 | 04240, 04603, 04824, 04865 (S6); 04158, 04174, 04845, 04992, 05620, 05736 (P5); 04594 (S7); 04765 (P4); 05671 (P2) |
| 41000006000 | `small` | 8943f8d9 | 06389 (S2) |
| 41000008000 | `replicated-inputs` | c5b9f91f | 08169 (P4) |
| 41000010000 | `replicated` | 84b153d7 | 11172 (S6), 11391 (S7), 11931 (S9) |
| 41000012000 | `transfers` | 88704f0b | 13822 ([fixed](../bug-k04-output-before-save.md)). Another 42 were [false reports of P5](../bug-refusing-wallet-hides-coins.md), and pass on ca4732d8 |
| 41000014000 | `small` | ca4732d8 | 15886 (S10) |
| 41000016000 | `replicated` | 10da7369 | 16086 (P5), 16830 (S7), 17324 (S2); 16415 (P3), in which all disks are rolled back together |
| 41000018000 | `small` | 10da7369 | 18764 (S7), 19917 (P5) |

Only 02281, 13822 and 16415 were traced, and three of `cores` shrunk. The others have no schedule here.

## Results without a schedule here

With `cluster.max_pause` limited to 2 s and varied in 60% of the seeds, 6 of the 2,000 seeds of `small.yaml` from 40000003900 failed, each for another reason. 4384 is [fixed](../bug-no-view-settles.md).
A later change of the generator or of the timing can change these schedules.

| Seed | Promise | What is known |
|---|---|---|
| 40000004002 | S7 | Seven of 17 hosts have a blocked data port just after a delay of 7.5 s, and are evicted only after 13 s |
| 40000004257 | S7 | Under `available`, with routers and 855 ms of jitter. Not traced |
| 40000004991 | S2 | Three overlapping partitions among three hosts and 19 other members. Not traced |
| 40000005095 | P4 | Behind routers in a crash loop, under jitter, three leased callers refuse a live host at once for 15 s |
| 40000005658 | S7 | Under `available`, a host with a blocked data port is left out of a side, merges into it after 2 s without probation, and is evicted 7 s later |

Other ranges had two more. In 40000001608 (S7), six of eight members are in a crash loop under `available`. In 40000011168 (S2), a draining node with 20 times the CPU cost is evicted
6.5 s after it became slow, while a handler of 731 ms runs somewhere. That fits a stuck data loop, but is not confirmed.

On builds between e5496153 and 3403487e, `small.yaml` failed 4 of the 3,000 seeds from 38000000000. All four are fixed.
[The replicated seeds](../bug-replicated-seeds.md) lists the results of `replicated.yaml`. Not traced are 37900001615 (S2), and 38400000284, 38700004124,
38700004380 and 38100007540 (P5).

Searches of `small.yaml` with 3 to 50 nodes: 4 of 2,000 seeds failed on 090627f6, and 1 of 1,500 on 73010e26. Seed 80000011442 (S10) is fixed, and the others are in the table.

On df2ccbcd, 25 of the 20,000 seeds from 96000000000 failed, and those that end in 5697, 10039 and 14632 were inconclusive. 96000001395 was a [false report](../bug-checker-counts-later-lease.md) of S1. Not traced are those that end in
1970, 5053, 6911, 8126, 8253, 12311, 13298, 14882, 15258, 15388, 17424 and 18955 (S7); 8812, 10012, 16078 and 18656 (S3); 8840, 19067 and 19677 (S6); 12080, 12741 and 16935 (S9);
5877 (P2, an observer that is paused for 79% of the time); and 14537 (S10, whose schedule fails 5 of 40 seeds, and 7 on 7f06abd9). Neither are 91000000974 (P5), 95000001457 (S7) and 95000002007 (S10), from 5,548 seeds
on builds shortly before it.

On 73010e26 the independent check's `processes` held. In `routers`, 41 of 9,693 calls failed `calls-succeed`, and in `overload` the first of three overloads
missed `overload-answers`, with 56,022 answers. Both fail on 0.2.0 too, because [cold compilers starve the loops](../bug-cold-compilers-starve-check.md).

## Seeds that failed during the work on 0.5.0

1,000 seeds ran on 426db732, before the last corrections of the checkers and of the survivors' proof. `--nodes 3..20`, except for `cores`.

| Scenario | Seeds | Failures |
|---|---|---|
| `replicated` | 400 from 8200050000 | 50132, 50139 (S7, not traced); 50164 (P3, with old disks on all nodes); 50176, 50203 (S11, K6, kept here); 50254 (S11, probably a false report: both hosts share the machine that crashes) |
| `replicated-inputs` | 150 from 8200052000 | 52000 (S11), 52025 (P5); neither is traced |
| `cores` | 50 from 8200054000 | 54016 (S6, "another core cannot drain") |
| `transfers`, `small` | 200 each, from 8200051000 and 8200053000 | None |

Also untraced: 9410000018 of `replicated --nodes 2..7` (S11), and 8420100038 of `transfers --nodes 3..12` (S12, on 0.4.0 too).
A host whose inbound links are delayed by 1 s, after a split, broke S7 in 5 of 100 seeds, against 1 on 0.4.0; seed 8200011195 of `replicated` has that schedule.
The conformance suite once saw no move of a durable actor for 60 s after a silent kill, on overloaded cores.

1,100 seeds ran on d1966230, with `--nodes 3..20` except for `cores`, and 2..6 for `accounts`.

| Scenario | Seeds | Failures |
|---|---|---|
| `accounts` | 200 from 9710000000 | 71, 177 (S5, [K15](../bug-k15-final-states-after-restore.md), fixed since); 191 (S5, no restart; not traced, and its shrunk schedule removes the only host for good, so it is not kept) |
| `replicated` | 300 from 9700000000 | 107 (S11, not traced, kept here) |
| `replicated-inputs` | 100 from 9700003000 | 3076 (S12, not traced, kept here) |
| `small`, `cores`, `transfers` | 300 from 9700001000, 100 from 9700002000, 100 from 9700004000 | None |

`seed-9781000336` (S5, a reminder does not fire) begins to fail with bf548134, which changes only the workload: 7 of 12 seeds, against none on f76dd35e.
It is probably another effect of [the slow handler on a slow node](../bug-slow-handler-on-slow-node.md).

1,000 seeds ran on d1e4125a. The three schedules of `accounts` also fail on its parent, and are kept here. None is traced.

| Scenario | Seeds | Failures |
|---|---|---|
| `accounts --nodes 2..6` | 600 from 9720000000 | 76 (S12, a payment is applied twice); 170, 259 (S11, crashes during a series of drains) |
| `replicated --nodes 2..7` | 400 from 9720001000 | 1145 (P3, with stale disks on both of two nodes) |
