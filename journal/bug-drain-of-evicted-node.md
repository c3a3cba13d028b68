# A drain that ended in an eviction lost every actor, with status 0 (F26)

**Found by** an independent model-run test of the operator's tools. A node that was paused for 8 s during its drain logged "has left
the cluster" and exited with 0, as did `cluster drain` and `cluster restart`. All 31 of its sessions were empty.

**Cause.** `Lifecycle` took any end of a stopping node's membership for the end of its drain. `DrainMonitor` counted only the losses
of moves that had begun.

**Fix.** A process exits only once its data loop has stated that it holds no actor (`Leave` or `ReportNoActors`). Otherwise it joins
again, reclaims its suspended actors and goes on. `DrainMonitor` counts every activation, and fails the drain for one that loses its
name or is left over. Two more paths had the same mistake:

- `Departures` dropped a stopped actor's state without a report if the node had lost the name.
- When the last member that did not drain crashed or was cut off, the others took that for a stop of the whole cluster. They now wait
  15 s for a member, and then report the loss. An independent model-run test of the fix found that it missed peers that were lost
  just before the drain began (`DrainStateTest.waitsForThePeersFromWhichItWasCutOffJustBeforeItsDrain`). A node that has been alone
  for over 15 s counts as the whole cluster.

**Failed attempt.** The first version rejoined without end. 4 of the first 241 seeds of the search then failed P5, each with a wire
upgrade; in the one that was traced, the evicted node never became a member again. A node whose release the members refuse now exits,
with a failure.

**Tests.** `DrainStateTest.rejoinsToMoveItsActorsAfterAnEviction` and `doesNotTakeTheCrashOfItsLastTargetForAStopOfTheCluster`, which
fail without the fix, and `DrainFailureTest`. On real processes, 0 of 31 sessions lost their state, under `cluster drain`,
`cluster restart` and SIGTERM.

**Cost.** An evicted or stuck node with actors no longer exits at once on SIGTERM: it takes until it has rejoined, or
`node.drain_timeout`. A state that is in transit at the eviction is still lost, and reported.

The later exit also costs the seed search coverage. A run ends 35 s after its last scheduled fault and needs 30 s without a change, so up to
11 of 1,000 seeds are now inconclusive. In two traced schedules, the draining node restarted 7.5 and 8.7 s after the last fault. Of 50 such
schedules, all pass when they run 35 s longer. The search does not extend them yet.
