# Durable messages stopped for good (K25)

**Found by** an independent, model-run test.

| How it showed | Cause | Fix |
|---|---|---|
| A sender that failed more than twice a second delivered nothing. A full outbox made every request throw, and so stayed full | Every restored stream waited 0.5 s, and a confirmation was dropped only in memory | The streams go first. The messages that have started the actor wait for that round, for up to 0.2 s, and its progress is saved before an exception ends the actor |
| An `onDeliveryFailure` that threw stalled the streams to other receivers | The same delay | Only that callback, and messages to the actor itself, wait |
| Two full outboxes whose handlers answer durably never moved | Only the handler that threw at the limit could make room | A callback that consumes a durable message has twice the limits |
| A receiver whose `onStart` stops restarted 20 times a second, and nothing was logged | Its messages went from successor to successor, and ended as `UNAVAILABLE` | If `onStart` has changed nothing, they are refused as `START_FAILED`, so the sender logs and backs off. Repeats of keys are still answered |

**Wrong guess.** A delay that counts from the start never ends for an actor whose activations are all shorter. It now ends at the next full second of the wall clock.

A request that finds the outbox full still throws, as documented. `getUndeliveredCount` lets a handler refuse it instead.

**Test.** `OutboxProgressTest`. Two of its cases guard the delay that remains, and pass without the fix too.

**Cost.** The first message to an actor with undelivered messages waits for one round trip and two writes, or 0.2 s if a receiver is unreachable.
Each such start repeats a failing message at its receiver. No format changes.

**A regression, found by an independent, model-run test of the delayed `onStart`.** A due reminder ended the delay, so `onStart` threw again before any delivery; if `onStart` stopped, the reminder never fired.
The reminders' timer now waits for the delayed start. The two `DueReminder` tests of `OutboxProgressTest` show it.

## An `onDeliveryFailure` that always throws

It failed a busy sender once a second, because the exception ends the activation that could count it. Before the callback runs for a restored message, `DeliveryBackoff` now encodes the state with one more attempt,
and only an exception writes that version. The delay doubles from 1 s to a minute, for that message alone.

The count is the epoch of a watermark, whose id derives from the stream and the sequence. A field in the stream would have been unreadable for 0.4.0, and the executor does not know the wire version.
One count for the actor would have fitted the checkpoint's flags, but delayed the refunds of other streams.

The generated test then showed that the old delay starved refunds: after any exception, every restored refusal waited for the next full second, and an activation that other messages fail
rarely lived from then until the answer. That delay is gone. A second watermark pauses these callbacks until the next second only after one of them has thrown (`refundsWithoutADelayIfOnlyOtherMessagesThrow`).
Messages to the actor itself still wait for the full second.

`backsOffFurtherWhileARefundKeepsThrowing` was the expected failure. **Cost:** one more encoding for each refusal of a restored message, and one write for each such exception.

## A cycle of full outboxes

Twice the limit suffices only if each message has one answer. Two actors that answered each with eight waited for each other for good.

| Option | Result |
|---|---|
| No limit in a durable message's handler | Rejected on paper. Behind one failing receiver, each forwarder would fill its checkpoint, and encode all of it for each message |
| Refuse durable messages before the handler while a stream is full | Rejected on paper. It delays the messages that send nothing, and the cycle stays |
| Raise the limit only in a cycle | **Chosen** |

A handler that fails on a full stream answers with a 64-bit Bloom filter of that stream's receiver, and of the filter that it last got from there. A sender that finds itself in the filter of its full stream is in a cycle,
and that stream then takes 65,536 messages or half of a checkpoint. A false match only raises the limit. The filter follows the acknowledgement's last field, where 0.4.0 ignores it.

Some limit must remain. Streams are ordered, so a cycle moves only if some actor stores all answers to the messages ahead, and handlers can make more of those than any store holds. Past it the messages are kept and logged, as for any receiver that throws.

`answersEachMessageOfTwoFullOutboxesSeveralTimes` was the expected failure. `resolvesACycleOfFullOutboxes` has cycles of one to five actors, and `keepsTheLimitInAChainThatEndsAtAFailingReceiver` guards the limit.
