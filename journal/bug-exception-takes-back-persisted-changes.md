# An exception took back what earlier messages had persisted (F12)

**Found by** an independent model-run test of the store. Each of 20 durable actors got 10 one-way credits, a message that throws, and
10 more credits. 180 of 400 credits vanished, without a dead letter.

**Cause.** Changes made during a write waited in the actor's one mutable value. An exception ended the actor at once, and that value
could not be written, because the failed callback may have half changed it. The same happened if a held output threw at its release,
or if a later state was too large.

**Fix.** `StateWriter` encodes the state when a persisting callback returns, checks that it can be written, and keeps those bytes until
they are durable. After an exception, `RestoredActor.runGuarded` freezes the writer on them, holds the messages, and rethrows once
they are durable and the earlier outputs have left. Reminders had such a path of their own, and now share this one.

Decoding the last write and running the earlier callbacks again would save the encodings, but callbacks also change the actor's fields.

**Test.** `DurableExceptionTest`; its six cases fail without the fix.

**Cost.** One encoding for each persisting callback, where there was one for each write. That matters only for an actor that persists
faster than the store confirms: with a state of 0.7 MB, one took 2,675 and 3,389 of 10,000 messages in 10 s, where
it had taken all. The rest were refused at the sender. The fix stays, because the bug lost accepted changes. While earlier changes wait for the store, so does the failure and its log line.
