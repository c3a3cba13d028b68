# Half of a failed `onDeliveryFailure` was saved during a stop (K21)

**Found by** an independent, model-run test. With no fault, up to 43 of 300 trades lost their refund.

**How it showed.** An actor called `persist` and `stop()`. A refusal arrived while that write was in flight, and `onDeliveryFailure` changed the state and threw.
The change was saved, and the message was gone from the outbox, so no successor repeated the callback.

**Cause.** The stop is an output, and was already sealed. The write's success released it before the deferred exception, and it then required the current version.
`StateWriter` honoured its freeze only while a version was pending.

**Fix.**

- No step of `StopSequence` runs once the actor is failing. That includes the step that sends the rest of the outbox, whose next transmission would have confirmed the refusal.
- A frozen `StateWriter` encodes nothing, and throws if a version is required. A failed callback's `persist` no longer makes an earlier `replicate` wait for the store.
- The dead letter of a refused durable message is an output too. It used to leave once for each attempt of a failing callback.

**Test.** `DurableExceptionTest.repeatsADeliveryFailureThatThrowsWhileTheStopAwaitsItsWrite`.

**Cost.** A crash between the write and its outputs loses that dead letter. `onDeliveryFailure` is not affected.
