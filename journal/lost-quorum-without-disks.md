# A quorum that is lost with its disks

**Problem.** If the older of two hosts returns with an empty disk, `cluster recover` is needed, and every replicated state is then refused as `STATE_LOST`. The same holds for a machine or zone with
the quorum. That is a single failure. The checker accepted any loss after such a recovery, even a blank state, and no test covered it.

## No system can continue without the refusal

Take hosts A and B, where A alone is a quorum, and a database that is down.

1. A is destroyed at time t.
2. B is cut off at t. A evicts it, a new host C joins, and A confirms changes on C. Later A and C are destroyed.

The second run must confirm them: it has a quorum and another machine, and `replicate` needs no database. For a zone it needs no C, since the zone's hosts pair with one another.
Afterwards B's memory and disk, the database and the operator's command are the same in both runs. B's states are the latest in the first, and older in the second, where S11 forbids an unannounced start.
So both must announce. With A's disk the runs differ, and the [automatic recovery](bug-recovery-drops-copies.md) continues.

| Option | Result |
|---|---|
| Record in the store each view that adds a host or lowers the ack level, before any confirmation in it | The runs then differ. But a cluster of two zones stops its matches if it loses the zone with the database, and one of two hosts cannot use a replacement while the database is down. Rejected on paper |
| Trust the survivor if the store has answered throughout, and has no such record | In the second run the database may be up, and only A and C cut off from it. B and the store see the same |
| Trust it if `seeds_complete` lists only A and B | Sound on paper, since the second run needs a third address. Not built: it helps only two hosts with that setting |
| Let the operator state that the lost hosts confirmed nothing more | No operator can know that. `--dead` says that nodes have ended, not what they did before, and it lists only the nodes that B knows, so both runs have the same command |
| **Refuse, and keep the survivors' newest state** | Chosen. `kinetra cluster lost --accept --all` or `onStateLoss` continues from it |

## What is checked now

After a single failure of this kind, the state that `onStateLoss` gets must have every confirmed change. So the checker still accepts the refusal, but no longer the loss of a change.
The system needed no change: the 1,000 seeds of `replicated.yaml` from 40000002900, with 91 recoveries by an operator, had no such loss.

The argument needs two promises: `replicate` confirms without the database, and a quorum admits a host without it. A system that gave up one of them could continue in the first run.

**Tests.** `refusesAndKeepsEveryConfirmedChangeAfterTheLossOfThatDiskBesideAWorkingStore` replaces the expected failure, with its schedule. `ReplicatedRecoveryTest` has both runs too: `refusesAndKeepsEveryConfirmedChangeIfTheOlderOfTwoHostsLosesItsDisk` and `refusesIfTheOlderOfTwoHostsHadConfirmedChangesWithAThird`.
