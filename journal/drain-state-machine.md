# A commanded drain never destroys anything

**Problem.** Every drain had to end with the process's exit, so it destroyed what could not move: a state of over 256 MiB, the states of
the last member, and whatever a slow link had not carried by the timeout. To end polling loops it also refused calls and counted their
retries. A chain of ten calls stopped after three, and nothing was reported.

**No drain can move everything by a deadline.** A state may be longer than any link carries in that time. And up to any instant, an
actor in a chain of n calls and one that polls for ever can have made the same calls and shown the same state. So a drain must either
fail or destroy, and only the caller can say which.

## Design

- The request says whether it is commanded or forced. `DrainState` is the transition table, and `DrainTimeouts` derives the stages.
- Whether a call is restartable is recorded when it is made. Only such a chain is cut. The retry count and two of its three collections are gone.
- A failed drain asks for a view without its mark (`ViewDelta.resumedSlots`, wire version 6).

| After a failure, the node could | Verdict |
|---|---|
| Stay marked, and keep trying | It would exit at some later time that nobody expects. Rejected unrun |
| Stay marked, and stop trying | It serves no client and blocks every rolling restart. This is all that wire version 4 allows |
| Leave, rejoin and reclaim its actors | It would suspend the actors that the failure is meant to protect. Rejected unrun |
| Be marked only once it is empty | It would remain a primary, and start new actors as fast as it moves them. Rejected unrun |
| Have a view remove the mark | Chosen. Its shards return as in a join |

A view can grant the request to resume after the next drain has begun. That drain then waits for the mark again, and a node that has told
its peers to stop sending starts no actor, whatever the view says.

Three smaller losses went with it. The last effects of `onStop` may exceed their queue during a drain. The last write of a commanded drain
keeps its name taken, where a successor fenced it after 10 s. A backlog without a state to move stays with its actor.

## What failed

The first search of 1,000 seeds had three failures of P5 (37200000185, 37200000742, 37200000756), which pass on 0.3.0. In each, a node
that was cut off during a rolling upgrade failed its drain, and so kept the old build. The schedule then activated the new wire version
all the same, which refuses that node for good. No operator would go on there, so the upgrades that the search generates keep the forced
drains that they had (`force: true`). Its other drains are commanded.

A second search of 1,000 seeds had three failures, none with a drain. 37200001406 (S3) and 37200001534 (S7) also fail on the parent commit.
37200001850 (S5, a late reminder) passes there and on later commits, and was not traced.

## A large node

The drain visits a few thousand actors in a turn, and its maps by name are segmented. Single runs, with three hosts, a driver and 2.2 million
small actors on four cores; no state was lost in either:

| Limits | Actors | Time | Actors a second |
|---|---|---|---|
| 50,000 moves a second, 256 active, 1,024 pending (kept) | 764,272 | 21 s | 36,000 |
| 250,000 moves a second, 2,048 active, 4,096 pending | 757,262 | 15 s | 50,000 |

Both miss the target of 100,000, and the remaining limit was not profiled. The higher limits have not been through a seed search.

## Cost

- A polling loop that a message starts needs `runAsStart`. Without it a commanded drain fails after 19 s, and a forced one reports a loss.
- `drain()` on the last member fails if it has actors with states in memory. A stop of the cluster is `forceDrain()` or SIGTERM.
- While the store is down, a name whose last write a commanded drain has started is unavailable, where it used to lose that write.
- The view does not say which drains are forced. If SIGTERM reaches the last staying member while all others run commanded drains, that
  member takes it for a stop of the cluster, and reports no loss.

**Tests.** `CommandedDrainTest`, `DrainCallTest.awaitsAChainOfCallsThatAMessageHasStarted`, `DrainCommandTest`.
