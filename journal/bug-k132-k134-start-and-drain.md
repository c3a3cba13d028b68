# K132 to K134: a start that blocks durable messages, and a drain that stops copies

**Found by** an independent, model-run test. 0.4.0 has all three.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| K132 | An `onStart` with `deleteState(); stop()` ran 878 times in 30 s for one durable message, without a log line | Waiting messages were refused only if `onStart` had counted no version | They are also refused if it leaves the restored value, and reminders with the same names |
| K133 | A full outbox never drained if `onStart` or a fast tick called `tellDurably` | That call failed each activation before a stream had made room | If a stream is half full, the actor is dormant during the first round, and `onStart` follows it |
| K134 | A crash during a drain lost 5.9 s of a busy replicated actor's `setState` | The drain deferred the timer of the copies like the application's | That timer is a `StoreClaim.Task` |

**Wrong guess.** K133 stayed broken for a receiver that had lost its unused session. Each first round only learned that, and forgot it. The end of a session now counts as progress, which is saved.

**The other timers.** A drain also deferred the retry of an overdue check of a claim, so a busy actor refused requests after the store had recovered. It is a `StoreClaim.Task` too
(`DrainClaimCheckTest`). The rest were read, not tested: they run under a hold of messages, which suspends the deferral, or their work continues after the move.

**Another value in each start.** That `onStart` still ran 877 times in 30 s. Now any stop in an `onStart` on demand refuses the waiting durable messages, so their senders back off and log it.
Other messages still pass to the successor, which may accept them. A first attempt refused only in a dormant actor, which missed the receiver that has yet to open a session.

**Test.** `OutboxProgressTest` and `DrainCopyTest`.

**Cost.** Such an `onStart` waits for up to 0.2 s. A dormant actor keeps its encoded value until `onStart`. A durable message arrives 0.5 s later if one `onStart` changes the state and stops, and the next does not. No format changes.
