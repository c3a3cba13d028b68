# One kind's fan-out makes another kind's timers seconds late

**Found by** an independent, model-run test on real processes. It came with the [backpressure on timers](timer-backpressure.md); 0.4.0 does not have it.

**How it showed.** On each of two nodes, a room told 8,000 listeners at 20 Hz. 2,000 matches that only counted their ticks were up to 3.2 s late, and lost a third of them.

**Cause.** `TimerThrottle` had one debt for the loop. Each tick of the room added up to 1 s, in which no timer of any kind was released.

**Fix.** Each `TimerRunQueue` has its own debt at the common rate, so the queue with the most inputs slows down first.
The matches now run 201 to 213 of 220 ticks, at most 481 ms late (one run on a busy machine; the finder measured 217 and 215 ms on 0.4.0).

**Test.** `TimerIsolationTest.runsTheTimersOfAnotherKindBesideAnOverloadingFanOut`: over 2.2 s late without the fix, and under 0.3 s with it.

**Limits.** The messages of fast actors that share an `InputBatch` are all charged to the queue whose timers joined it last.
Where the rate falls below a cheap kind's own, that kind is late too: 1.1 s in the test's setup if each turn of the loop stalls for 130 ms.

**Wrong guess.** That a poll should release further windows after slower turns have exhausted their budget. It changed no lateness in five simulated loads, and was not kept.
