# A former issuer delays the failover of a killed leader

`KillTest.keepsEveryPromiseUnderLoad` found it when a change of the profiles' bytes gave its seed other ranks: 0.37 s against a limit of 0.25 s.

A member that has campaigned within the last seconds, as after a founding, is still an issuer. When its leader's process ends, it follows itself.
It then counted the ended leader as a better candidate, because only a member that follows an ended leader skipped ended members, and waited 150 ms for it.

`Election.countBetterCandidates` now skips them for a member that follows itself too.

| Failover in 16 seeds of that test's scenario | Mean | Worst |
|---|---|---|
| Before | 0.115 s | 0.374 s |
| After | 0.043 s | 0.044 s |
