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
