# An exception in a continuation uses up an idempotency key (K27)

**Found by** an independent, model-run test. A keyed call asked a fraud check, and the next step threw once. Each repeat was `Unknown`, so the order was never granted under its key.
The manual said that a key is handled again after "an exception".

**After an output that may have had an effect, no fix exists without a declaration by the handler.** Take two handlers that each ask another actor, and whose continuation throws. One asks for a check, and the other for a payment.
The runtime sees the same calls from both. Freeing the key lets the second pay twice, which is [K22](bug-k22-output-before-key.md). So the key stays once an output may have left,
and the repeat is `Unknown` with `isFailure`, which `RetryPolicy.IDEMPOTENT` does not repeat. The manual now says so.

A key is still freed by an exception in `onMessage`, or in a timer before any write. A handler that knows that its call has paid nothing can catch the exception
and refuse as `UNAVAILABLE`, which frees the key too.

**Test.** `DeferredOutputTest.keepsAKeyWhoseContinuationThrowsAfterAPayment`. The finder's reproduction, which expects the repeat to be handled, still fails.

**Open.** That proof does not cover a step that certainly had no effect, as a second, model-run review showed. A continuation that throws after a lookup, or after an ask that was
`Refused(NOT_FOUND)`, uses up the key too. `DeferredOutputTest` has an expected failure for each.

Two HTTP bodies with one 31-bit hash share the outcome of a key. A longer hash changes the input's header and the stored key. `HttpApiTest` has the expected failure.
