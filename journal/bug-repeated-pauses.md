# Repeated short pauses evicted a node (F48)

**Found by** an independent model-run test that checked clients' histories.

**Symptom.** A node that was stopped for 0.7 s in every 1.2 s answered each request, and was evicted after 7 s: "its data loop makes no progress".

**Cause.** To the data loop, a pause of the process is a long turn, and it reports no progress for an interval that is mostly spent in those.

**Fix.** It now reports by how much such an interval has missed. The control loop measures its own pauses (`PauseMeter`), and counts the interval as
progress if they explain the excess.  A loop that is slow by itself, or whose input stays old, is evicted as before.

**Test.** `NodeImpairmentTest` has both sides. On real processes, 399 of 399 requests were `Ok` and nobody was evicted. Six schedules with slow or starved
hosts had no violation on 30 seeds each, before and after; their median shares of failed requests differed by at most 0.003.

**Failed attempt.** Excusing every pause kept a simulated node that ran for 3 ms in every 1.5 s, and 14% of all requests failed instead of 4%. So pauses
that are less than 100 ms apart still add up.

**Cost.** A process that pauses most of the time can stay a member, and calls to it are refused during each pause.

## A node that runs for 5 to 10% of the time

**Found by** the seed search (86000000027): nine nodes pause for 545 ms in every 580 ms, and four are evicted for a late data loop (S2).

**Cause.** `ProgressReporter` excuses pauses only if the loop has run for 100 ms in the interval, which lasts a second and ends after a pause. The checkers call a node healthy if it
runs for a twentieth of each pause. The two agree only at pauses of 2 s. An idle node is spared, because the time for which its loop would have slept is no long turn.

**Tests.** `frequent-short-pauses` and `seed-86000000027` in `scenarios/regressions`.

**Experiment.** Requiring the lesser of 100 ms and a twentieth of the long turns confirmed the cause. It moves a threshold of the eviction of starved nodes, and was [adopted later](comparing-members.md#frequent-short-pauses).

| Schedule | Seeds | Failing, before and after | Failed requests, before and after |
|---|---|---|---|
| `seed-86000000027` | 40 | 25, 0 | 10.6%, 8.9% |
| `frequent-short-pauses` | 20 | 20, 0 | 2.5%, 0.0% |
