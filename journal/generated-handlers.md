# Do the generated handlers find K21 to K25?

Each fix was reverted by hand in a copy of the tree, because the commits no longer revert cleanly, and `GeneratedHandlerTest` was run with its own seeds. The numbers are failed runs.

| Reverted | Random programs and faults, 25 runs | Added case, 9 runs |
|---|---|---|
| K21: a stop's steps run after an exception, and a frozen writer encodes | **0** | 7, around a stop |
| K22: outputs do not wait for earlier keys | 1 | |
| K23: a retry waits on a plain timer | 9, with the case of frequent exceptions | |
| K24: the last close clears the stored flag | 2 | |
| K24: a transition is no version | **0** | 5, around a stop |
| K24: the reminder is not checked after `onStart` | **0** | 8, around a stop |
| K25: every restored stream waits 0.5 s | **0** | 1, with frequent exceptions |

So random timing missed four of the seven. `takesEachEffectOnceAroundAStop` now steers generated programs into those moments, and `deliversDurableMessagesDuringFrequentExceptions` fails a sender ten times a second.
The second one also failed under two unrelated reverts, which exposed [starved refunds](bug-k25-outbox-starves.md) in the fixed code.

A first revert of K21 let a frozen writer repeat its write without end, so that run hung and was stopped. K25's other fixes, for full outboxes and a receiver that stops in `onStart`, were not reverted:
the generator fills no outbox, and `OutboxProgressTest` has them.
