# One tick's slow receivers stop the timers of its whole kind

**Found by** an independent, model-run test on real processes. It came with the [backpressure on timers](timer-backpressure.md); 0.4.0 does not have it.

**How it showed.** One of 20 matches told 200 parallel bots to compute for 100 ms each, once. The other matches ran 41 to 81 of 180 ticks, on an idle data loop (S8).

**Cause.** The window of a `TimerRunQueue` counted every mailbox that one of its timers had made runnable, until that mailbox got a turn, however long that took.
Slow serial receivers, and thousands of receivers of medium speed, had the same effect.

**Fix.** Once a window has been full for 100 ms, the receivers that wait at that time no longer count. Mailboxes that hold the expiries themselves still do.
The matches now run 181 ticks, at most 63 ms late (one run).

**Test.** `TimerIsolationTest.runsTheTimersOfAKindWhileTheReceiversOfOneTickHaveABacklog`, with all three types of receivers. Without the fix, ticks are over 1.1 s late.

**Cost.** The window no longer slows a tick whose local receivers need over 100 ms to their rate. Their mailboxes then grow, as in 0.4.0, and only the rate limit slows the tick.
`TimerIsolationTest.limitsTheBacklogOfAFanOutToTwoTicks` passed before this fix and is now an expected failure.

**Not built.** Ignoring only receivers that wait for a worker leaves the serial ones. Charging receivers to the timer's owner, besides the timeout, would remove the cost above.
It needs a count for each actor, and a second place in which due timers wait in order. It cannot replace the queue's count, which keeps the ticks of thousands of actors out of the run queues.
