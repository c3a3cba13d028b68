# A wider search

Independent tests found K1 to K16 on paths that no generated schedule reached. These additions each have their own random stream, so a seed keeps its earlier random faults. Its aimed faults follow the run, and can change.

| Addition | How |
|---|---|
| Upgrades from wire version 6 | Half of the generated upgrades, and a further one for 10% of the replicated schedules |
| A stop at its timeout | `leave` with `timeout`. The simulated disk keeps the final states, and gives their view to one reader |
| Store failures | `store_failure`: all calls, saves, or only their confirmations, on all nodes or one |
| Full holders, growing states | `replication.max_copy_size` of 1 to 64 KiB, and `state_growth` |
| Replication with cores | `scenarios/search/replicated-cores.yaml` |

## The checkers

- To other members, a stop at its timeout is a crash, and a crash of all nodes excuses any loss. So a node that returns with its final states before the recovery now counts as not failed. `StopAndStoreFaultTest` shows that ignored final states then violate S11.
- A name whose holders are full needs the store. Five of the first 100 seeds reported that. The trace now has each refusal, and each plan of a host to have no holder because one was full. Either excuses a stall that begins within 2 s, so a refusal that is never retried excuses nothing.
- A store failure counts as a stall of its nodes, even if it hits only their saves. [Some checks](restored-checks.md#excuses-that-came-with-the-wider-search) still count it for all nodes.
- A first gap of a subscription is accepted after 1 s or a failed read, as the protocol now says. Seed 6 of `replicated-events.yaml` had reported it.

## Results

| Scenario | Nodes | Seeds from 8300000000 | Failures |
|---|---|---|---|
| `replicated`, before the checker changes | 3..12 | 1 to 100 | 19 (P5, resembles `emptied-read-only-disk`, not traced), 52 (`finished-successor-after-stall`), and four that now pass |
| `replicated`, before the last of them | 3..8 | 101 to 250 | 126 (fixed, below), 172 (`crash-after-stop-with-timeout`) |
| `replicated` | 3..8 | 301 to 500 | 452 (`stop-at-timeout-in-store-outage`) |
| `replicated-cores` | 8 | 501 to 560 | None |
| `replicated-inputs` | 3..6 | 12 seeds from 601 | 604 (S6) |

**A node crashed during the upgrade from 6 to 7.** A holder got its host's demotion before the view that activates version 7, and the encoding of its answer threw. The answer to a successor query had the same defect, and has no test.
Both answers are now encoded with the version that their request proves. `scenarios/regressions/demotion-precedes-wire-version.yaml` failed 8 of 8 seeds without the fix.

**Three schedules reported states lost after a stop at its timeout**; see [the open failures](open-failures/README.md). The generator first drew timeouts from 2 ms, which no node accepts, and seed 2 of `replicated-inputs.yaml` failed at 12 ms.
It now draws from the lowest `node.drain_timeout`, 100 ms, with which that seed passes. Its loss also occurs at 100 ms with 5 ms of latency, as `scenarios/regressions/empty-nodes-stop-before-demotion.yaml`, which has since been fixed.

A host whose only possible holder is full loses its whole pair, and then needs the store for every name. One traced run stayed so for 29 s.

## Accounts

The matches never call `persist`, and no check required anything to happen without a call. `workload.accounts` has four kinds, durable or replicated and with or without a restart.
Each call adds an *entry* by `replicate` or `persist`, sets a reminder, pays another account, stops, or throws now or at the next start. Half of the names get no call after the first 20 s.

| Check | Promise |
|---|---|
| An entry that any reply had is in each later one. A merely replicated one may be missing after `onStateLoss` | S5, S11 |
| No reply has an entry that was persisted within an outage of the store that still lasts | S5 |
| After the load and without a call, each restarted kind runs, each saved reminder fires and each payment arrives. Neither is applied twice | S5, S12 |
| After a restore with all nodes stopped, no state has an entry that the backup lacks, unless its loss was announced | S5 |
| A loss needs a greater failure at some earlier time, or a rollback | S11 |

`store_rollback` promotes a lagging standby and accepts it, and `accept_lost` decides on every replicated name. `OutageGenerator` draws them, and failures within one outage. It was written with K1 to K16 in view,
so the table below shows that the search guards these fixes, and not that it would have found them unaided.

**What these checks excuse.** A rollback may remove an entry that the standby lacks if its actor ended before the outage was 2 s old. It may remove any such entry if all hosts stop, or if any fault but a drain or a store fault begins,
until 10 s after the last store fault. A `wall_step` skips the checks of restarts, reminders and payments.

**Wrong guesses.** The final check first waited 25 s, but a durable message that a lost receiver has refused is repeated only once a minute, and a failed start costs another. Payments now get 135 s, and all else 75 s. Its operator first ran on a node that hosts nothing.
The first check of K4 needed a second failure to lose the entry, and found nothing in 60 seeds; the first of K12 never took the actors' memory, and found nothing in 60 either.

## Reverted fixes

Each patch in `planted-bugs` with a bug's id reverts that fix, or the part that its first line names. Each row is one search with `--max-failures 1`, whose failed schedule has no violation without the patch.
A count in parentheses is that of an earlier search of the same seeds, before the generator and the product last changed.

| Bug | Scenario | Nodes | First seed | Seeds until the find | Violation |
|---|---|---|---|---|---|
| K4 | `accounts` | 2..4 | 9122000001 | 3 | A reply has an unsaved entry |
| K6, the demotion | `replicated` | 2..5 | 9101000001 | 26 | A loss without a greater failure |
| K8, the final view | `replicated` | 2..4 | 9127000001 | 16 | A loss without a greater failure. 81 seeds of `accounts` had not found it |
| K9 | `accounts` | 2..4 | 9111000001 | 5 (18) | No restart |
| K10 | `accounts` | 2..4 | 9121000001 | 4 | A reminder does not fire |
| K12 | `accounts` | 2..4 | 9123000001 | 34 | A confirmed entry is missing |
| K13 | `accounts` | 2..4 | 9113000001 | 15 (2) | A confirmed entry is missing |
| K14 | `accounts` | 2..4 | 9115000001 | 15 (52) | A confirmed entry is missing |
| K15 | `accounts` | 2..4 | 9114000001 | 2 | A state has an entry that the backup lacks |
| K16 | `accounts` | 2..4 | 9124000001 | 8 | A payment is applied twice |

None of the other six has had 2,000 seeds.

| Bug | Searched | Why it is not found |
|---|---|---|
| K1 | No | The crash must fall between two consecutive row writes, about 2 ms, just after a refusal. No fault is aimed at a row write |
| K2 | No | The repair must outlast 60 s, which needs about 180 MB on a host |
| K3 | 80 seeds of `replicated` with 2..3 nodes, 120 with 2, and 70 of `accounts` | Not established. It needs two recoveries in one outage after the failures of only one host. The later proofs of the holders' copies may also cover the reverted line |
| K5 | No | It follows the failure of a host and a holder, after which the checkers accept any announced loss. None requires the true state of a returning host |
| K7 | No | It delays copies, and loses nothing that was confirmed. Only matches must answer in an outage, and they send no durable message |
| K11 | 150 seeds of `replicated` with 3..5 nodes | Not established. A state must be refused and then fit again before an outage; in most generated schedules the holders are never full, or always |

The simulator runs a turn at one instant. A handler at a stop's timeout is therefore only a busy thread, of an account or of `slow_handler`, and the half of K6 that takes the loop from a handler is beyond it.
No schedule deploys a changed kind.

## What accounts found in the product

| Schedule | State |
|---|---|
| `heir-misses-acceptance` | [Fixed](bug-heir-misses-acceptance.md) |
| `holder-copy-precedes-accepted-row` | [Fixed](bug-holder-copy-precedes-accepted-row.md) |
| `final-state-lacks-acceptance` | [Fixed](bug-k16-accept-repeats-durable-message.md#a-write-without-a-running-actor) |
| `second-crash-after-stop` | Open (S11), not traced. One of two hosts crashes during its stop, and again 6 s later. An intact state is announced as lost. 2 of 184 seeds fail |
| `slow-handler-on-slow-node` | [Open](bug-slow-handler-on-slow-node.md) (S9) |
| `stale-disk-of-single-node` | Open (P3), not traced. A single node with a store restarts from a stale disk with a lower generation. 8 of 16 seeds fail |

`AccountFailureTest` runs the open ones as expected failures. After both fixes, 200 seeds from 9130000001 with 2 to 6 nodes had three failures: 58 and 134 repeated a payment, and 15 was the short wait above.
The trace of 134 shows the cause of `final-state-lacks-acceptance`, and 58 shrinks to a schedule like it.

## Excuses that are still too broad

A review found these. Two more are removed: one for a repeated payment, and one for an account that had started again before the outage.

| Check | Too broad because | Repair |
|---|---|---|
| `Rollback.haveHostsFailed` | Any fault but a drain or a store fault excuses every account, even a delay or a fault that ended before the lag | Excuse an account only if its host failed after the lag began |
| `AccountLoad.recordLoss` | No loss counts against S11 from a rollback to the end of the run | End that at the save deadline |
| `hasClockStep` | One step skips all checks of payments, reminders and restarts | Add the step's length to the timeout |
| `StoreOperator.acceptStore` | It does not call `writeRetainedSaves`, so the search never runs those writes | Call it on each member, and repeat the command after an exception |
