# One slow actor had node after node evicted (F45)

**Found by** an independent model-run test of the clients' history. A serial actor took 0.5 s for each of two requests a second. There were
7 evictions in 60 s, and 64 of 100 other actors lost their state.

**Cause.** `ProgressReporter` took turns of 400 ms for a starved loop, whereas only a handler of 5 s was blamed on its actor. In between, the node
was evicted and the actor started on the next one.

**Fix.** `BlockingTurns` attributes that time to the actor, and the supervising thread reports progress meanwhile. That thread counts time in its
own checks, so a pause of the process is not attributed to anyone. An excuse alone would let 3 s handlers block a member for good. So names whose turns
exceed half of the request timeout share half of the loop's time, and the excuse ends if ever new names block the loop for 7 s.

**Rejected.** Quarantining the slow actor destroys its state although it keeps `actor.handler_timeout`. The first version excused whole turns
that began below the limit, which kept a host with ever new 3 s handlers for over 15 s.

**Test.** `SlowHandlerTest`, in which another node asks ten cheap actors of the host for 60 s. No case has an eviction; without the fix, all but the first fail.

| Slow actors | Handler | Cheap requests answered |
|---|---|---|
| 1 | 0.5, 0.7 or 0.95 s | 100% |
| 1 | 1.5 s | 98% |
| 1 | 3 s | 83% |
| 1 | 4.95 s | 69% |
| 3 | 3 s | 67% |
| 200 | 0.5 s | 98% |

It also tests the other side. A host's names are free 12.2 to 14.0 s after it has become 3,000 times slower, after a handler has begun that takes a
minute, and after 200 names have each got a message of 3 s. The original reproduction passes, also with handlers of 4.7 s.

**Cost.** Serial handlers of over 1 s get half of their former throughput. A node that many different names block without a gap is evicted about 7 s
later than before.
