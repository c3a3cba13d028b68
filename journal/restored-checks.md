# Checks that had been weakened

An independent, model-run review compared 0.4.0 with its predecessors, and listed 17 checks and promises that had become weaker. None of its rows was wrong.
*Expected failure* means that the test asserts the promised behaviour again, and that the product still fails it.

| Row | What was weak | Outcome | Test |
|---|---|---|---|
| 1 | S11 accepted any announced loss after a recovery | Restored. A survivor has not failed, and the host outside a machine is sought before its crash. The trace of the review's schedule on 0.4.0 went from PASS to 48 violations | `ReplicaCheckerTest` |
| 5 | Any two failures excused every name | Restored. A loss, and a wait for the store, need the failure of the name's host and one of its heirs, or a recovery | `ReplicaCheckerTest`, `StoreWaitsTest` |
| 7 | Any fault or stall excused a failed drain | Partial, and one bug fixed. **A fault on any host still excuses it, and so does a stall if the node has any actor that is no session** | `DrainCheckerTest` |
| 14 | The final check of the coins was skipped with PASS | Such a run is inconclusive, so the search repeats it with the faults ended. A failed call restarts only the timeouts of its wallet's coins, and of the payers', which no call observes | `FinalTransfersTest`, `TransferCheckerTest` |
| 16 | A move behind an endless stall was dropped | The run is inconclusive. A successor without a state is skipped, and the first later one is compared with the origin. That made a direct move look slow, so that any node's fault excused its loss; directness is now tested hop by hop | `StoreWaitsTest`, `MoveCheckerTest` |
| 6 | `unknown` without a fault | Two expected failures, and S12 no longer excuses the timeout. **The search still has no calls, long timers or ignored inputs** | `NumberedInputTest` |
| 3 | The generations of founders without the store | Expected failure | `ReplacedSeedTest` |
| 4 | A restart after a graceful stop | Two expected failures | `AutomaticRecoveryTest` |
| 10 | S6 for SIGTERM | The guarantees state 67,000 small states a second. The simulator tests that the pacing allows it; [the hardware's rate](drain-rate.md#on-an-idle-machine) is a benchmark. A state over 256 MiB is an expected failure | `DrainTest` |
| 11 | A frozen writer of SQLite | Expected failure | `AbandonedLockTest` |
| 17 | A single row that is set back | Expected failure | `StandaloneStoreTest` |
| 15 | `cluster.max_pause` above 2 s | Five schedules at 4,666 ms are an expected failure, because **the value is still refused**. The two that were deleted pass at 2 s with their own seeds | `HighMaxPauseTest` |
| 8 | `durability` ran on wire version 4 | It has the defaults, and `durability-old-wire` is the former schedule. Without a previous package the upgrades exit with status 3 | |
| 12 | HTTP calls went unjudged with several cores | The application logs the gateway thread of each call, and a thread serves one core. A call that reached no thread is judged by its gateway | `streams.test.js` |
| 13 | A stopped `cluster restart` was resumed | A stop fails the run. **The guard is unchanged:** it compares with the running processes, which have forgotten the exceptions from before their own start | |
| 2 | The deadlines of 0.3.0's clients | The five cases are back, four as expected failures | `LateMessageTest` |
| 9 | The loss of a quorum with its disks | Expected failure with a store that answers. **The checker still accepts that refusal,** if the offered state has every confirmed change | `ReplicatedRecoveryTest` |

## The path of a replicated name

Traces have a new event, `pairs`. A name depends on its host, and on each predecessor until a successor's output has been received.
Losing one heir beside the host is enough, because either heir's ack confirms a record.
A recovery after a greater failure is on every name's path: the failed quorum may have moved the name in views that no survivor has seen.
In a trace without pairs, such as one of 0.4.0, the host must have failed. A refusal of an untraced name still needs only some greater failure.

**A false report.** `move-to-a-host-without-backups` failed at first. One machine crashes there while another is frozen for 15 s. With a quorum the frozen one
would have been evicted, and so counted; without one, only the recovery ended its generation. A member now counts as failed if it was frozen or cut off for longer than `cluster.max_pause` while no quorum existed.

**A remaining report.** Seed 20 of `replicated.yaml` and its two variants is [an open failure](open-failures/README.md) of K8.

## Excuses that came with the wider search

| What was excused | Now | Test |
|---|---|---|
| One node's `store_failure` was a stall of all nodes | A replicated name may wait for it only if that node is its host or a holder. It excuses only that node's drain, unless a replicated state may lack a holder. S9 goes on between the other nodes, unless that node is slow. **After any other fault or a stop, and for transit times and the length of a failover, it still counts for all nodes** | `StoreWaitsTest`, `DrainCheckerTest`, `OverloadCheckerTest` |
| A node's own report of a refused copy or of full backups | It counts only if the scenario's states can reach `replication.max_copy_size` | `StoreWaitsTest` |
| The first gap of a late subscription | It needs a new activation of the topic, or a fault on any node within 30 s | `FirstGapTest` |

## The path of a drain

Any 15 s of a drain must suffice, not only its last. A new fault excuses them only if it impairs the draining node or a host. The trace does not name a move's target or primary,
so every host counts. A stall excuses them only if the node has an actor that may need the store, or holds the last host's copies. Every actor that is not a session may need it.

**The bug that it found.** In `leaving-before-effects-1`, 21 commanded drains failed at their timeout after their actors had gone. Each waited until no effect was pending,
but the node's polls of the stalled store left no such moment. Those polls hold no data, so a drain ignores them once it has closed the effects, after 1 s.
That schedule fails without the fix. A first guess was that they waited for the leader, because all members were draining.

**A false report.** The last write of a replicated actor that has stopped can move, and move again. Its successors decode no state, so S6 found no proof of an arrival, as in `finished-actor-moves-in-stall`.
Such a chain now needs a last activation that finishes, and the name's next start must not be behind the writer's last state (`MoveCheckerTest`). **If the name never starts again, that state is unchecked.**

## Runs

| Search, with the stricter checkers | Seeds | Failed |
|---|---|---|
| `small.yaml`, 3 to 50 nodes | 1 to 160 | None |
| `replicated.yaml`, `replicated-inputs.yaml` and `replicated-events.yaml`, 3 to 20 nodes | 1 to 30 each | Seed 20 of each |
| `transfers.yaml`, 3 to 20 nodes | 1 to 30 | None |

One run each of the independent check's `durability` (163,653 confirmed saves) and `moves-cores` (8,965 calls of bystanders) kept every promise, on three cores.
`durability-old-wire` and the upgrades were not run.
