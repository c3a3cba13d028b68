# A durable message that was left to a later callback

**Found** by a model-run test on real processes. A receiver that asked another actor, and then saved the credit or refused it, lost 74 refusals without any fault, and 3 credits in one kill.

**Cause.** A durable message counted as applied when `onMessage` returned, although its Javadoc allowed a later reply. A later refusal was dropped without a word.

**Why it is refused instead of supported.** A one-way handler need not reply, so nothing marks the callback in which such a message takes effect. If the message is confirmed before
that callback's write, a crash loses it. If it is kept until a reply, a handler that saves later and never replies gets it again, and pays twice.

**Fix.** A handler that has neither changed the state nor answered fails. The sender keeps and reports the message, so nothing is lost, and the first test shows it.
A first version failed only a handler that had also started a call or a timer, and so missed one that queues the message in memory for a tick.
A handler that has changed the state has declared the message applied; its later refusal is reported as a failure of the application. Nothing can tell whether that change was all that it meant to do.

**Two related finds of the same test.** A client's input to a durable actor was `ok` when its deferred reply timed out or its host crashed, although nothing had changed. Its session now holds `unknown` until the reply.
And `cluster lost --end` dropped a lost actor's outbox and keys, which it now keeps. `DurableMessageTest` and `NumberedInputTest` have these cases.

**Two wrong answers for idempotency keys,** found by the next such test. A key remembered its message by `Arrays.hashCode`, so `Buy(1, 32)` got the reply of `Buy(2, 1)`.
It now has a 64-bit hash, or 31 bits over HTTP. And a true repeat was refused as `ALREADY_EXISTS` if a deploy had changed its bytes, although the first call had taken effect.
Nothing can tell that from another message, so `askOnce` answers `Unknown`. An HTTP caller chooses its own bytes, and still gets 409.

## A handler that changes its state and defers the rest

The fix above left two cases, which were only documented. A handler that saved a first step and credited the wallet in the callback of a call lost the credit in a crash, with the message confirmed.
And an input without `expectsReply` was `ok` although a callback refused it 20 ms later. "Nothing can tell" was wrong for both: the runtime sees every call and timer that a handler starts.

**No system can finish that work exactly once.** The callback is a closure in memory. Once its call has left, a successor can run the handler again, which repeats the call, or not, which loses the callback.
So the choice is between saying `unknown` and refusing the pattern.

| Option | Result |
|---|---|
| Write nothing until the work has ended, and repeat the message after a crash | Rejected on paper. The call would leave before the write, and so be made twice |
| Confirm once the work has ended, and say `unknown` after a crash | **Chosen for a client's input.** A client can read the state, and one handler serves its calls and its inputs |
| The same for a durable message | Rejected. Its sender can neither refund nor repeat, so a coin is lost in a rare crash that no test of the application shows |
| Throw where the handler starts the work | **Chosen for a durable message.** Nothing is written or sent, the sender keeps the message, and the first test shows it |
| Let `reply.send` exempt such a handler | Rejected: the example's wallet replies to every message. `runAsStart` already says that a successor does not need the callback |

`InputWork` counts the calls and one-shot timers of a handler and of their callbacks. A step that is attached to an earlier turn's `AsyncResult` counts too. A timer beyond the request timeout
makes the input `unknown` at once, since waiting would stall the client's later inputs for 2 s. A reply decides an input at any time.

**What stays undecidable.** A handler can put a closure into a field, for a tick that is already running. One that ignores its input looks the same, and no finite wait separates them.
If a durable actor's handler has no change, output, reply or work, its input is therefore `unknown`. If it has changed the state, or the actor is not durable, the input is `ok`, and a later refusal is reported as a failure of the application.

**Tests.** `NumberedInputTest` and `DurableMessageTest`. The search defers every twentieth input by a timer: 400 new seeds of `replicated-inputs.yaml` had no violation, and one was inconclusive.
**Cost.** One object for each numbered input, and one test of a field for each call and each step of an `AsyncResult`.
