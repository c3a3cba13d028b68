# K67: six seconds of slow links moved replicated actors, and silently ended their timers

Found by an independent, model-run test.

**How it showed.** With a round trip of 600 ms for 6 s, ten of ten matches moved, and none of their timers from `onMessage` ran.

**Cause.** `DelayEvacuator` used a drain's urgency, and only placement's urgency respected timers and watches. It also ignored `placement.enabled` and
the target's version.

**Fix.** The evacuation has two stages. While acks are only late (over a quarter of the request timeout), it follows placement's rules. Once every ack
has taken a third of the timeout for 7 s, it moves the actor all the same, and reports the ended timers as a loss. Under a lasting delay a replicated
request, which crosses it three times, times out. S7 demands an answer within 15 s, no other node can answer while the activation runs, and a timer is a closure that cannot move.

**Second fix.** A second, model-run review showed that 7 s were too early: a delay of 1,000 ms that ended after 10 s cost the timer, although waiting would have kept both S6 and S7.
The actors now stop at the last moment: 15 s after the first slow record, less 4.75 round trips for each 512 actors, and at least 7.5 s. The host probes its holders every 100 ms
meanwhile, and one fast answer ends the outage. Those probes replace the move's preparation, and its redirects name the target at once; each saves a round trip.
Merely raising the threshold broke S7 in 6 of 8 seeds of `replicated-delayed-host`. With the shorter move, 16 seeds pass at each of 700, 850, 1,009, 1,200 and 1,400 ms.

**What no system can do.** Let a move take m > 0 from the activation's end to its successor's first answer. Take two runs that are equal until 15 s - m: in one the delay ends just afterwards,
and in the other never. S7 demands that the activation has ended by then in the second, so it has in the first too, and a closure ends with its activation. Refusing for ever
breaks S7 instead. So the move reports what it ends.

**Test.** `DelayedHostTest`, for both stages and the report; `replicated-delayed-host` and the other regressions of delayed hosts still cover S7.

**Cost.** An actor with such a timer, and every actor with `placement.enabled=false` or without a holder of its version, leaves a delayed host about 8
s later than before.

**A second reader** agrees with the proof only where a plain round trip exceeds the request timeout. At a delay of 1 s, only the copy and the reply together do.
Confirming in the store, or sending the reply with the copy, would need no move. Neither is built, so that case stays an expected failure.
