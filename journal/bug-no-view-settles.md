# No view settled during a series of failures

**Found by** the seed search (37900000620, 96000012311 and 96000001970). With a crash or a long pause every one to three seconds, the names of a failed primary stayed unavailable for the whole series (S7).

**Cause.** The leader discarded all reports with each view, so a view settled only if every member of one view reported in it. An eviction takes 2.5 s, so each view had a failed member.

**Fix.** A report lasts for its member's generation. A view now waits only for the members that failed before they had reported it. The primary still waits for the fence
of the view in which it learns that, so an evicted member that never reported is covered as before. `models/registry.pml` has the new rule. Its mutation
`MUTATE_SETTLE_ACROSS_VIEWS`, which combines a later report with an earlier view's members, is a different one.

**Not adopted.** Exempting the members that were admitted after the view. They report within milliseconds.

**Test.** `SeedRangeTest.keepsSettlingUnderLossPausesAndRestarts` was an expected failure, at 1 of 150 seeds, and passed 400 of 400. Two of the schedules are in `scenarios/regressions`.

**Three more causes.** Seed 894 of that test stalled for 10.1 s. The first guess, that a new leader starts without reports, was wrong: every renewal repeats one.

| Cause | Fix | Longest stall |
|---|---|---|
| The leader held readmissions back for 4 s, for a view that could not settle. It took a crashed member's renewal in that view for its completion | It asks for the completion | 894: 10.1 to 6.4 s. 994: 8.1 to 3.9 s. 938: 8.5 to 5.2 s |
| A member that led just after joining knew of no settled view. It took every address for one in a crash loop, and readmitted nobody | Admissions before its own count as settled until it learns a number | 967: 8.6 to 3.6 s |
| Views settled, but each restart raised the view that all waiting shards needed (search seed 40000004384, S7) | Only until the shard's own view has settled. Every remaining host has then published, so its entries wait by themselves | Over 15 s; `regressions/crash-loop-raises-required-view.yaml` passes |

`restart.pml` already demands the later view only for a process that has not reported the earlier one. Seed 999 still takes 9.8 s, with five leaders that pause or crash in turn.

**Open.** 96000006911, with three of eight nodes in a crash loop of 409 ms beside starved ones, still fails.
