# One verdict on whether a node can serve

This replaces the tests and the backoff of [the membership rule](membership-rule.md).

## Problem

Most failing schedules were hosts that left and rejoined the view again and again. An evicted host is idle, so it passed its tests. One
good second cleared a verdict, a first eviction had no backoff, and the leader held the backoff and lost it with the role.

## Decision

`Readiness` holds one verdict, from trials, a census and the data loop's progress. A joiner takes the same tests by a stricter standard.
Paths can be tested from outside, but starvation cannot, so a starved node waits 12 s from the end of its lease. So does one that fails twice within 30 s.

The leader's backoff also kept crash loops from blocking every view. One stateless rule does that now: an address is not admitted again until a
view has settled since its last admission.

A member that reaches no quorum directly is now evicted even if relays would serve it. Waiting for a missing relay took 10 s in a chain of groups. The
price is the state of the actors on such a member.

## What each change gained

Failures of `search FILE --own-faults`, before and after the changes of each row. The data path changed between some rows, so compare only within one.

| Change | Schedule | Before | After |
|---|---|---|---|
| Each round trip of a trial has its own deadline | `jittery-hosts-return` | 3 of 20 | 0 |
| Under `available`, impaired members count as absent | `available-quorum-needs-delayed-members` | 18 of 20 | 0 |
| Probation, and progress as a cumulative sum | `slow-hosts-return-at-once` | 12 of 20 | 4 |
| The same | `slow-leader-keeps-role` | 13 of 20 | 8 |
| Trials that a starved loop misses count as failed; slow start after a probation | `slow-leader-keeps-role` | 6 of 20 | 0 |
| A late leader yields, and a stall is reported 2.5 s early | 9 of 33 nodes 1,279 times slower | 18 of 20 | 0 |
| Only a full-size answer shows a joiner that a member exists | `available-deaf-node-invites` | 12 of 30 | 0 |

## Wrong guesses

- A fixed credit for each report of progress either took 14 s to find a starved host, or would have evicted a healthy one that pauses often. The credit
  now grows with each report in a row, and one pause of the process does not end the row.
- Charging a joiner for late trials kept it out for good at a round trip of 440 ms.
- Under `available`, healthy joiners that outnumbered a badly reachable view founded their own side, which cost its healthy member its actors. They now
  join if they have one good path.
- Evicting the end of a chain took the majority from its neighbours. Under `available`, a census therefore counts former members that answer.
- A census that restarted with each view never ended during a slow start.

## What is left

- If a third or more of the nodes are over 1,000 times slower, they fail one after another, and each delays a view. A name can then wait for over
  15 s: [later changes](marginal-members.md) made that about five times rarer.
- [Merging sides](merging-sides.md) lists what is left under `available`.
- A host with a round-trip time between 1.0 and 1.125 s stays a member, although calls to it can time out.
- An exact quorum whose members pause constantly can need more than 15 s for a view.
- The code is not smaller. The deleted backoff, catch-up timer and queues are outweighed by the hand-over of evidence, slow start and contracts.
