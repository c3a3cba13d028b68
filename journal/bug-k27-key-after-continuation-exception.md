# An exception in a continuation uses up an idempotency key (K27)

**Found by** an independent, model-run test. A keyed call asked a fraud check, and the next step threw once. Each repeat was `Unknown`, so the order was never granted under its key.
The manual said that a key is handled again after "an exception".

**After an output that may have had an effect, no fix exists without a declaration by the handler.** Take two handlers that each ask another actor, and whose continuation throws. One asks for a check, and the other for a payment.
The runtime sees the same calls from both. Freeing the key lets the second pay twice, which is [K22](bug-k22-output-before-key.md). So the key stays once an output may have left,
and the repeat is `Unknown` with `isFailure`, which `RetryPolicy.IDEMPOTENT` does not repeat. The manual now says so.

A key is still freed by an exception in `onMessage`, or in a timer before any write. A handler that knows that its call has paid nothing can catch the exception
and refuse as `UNAVAILABLE`, which frees the key too.

**Test.** `DeferredOutputTest.keepsAKeyWhoseContinuationThrowsAfterAPayment`. The finder's reproduction, which expects the repeat to be handled, still fails.

## After steps without an effect

That proof does not cover a lookup or a refused call, as a second, model-run review showed. The key was written before either left, and the exception then kept it.

**Fix.** `KeyRollback` keeps the state from before a keyed call that has neither changed it nor answered. An exception saves that state, without the key, if every output since then was a lookup or a call that
has been refused, and no callback has changed anything. The condition covers the whole actor, because any callback may act for the call (K22). So a busy actor's other replies keep the key, as the proof requires.
Further unanswered keys join the same rollback.

| Rejected | Why |
|---|---|
| Let a lookup leave before the key's write | A call's refusal is known only after it has left |
| Remove the key from the last written state | A handler can change the value in place and persist it only in its continuation. The key's write has that change, so the repeat would apply it twice |

**Tests.** The two `freesAKeyWhose` cases of `DeferredOutputTest` were the expected failures. `keepsAKeyAfterAPossibleEffect` and `takesBackAChangeInPlaceWithTheFreedKey` guard the condition.

**Cost.** Each new key encodes the value once more, and one whose reply is deferred also the sessions. Such an exception waits for one write.

## Two HTTP bodies with one hash

A key recognized its HTTP body by 31 bits, so `t26109` and `t65200` shared an outcome. The gateway now sends the other 32 bits of that hash in `firstUnconfirmed`, which no release reads for a key,
and the actor stores them where `askOnce` has its minimal hash. Release 0.4.0 ignores both, so no wire version is needed; a key that it has sent or last written is compared by 31 bits.

Replacing the hash was rejected, because each repeat across the upgrade would have got 409. `HttpApiTest.refusesAnotherBodyWithTheSameHashForAKey` was the expected failure. It costs 4 bytes in the request, and 9 in the stored key.
