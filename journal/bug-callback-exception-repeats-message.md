# An exception in `onDeliveryFailure(Unknown)` repeated a durable message

**Found by** an independent, model-run test. It is a regression of the fix for [K25](bug-k25-outbox-starves.md).

**How it showed.** A dump held a stream of release 0.4.0, and was restored and accepted. The sender's callback threw once. A payment of 10 coins gave the payee 20, and the sender never got the `Unknown`.

**Cause.** `OutboxSender.handleSessionEnd` cleared the session id before the callback. `DeliveryBackoff.prepareCallback` then encoded that half step for an exception to save.
The successor had the messages without their session, and opened another. The epoch in an open catches that only after an acceptance, and not for a stream of 0.4.0.

**Fix.** The id is cleared after the callbacks.

**Elsewhere.** The other stored changes that can precede `prepareCallback` in its step are safe to save: the removal of applied messages, whose duplicates the session drops, and the complete handling of a batch's earlier outcomes.
After an earlier callback of the step, nothing is encoded.

**Test.** `StoreAcceptanceTest.reportsARepeatAsUnknownAfterExceptionsOfTheCallback`. Its cases without an epoch fail without the fix.

**Cost.** None.
