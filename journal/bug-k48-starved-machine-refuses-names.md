# K48: a starved machine refuses the same names without end

**Found by** an independent, model-run test. With 15 busy processes on its CPU, a node refused most requests for 35 s, with an admit share of 1, and moved no actor.

**Cause.** Ticks waited in the mailboxes, and `Admission.canAnswerInTime` refused a request to an actor whose first input was 0.5 s old. Only shedding counted as overload.

**Fix.** A due timer [waits outside the mailbox](timer-backpressure.md), so a request finds that empty. Waiting timers count as saturation, which moves actors away.

**Tests.** `StarvedLoopTest`: every request is answered beside late ticks, the ticks share the remaining time equally, and another kind's timers are on time. `SaturatedNodeTest` has the moves.

**Cost.** Under overload, a message can overtake a due timer of its actor.
