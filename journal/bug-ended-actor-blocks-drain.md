# A replicated actor that had ended made its node's drain fail

**Found by** an independent, model-run test. It was a known issue.

**How it showed.** The database is down, and a replicated actor has called `stop()` or has thrown. Its node's drain then waited until its timeout, and failed.

**Cause.** An ended activation keeps its name until its row is complete, and a drain moved only running actors.

**Fix.** While the store does not answer, a drain moves such a state like any other, if its record says *finish*. The successor runs no actor, and only completes the row.
It confirms nothing by copies, so a write of the source may still be pending. A later drain moves it on in the same way.
A failed actor whose row is still open moves as a running one, so it starts once without a message.

**Wrong first version.** It moved failed actors as finished ones too, and a message then waited for the database (`ReplicatedFailureTest.movesAFailedActorOffADrainingNode`).

**Rejected.** To leave, and let the heirs take the copies over: a holder's failure at that moment would be a second one, and the state would be reported as lost.

**Tests.** `FinalStateTest.drainsANodeWithAStoppedActorWhileTheStoreIsDown`, which was the expected failure, and `keepsTheStatesOfEndedActorsThroughARollingRestartWithoutTheStore`.

**Cost.** It needs wire version 7.

**Still waits for the row.** An ended actor of a kind that must restart, once the write that completes its row has begun; a state that its holders have refused; and an heir's activation that has yet to read its row.
The successor of each could confirm changes beside a pending write that completes the row, or would need a proof that a move does not carry.
