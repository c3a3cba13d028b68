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
37200001850 (S5, a late reminder) passes there and on later commits, and was not traced. Its build was never committed, and it
passes on the two nearest commits, f3339452 and ff2ed4b3.

## Two losses that remained

- **The last staying member.** The view did not say which drains are forced. SIGTERM to that member, while all others ran commanded drains,
  was a stop of the cluster: it discarded its states unreported, and the others then failed their drains and served on. The view now marks
  commanded drains (`ViewDelta.commandedSlots`). Asking each peer would cost a stop of 1,000 nodes a million messages. Letting the commanded
  drains fail by themselves was tried first: a busy actor delays that for 19 s, and the forced node waits for 15. They now fail at once.
- **A state that starts nowhere.** An independent model-run test found that a commanded drain destroyed a state whose `restoreState` or
  `onStart` threw on the target and again on the source. A new activation without application code now holds the bytes, because the failed
  one may have armed timers. Its name answers `START_FAILED` until a move succeeds or a forced drain ends it. A durable actor falls
  back to its store, and reports that.
- **The same in a forced drain.** It dropped such a state after 0.3 s, because its node was about to end. The node now holds it for 15 s, and under wire version 6 the target of its last offer then does.
  The holder's `START_FAILED` was also kept as the outcome of an idempotency key for a day, and now frees the key.
  With 10,000 such states, even a commanded drain lost 187: it began to move a returned actor whose start had yet to fail, and only an actor outside a move was held. The hold now replaces that move.
- **The same in a move that placement starts.** Holding the bytes was not enough there: no drain follows, so the name stayed refused for ever, and
  placement went on to break the kind's other actors. `HeldStates` repeats the start after 1, 2, 4 and then every 8 s, and its node moves no
  other actor of that kind meanwhile. Trying `restoreState` on a spare instance before each move was rejected on paper: it doubles the cost of
  every move, and cannot try `onStart`. `HeldStateTest` has both callbacks.

## The checks

A failed drain left no trace event, and its node stayed exempt from S7 and S9. `DrainChecker` now reports a failure under S6, unless a
fault or a missing target explains it. Its first version knew no store stalls, and so reported `leaving-before-effects-1`, where an actor
awaits a store that is stalled for 35 s. Half of the generated drains are forced, and the stored schedules run both ways.

Restoring the test of refused last effects found a loss that was not reported: an actor that stopped during a drain left 256 refusals of its
effects unread in its mailbox. The report now comes from where those outcomes are discarded.

The rate of a large node's drain is in [drain-rate.md](drain-rate.md).

## Cost

- A polling loop that a message starts needs `runAsStart`. Without it a commanded drain fails after 19 s, and a forced one reports a loss.
- `drain()` on the last member fails if it has actors with states in memory. A stop of the cluster is `forceDrain()` or SIGTERM.
- While the store is down, a name whose last write a commanded drain has started is unavailable, where it used to lose that write.
- Under wire version 4 the view does not say which drains are forced, so a forced node beside other draining ones reports the states that it discards,
  also in a stop of the cluster. Comparing the times of the marks was rejected: a commanded drain can begin just after the signal.

**Tests.** `CommandedDrainTest`, `DrainCallTest.awaitsAChainOfCallsThatAMessageHasStarted`, `DrainCommandTest`.
