# An intact moved state failed at its first save

**Found by** an independent model-run test of the operator's tools. After a rollback and a deploy, 30 of 30 `Checkpoints` actors failed at their first
save, and lost their state in memory.

**Cause.** The first save refused every checkpoint whose last writer had kept unknown components, although the move had kept them too.

**Fix.** The moved claim says whether the state has all components of its checkpoint (`StateRewriter.COMPLETE`).

A review of the first draft found three gaps. An actor that saved without ever restoring did not get the mark. A release with a hand-written
`saveState` passed it on after saving, although it drops the components. And a restore that ended during a first save could change the verdict
on that save, which would then have been reported as durable without a write.

**Tests.** `CheckpointReleasesTest.savesAStateThatMovedWholeThroughAnOldRelease` and `savesNoStateThatArrivedWholeOnAnOldReleaseAndLeftWithoutItsComponents`.

**Cost.** None. A state that a node of 0.2.0 has saved loses the mark, and is judged as before.
