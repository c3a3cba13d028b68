# Where a failover's seconds go

**Problem.** On 40 processes of 8 cores, a silent machine, a fifth and a third took 5.2, 7.5 and 9.8 s (85fa02c4; 6.7, 9.5 and 11.4 s in an earlier run). The lease explains 4.2 s.

## The seconds

| After the loss of | The view | The first starts | 98% have started | The figure |
|---|---|---|---|---|
| A machine | 3.5 s | 4.5 s | 5.0 s | 5.2 s |
| A fifth, with the leader | 3.2 s | 5.0 s | 7.0 s | 7.5 s |
| A third | 4.2 s | 5.0 s | 10.5 s | 9.8 s |

Actors were counted every 0.5 s. The third's tail is geometric, which is the mark of the admit share: the restarts made the survivors shed, and each refused creation waited 0.25 to 0.75 s for its next attempt.

## What was tried

The simulator shows that tail in [`failover/slow-survivor.yaml`](failover/slow-survivor.yaml): six machines, of which two are lost and one is slow. Its seeds differ by a second, so one run proves little.

| Build, with the timers' budget and anchor routes | Seeds | Figure in s | 98% of the matches, s | Refused as overloaded, thousands |
|---|---|---|---|---|
| None of the changes | 1, 2, 3 | 6.3, 7.2, 7.4 | 7.0, 8.0, 7.5 | 25, 40, 26 |
| The direct claim alone | 1 | 6.1 | 7.5 | 22 |
| The priority alone | 1 | 7.7 | 7.0 | 23 |
| The rebuild's rate alone | 1 | 7.5 | 10.0 | 41 |
| The claim and the priority | 1, 2, 3 | 6.1, 6.5, 5.7 | 6.0, 6.0, 5.5 | 11, 7, 6 |
| All three | 1, 2, 3 | 7.0, 6.4, 5.5 | 6.5, 6.0, 5.5 | 7, 7, 6 |

- **The direct claim.** A seat's first tick went to its primary, came back, was flushed, and only then was the name claimed. The host of an anchor that has just restarted now claims at once: three remote messages in place of six.
  It is limited to a failover, because a waiting claim makes the node refuse that name's move, and to kinds without replication, whose heirs claim for themselves.
- **Priority at a rate for each target** (`FailoverBudget`). The old priority ended at an eighth of the shards, and 3 s after the view in place of the fence. It also missed a name that was lost with its anchor.
  - **Rejected (2f14e7ad):** 2,000 calls a second past the share. Calls go on after their names have restarted, and nothing slowed them: with a slower survivor, 22,831 ended as unknown, against 10,695 on 85fa02c4. Only creations now pass the share.
  - A rate of 250 gave 7.3 s against 7.0 s for 1,000 and for no limit, before the timers' budget.
  - Popular names that had not failed, but whose primary had, used up a caller's rate. A name now has priority once in 100 ms.
- **The rebuild's rate** is no longer halved after a removal. Without a slow machine, the first starts come 0.1 s earlier. With one, there is no gain. At full size, a third's entries should take 0.3 s in place of 0.6 s.

On 40 other machines, with these and the round's other changes (9fd1e04a), the four failovers took 5.9, 5.7, 6.1 and 5.2 s, against 5.2, 7.5, 9.8 and 6.8 s. That is one run of each.

## What stands in the way

- **The view takes 3.2 to 4.2 s:** 0.7 s until a renewal is overdue, 2.5 s of rounds, and the wait for a quorum's echoes. Polling the voters in the last rounds would save about 0.3 s, out of a healthy member's margin. Not done.
- **The figure counts slow replies.** A reply over 250 ms from a lost host's name counts if its call began within 1 s of the view, or before the last such reply. So while 1% of all replies are that slow, the figure is at least the view's time plus 1.3 s.
  That may be all of a killed process's 1.8 s, and most of a single machine's 5.2 to 5.9 s.
- **A killed process.** One view removes all its cores, 0.05 s after the kill in the simulator. With every cost multiplied by 15, the figure is 0.55 s, most of it two passes over all records and the restarts.
  The kernel closes the witness's pipe only after it has freed the memory: for 3 GiB, after 15 ms with huge pages, and 350 ms without. No run on 40 machines has followed these changes.
- **The wait for the slowest member** stays. [No protocol can skip it](exit-witness.md#what-still-has-to-wait) without a synchronous copy of each grant.
- The bound of 64 pending creations is the workload's, and applies only to its first registration.
