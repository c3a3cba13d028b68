# No view settled during a series of failures

**Found by** the seed search (37900000620, 96000012311 and 96000001970). With a crash or a long pause every one to three seconds, the names of a failed primary stayed unavailable for the whole series (S7).

**Cause.** The leader discarded all reports with each view, so a view settled only if every member of one view reported in it. An eviction takes 2.5 s, so each view had a failed member.

**Fix.** A report lasts for its member's generation. A view now waits only for the members that failed before they had reported it. The primary still waits for the fence
of the view in which it learns that, so an evicted member that never reported is covered as before. `models/registry.pml` has the new rule. Its mutation
`MUTATE_SETTLE_ACROSS_VIEWS`, which combines a later report with an earlier view's members, is a different one.

**Not adopted.** Exempting the members that were admitted after the view. They report within milliseconds.

**Test.** `SeedRangeTest.keepsSettlingUnderLossPausesAndRestarts` was an expected failure, at 1 of 150 seeds, and passed 400 of 400. Two of the schedules are in `scenarios/regressions`.

**Open.** A new leader starts without reports. In seed 894 of that test, no restarted member is readmitted for 4 s, and four changes of leader follow, so no view
settles for 11 s. That seed is an expected failure. 96000006911, with three of eight nodes in a crash loop of 409 ms beside starved ones, still fails.
