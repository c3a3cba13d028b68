# A drain or a passivation dropped a `retry` (K23)

**Found by** two independent, model-run tests. A drain with status 0 left 10 of 10 results incomplete, and 100 of 1,100 coins vanished.

**Cause.** Between two attempts a retry held only a plain timer, so its actor counted as idle nearly all of the time.

**Fix.** `RetryTimers` records the retries that are between attempts.

| Event | The retry |
|---|---|
| A move, a passivation | Is awaited, and a drain does not defer its timer |
| A drain's final attempt, the cluster's stop | Completes with its last outcome, in a callback of its own, so that the actor can still refund and save |
| Any move, if it began in `onStart` or `runAsStart` | Is dropped as before, because the successor begins it again. Its later attempts now stay in that chain |

A passivation dropped the callback of `saveInBackground` in the same way, and now awaits it.

**Wrong guess.** Counting the wait as a pending call is not enough: from 7.5 s a drain defers the timers of an actor that only awaits outcomes, so the next attempt would never start.

**Unchanged.** An actor's own `stop()` ends its calls and retries without their callbacks.

**Test.** `RetryCompletionTest`. Its test of a polling loop in `onStart` guards against the reason for which the wait was a plain timer, and passes without the fix too.

**Cost.** A drain takes up to 15 s longer while a callee refuses. An endless loop of retries outside `runAsStart` fails a commanded drain, as any other endless chain of calls does.

**A regression, found by an independent, model-run test of this fix.** A waiting retry first kept all of its actor's timers running, so a tick that starts retries never became idle, and the drain failed.
Now only the retry's own timers run (`Timer.isForRetry`). `RetryCompletionTest.defersATickThatWouldStartFurtherRetries` shows it.
