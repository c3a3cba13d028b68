# A generation fell when disks were rolled back in turn

**Found by** search seeds 39000019523 and 39216080210 (P3).

**Cause.** A process learned the highest view number only from an admission or a seal. In the first seed, each of two hosts restarted from an old disk every 3 s, and
ran for 1.3 s beside the other. They exchanged announcements, but no recovery completed in that time. After one round both had forgotten view 27,314, and founded 15,233.
The store then refused that cluster, because its row had a later founding (P5).

**Fix.** Processes without a lease store the highest number that they hear, and pass it on (`ViewNumberExchange`). A reply names only the installed view, so a
`StateReport` follows it if the sender knows more. Release 0.3.0 ignores a report that it has not requested, and no layout changed.

| Option | Result |
|---|---|
| Raise the disk's own highest number | Rejected on paper: a joiner would refuse the welcome to the view that it has just heard of |
| A new component of `PeerInfo` | Every release must read that layout |
| One request at the start, as before | Search seed 40000003756 lost both such requests to 28% loss |
| **Repeat it each 100 ms until each sampled seed has answered** | Chosen |

**Runs.** The first schedule, extended to 70 s, had no violation in 200 seeds before the last option was added; 9 were inconclusive. A commanded recovery of 60 nodes at 5% loss took
5.60 s to its first view and 3.05 s more to converge, against 5.66 and 3.07 s before (means of 120 seeds).

The same commit raised `MalformedDatagramTest`'s wait for its recovery of 200 nodes at 5% loss from 10 to 20 s. In simulated time, over seeds 1 to 400 of that test's steps:

| | Before | After |
|---|---|---|
| First lease, mean | 6.00 s | 6.04 s |
| Convergence: mean, median, worst | 10.27, 9.89, 15.69 s | 10.40, 9.97, 18.19 s |
| Seeds above 10 s | 171 | 193 |
| Seeds without a recovery, which the other rows omit | 1 | 2 |
| The test's own run | 9.95 s | 12.42 s |

The means differ by 0.13 s with a standard error of 0.10 s, so no slowdown is measurable. The old wait was about the median, and the test fails with it.
In the two later seeds without a recovery, the operator's node listed only one of the two missing members, so the command was correctly refused. A second one succeeded.

**Tests.** `RollbackInTurnTest`, and `stale-disks-in-turn.yaml`.

## What no system can do

The second seed is another case. Both members were down at once and came back with old disks, the third node's disk was empty, and the store did not answer. Their inputs equal those of a
run in which the old disks are current, where the cluster must recover by itself. So they choose the same number in both, and the first run can have used any higher one. That is the assumption that no quorum is rolled back together.
It also covers a rollback in turn during which no datagram arrives.

That seed now passes only because the simulator draws other old disks. With its faults, 8 of 100 other seeds failed, and in each both members were down together. The checker reports them as failures, not as
inconclusive, because names also stay unavailable: a node refuses a store in which its own disk has begun a later founding, until `kinetra store accept`. Without that rule, a paused process could take the store from its successor (`EpochRulesTest`).
