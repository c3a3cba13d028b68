# A pause ended an input's timer

**Found by** a stricter `InputChecker`, at seed 41000000027 of `replicated-inputs.yaml`. The checker had excused `unknown` for every input that a timer performs, even without a fault.
It now excuses one only if the activation that deferred it crashed, failed or was fenced (`ActivationHistory`).

**Cause.** Passivation and moves waited for an input only until its deadline of 2 s. After a pause of 2 s or a suspension, the idle timer and the input's timer were both overdue.
The idle timer ran first and stopped the actor. The input never took effect, and its client was told `unknown`.

**Fix.** An undecided input waits for each timer that was due before its deadline, however late that runs. So do passivation, moves and a repeat of the input.
The wait is bounded, because a timer that is due after the deadline does not count.

| Option | Result |
|---|---|
| A late idle timer runs once more, after the other overdue timers | Rejected on paper: it covers no move, and adds a timer that earlier recordings lack |
| Wait for every timer of an input's handler | Rejected on paper: a handler that replies and then starts a timer would delay moves |
| **Count the undecided inputs with a scheduled timer** | Chosen |

**Tests.** `PlantedBugTest.pausesExposeALostTimer` passes without a patch, and reports S12 with the fix removed, and with a passivation that ignores inputs.
150 new seeds each of `inputs.yaml` and `replicated-inputs.yaml` had no violation.

**A wrong first result.** The checker's first version failed 12 of 40 seeds, because `NodeTrace` did not pass actor events to its listeners. For the same reason,
the search had never aimed a fault at the actor starts of a takeover (`ViewLog.findStartBurst`). It now does, so a seed of a replicated scenario can give another schedule.
