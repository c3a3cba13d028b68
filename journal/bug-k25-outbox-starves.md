# Durable messages stopped for good (K25)

**Found by** an independent, model-run test.

| How it showed | Cause | Fix |
|---|---|---|
| A sender that failed more than twice a second delivered nothing. A full outbox made every request throw, and so stayed full | Every restored stream waited 0.5 s, and a confirmation was dropped only in memory | The streams go first. The messages that have started the actor wait for that round, for up to 0.2 s, and its progress is saved before an exception ends the actor |
| An `onDeliveryFailure` that threw stalled the streams to other receivers | The same delay | Only that callback, and messages to the actor itself, wait |
| Two full outboxes whose handlers answer durably never moved | Only the handler that threw at the limit could make room | A callback that consumes a durable message has twice the limits |
| A receiver whose `onStart` stops restarted 20 times a second, and nothing was logged | Its messages went from successor to successor, and ended as `UNAVAILABLE` | If `onStart` has changed nothing, they are refused as `START_FAILED`, so the sender logs and backs off. Repeats of keys are still answered |

**Wrong guess.** A delay that counts from the start never ends for an actor whose activations are all shorter. It now ends at the next full second of the wall clock.

**Open.** The first two have expected failures in `OutboxProgressTest`.

- An `onDeliveryFailure` that always throws fails a busy sender once a second. A growing delay needs a count in the stored stream, which is a format change.
- Twice the limit suffices if each message has one answer. Two actors that answer each message several times can still fill both outboxes, and deadlock.
- A request that finds the outbox full still throws, as documented. `getUndeliveredCount` lets a handler refuse it instead.

**Test.** `OutboxProgressTest`. Two of its cases guard the delay that remains, and pass without the fix too.

**Cost.** The first message to an actor with undelivered messages waits for one round trip and two writes, or 0.2 s if a receiver is unreachable.
Each such start repeats a failing message at its receiver. No format changes.

**A regression, found by an independent, model-run test of the delayed `onStart`.** A due reminder ended the delay, so `onStart` threw again before any delivery; if `onStart` stopped, the reminder never fired.
The reminders' timer now waits for the delayed start. The two `DueReminder` tests of `OutboxProgressTest` show it.
