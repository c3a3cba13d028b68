# A holder dropped its copy for a final state that was not yet written

**Found by** the fault search, as a violation of S11, while seed 7351000038 of `replicated` with `--nodes 3..9` was shrunk.

**How it showed.** Two hosts stop during a stall of the store, and restart with their final states. The store returns, and one host crashes a second later.
Its actors were reported as lost, with the state of their first tick, in 12 of 12 seeds.

**Cause.** A holder's claim is denied by the host's reservation, so it asks the host whether it may drop its copy. A host with a proven final state agrees, before it has written the row,
if the copy cannot continue the actor. That saves a load. The holder described every outranked copy in that way, although the survivors' proof would have continued it.
So during the recovery's fence, and while a final state awaited its write, only one node had the state.

**Fix.** A copy that a proof can continue stays until the row or a backup has the state. `RetainedCopy.isOutranked` is removed. The other answers that end a copy require a confirmed state.

**Tests.** `FinalStateTest.continuesFromTheCopiesIfAHostCrashesBeforeItWritesItsFinalStates` fails without the fix in 3 of 3 seeds. The schedule is `scenarios/regressions/crash-before-final-states-are-written.yaml`.

**Cost.** After a stop during an outage, a holder whose query misses the host's short activation loads the row once. With 8,000 simulated actors on three nodes, the last copy ends 6.0 s after the restart, instead of 5.5 s. No format changes.

**Wrong guess.** The search's seed has another cause than its shrunk schedule. Its store stalls from the stop until after the crash, so no holder queries the host.
It fails on a build without [the proof that outlasts an eviction](bug-survivors-counted-as-failed.md), and passes on one with it, even without this fix.

**Later.** A copy's proof ended with its process or generation. Keeping it seemed to need the failures and the ack levels of both generations; [it now continues](bug-proof-ends-at-second-stop.md).
