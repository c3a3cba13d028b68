# K47: a starved machine is evicted while it runs timers

**Found by** an independent, model-run test. With 23 busy processes on one machine's CPU, its node was evicted within 15 s, and 80,000 actors restarted blank.

**Cause.** A poll was bounded by counts, not by time, and turns over 400 ms withheld progress although such a node still answers.

**Fix.** [Backpressure on timers](timer-backpressure.md). The limit on turns is half of `actor.request_timeout`. Bulk steps and placement rounds shrink after turns over 120 ms.
The admit share's target includes two turns while timers are late.

**Wrong guess.** That timers were all of it. With them bounded the node stayed, but 5 of 200 names were refused for up to 20 s: placement rounds took a quarter to a half of the
loop's CPU time, and the share fell to 0.1 in pursuit of a delay below one turn.

**Tests.** `StarvedLoopTest` has both sides: turns of 450 to 800 ms stay, and a loop that cannot answer is routed around within 15 s. `CrowdedMachineTest`, `LoopTimeTest`,
`ProgressReporterTest`, and three schedules that have moved to `scenarios/regressions`. In `NodeImpairmentTest`, the shortest turn that must evict rose from 700 to 1,100 ms with the limit.

**Cost.** A node with turns of 800 ms stays, and answers three quarters of its requests. On a twenty-fourth of a core, about 1,200 actors leave each second, and the ticks of the rest are late by tens of seconds meanwhile.
