# A move lost the components that an old release had only restored

**Found by** an independent model-run test of the operator's tools. An old release restored 30 `Checkpoints` actors and saved none. After the next
deploy, all 30 saved 0 over 700 confirmed gems.

**Cause.** A move carried only the unknown components that had arrived in a move. The guard of the first save depended on a mark that only
an old release's save sets.

**Fix.** If the moved state has the checkpoint's schema, the restored components move with it. Otherwise the claim carries the hash of the schema
that restored it, and a release with another schema must restore before it saves. The hash follows the claim's tokens, where 0.2.0 ignores it.

**Tests.** `CheckpointReleasesTest.movesTheComponentsThatAnOldReleaseOnlyRestored` and `savesNoStateThatAnOldReleaseRestoredAndMovedWithoutItsComponents`.

**Cost.** Four bytes in each move. In the second case the first save fails the actor, and its successor restores the checkpoint.
