# One overlong turn blocked its actor for as long again

**Found by** the fault search: seed 9500002030 of `cores`, as a failed drain (S6). The code is as old as 0.4.0; other changes had only shifted this seed's timing.

**How it showed.** A CPU that was 2,262 times slower made one turn last for 38 s. After that fault, the actor took no input for the drain's whole 30 s, not even the request to stop.

**Cause.** `BlockingTurns` excuses at most `actor.handler_timeout` of a turn, but added its whole length to the debt for which the actor then waits.

**Fix.** The debt of one turn is at most that timeout. Shorter turns are treated as before. A real node normally exits during such a turn, so this mostly concerns the simulator.

**Test.** `SlowHandlerTest.defersAnActorForAtMostTheHandlerTimeoutAfterALongerTurn`.

**Wrong guess.** That the drain had missed the actor, which was suspended when it began.
