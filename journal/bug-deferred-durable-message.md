# A durable message that was left to a later callback

**Found** by a model-run test on real processes. A receiver that asked another actor, and then saved the credit or refused it, lost 74 refusals without any fault, and 3 credits in one kill.

**Cause.** A durable message counted as applied when `onMessage` returned, although its Javadoc allowed a later reply. A later refusal was dropped without a word.

**Why it is refused instead of supported.** A one-way handler need not reply, so nothing marks the callback in which such a message takes effect. If the message is confirmed before
that callback's write, a crash loses it. If it is kept until a reply, a handler that saves later and never replies gets it again, and pays twice.

**Fix.** A handler that starts a call, a timer or a watch, and has neither changed the state nor answered, fails. The sender keeps and reports the message, so nothing is lost, and the first test shows it.
A handler that has changed the state has applied the message; its later refusal is reported as a failure of the application. `DurableMessageTest` has both cases.
