# K67: six seconds of slow links moved replicated actors, and silently ended their timers

Found by an independent, model-run test.

**How it showed.** With a round trip of 600 ms for 6 s, ten of ten matches moved, and none of their timers from `onMessage` ran.

**Cause.** `DelayEvacuator` used a drain's urgency, and only placement's urgency respected timers and watches. It also ignored `placement.enabled` and
the target's version.

**Fix.** The evacuation has two stages. While acks are only late (over a quarter of the request timeout), it follows placement's rules. Once every ack
has taken a third of the timeout for 7 s, it moves the actor all the same, and reports the ended timers as a loss. That second stage is a conflict of
the promises: a replicated request crosses the delay three times and so times out, S7 demands an answer within 15 s, no other node can answer while
the activation runs, and a timer is a closure that cannot move, which S6 protects. An eviction would keep the letter of both, but end the same timers
and every other actor of the host too. So S7 wins there, and never silently.

**Test.** `DelayedHostTest`, for both stages; `replicated-delayed-host` and the other regressions of delayed hosts still cover S7.

**Cost.** An actor with such a timer, and every actor with `placement.enabled=false` or without a holder of its version, leaves a delayed host about 6
s later than before.
