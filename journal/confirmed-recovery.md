# A recovery is confirmed and recorded

**Problem.** `cluster recover` declared whoever was silent dead, without naming them, and nothing remembered the statement. An expected
failure showed two owners after the bare command. Reading the code showed two more faults, which `DeclaredDeadTest` now covers:

- When the two clusters met, the higher view number won. The declared members get a higher one by any automatic recovery or raised
  floor, and then ended the recovered cluster.
- A declared member that had met the recovered cluster, but was cut off before its admission, recovered the old one from its disk.

## What no system can do

**Tell a hidden majority from a dead one.** Take members A, B and C. In one run B and C are destroyed. In the other they are cut off from
A and from the operator, and keep serving, as a quorum must (S7). A and the command have the same inputs in both. If the command makes A
serve in the first, it does in the second. The same holds for `cluster init` on emptied seeds, and for members that only B and C know,
which A cannot even list. So the default refuses, and the operator's list is an assumption in the guarantees.

**Tell a restored view of one from a cluster of one.** In one run A never had another member, and restarts. In the other, B and C joined
and are cut off, and A restarts with its disk of the first run. If A is its only seed, its disk and inputs are equal, and a single node
must restart by itself. With any other seed the two runs differ, and A refuses while that seed is silent.

**Keep numbers rising when nothing remembers them.** Let one run's cluster reach view n and lose every process and directory, and another
run be a first start. The founder's inputs are equal, so it picks the same number m in both, and the first run can have any n > m. With a
store, no token is issued until the store has reported its highest. The founders' generation can still be low if the founder has no
store. It is therefore part of an identity only with the random cluster id, and every datagram with another id is refused.

These tests of the refusals replace three expected failures: `DivergedViewTest.refusesARecoveryBesideARunningQuorumThatIsNotDeclaredDead`,
`refusesARolledBackViewOfOneWhileASeedIsSilent` and `ReplacedSeedTest.refusesAnEqualGenerationOfTheEarlierCluster`.

## The confirmation

The command lists what the automatic rule waits for, and the coordinator checks the confirmed addresses against both rounds of the
inspection and of the seal. So a node that falls silent after the question is not declared dead by accident.

Only the holder of the newest view knows who is missing, so another node passes the command on (`RecoveryRequest`). A node whose types or
settings differ from most responders' uses the same message after it has yielded, which closes the expected failure in `RefusedNodeTest`.

The list is a command of its own, `DeclareDead`. As a component of `Recover` it would have made the token floor in older recordings unreadable.

**A wrong guess.** I took the coordinator's list for exact once the leases had ended. With 280 of 300 nodes and all seeds gone it still had
295 entries after 15 s, because the coordinator asked only the first eight missing addresses, all dead. It now takes 64 per round in turn.

## The record

| Option | Result |
|---|---|
| The declared member ids, on every disk and in the seal | Rejected on paper. 2,500 ids to 2,500 responders are 125 MB, joiners need them too, and notices name no member id. It also misses nodes that the hidden side admits later |
| The number of the recovered view as an epoch | Rejected on paper. Of two recoveries from one view the earlier has the higher number half of the time, so its returning disk would end the running cluster |
| A counter as a component of `PeerInfo` and `ViewNotice` | Written, then dropped: those layouts must stay readable for every release |
| **A counter that wraps five messages (`InEpoch`)** | Chosen. Everybody outside the recovery is in an earlier epoch. It costs two bytes in those messages, none before the first command, and one round trip for a joiner |

A process that hears of a higher epoch discards its view but keeps its member id. Dropping the id would make each stale disk need an operator.

In `models/recovery.pml`, `COMMAND` holds in 507,671 states with three disks and three views. It fails without the check of the list,
without storing a meeting, and without comparing epochs. `FULL_STOP` with a fourth disk did not fit into 4 GB, so both use three.

## What remains

- Until `cluster upgrade` there is no epoch and no forwarding, so the higher view number wins and the commanded node's types count, as in 0.3.0.
  A node without the newest view refuses, and `cluster recover` goes to the coordinator itself.
- A recovery from a disk that has missed two earlier commands has a lower epoch than their disks. If one of those returns, it ends the
  running cluster, which then needs the command again.
- Under `available`, two sides can admit one address under [the same number](bug-falling-generations.md#two-sides-under-available).
- [Two recoveries from one view](bug-two-recoveries.md) have the same epoch.
- The command waits until the list has been stable for 4 s, which adds that much to an outage.

## Two false reports

- `foreign_cluster` at `cluster init`: a founder answers pings before it knows the cluster id, and its id 0 counted as another cluster's.
  Test: `OneClusterTest.takesNoFounderThatHasYetToLearnTheClusterIdForAForeignNode`.
- `cluster down` just after a recovery reported lost states. Suspended actors stop with `LOST` only when the recovery's fence has passed, and
  a drain that had begun by then counted them. It now leaves out the actors that were lost before it began. Test: `DrainAfterRecoveryTest`.
