# K67: six seconds of slow links moved replicated actors, and silently ended their timers

Found by an independent, model-run test.

**How it showed.** With a round trip of 600 ms for 6 s, ten of ten matches moved, and none of their timers from `onMessage` ran.

**Cause.** `DelayEvacuator` used a drain's urgency, and only placement's urgency respected timers and watches. It also ignored `placement.enabled` and
the target's version.

**Fix.** The evacuation has two stages. While acks are only late (over a quarter of the request timeout), it follows placement's rules. Once every ack
has taken a third of the timeout for 7 s, it moves the actor all the same, and reports the ended timers as a loss. Under a lasting delay a replicated
request, which crosses it three times, times out. S7 demands an answer within 15 s, no other node can answer while the activation runs, and a timer is a closure that cannot move.

**Open.** This entry first called the second stage a conflict of the promises. A second, model-run review showed that this is not proven: a delay of 1,000 ms that
ends after 10 s costs the timer too, although waiting would have kept both S6 and S7. The trigger is the latency of acks, not a request that has timed out.

**Test.** `DelayedHostTest`, for both stages, with the expected failure `keepsTheTimerThroughADelayOfTenSeconds`; `replicated-delayed-host` and the other regressions of delayed hosts still cover S7.

**Cost.** An actor with such a timer, and every actor with `placement.enabled=false` or without a holder of its version, leaves a delayed host about 6
s later than before.
