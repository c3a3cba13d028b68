# A deletion that was taken back lost appended components

**Found by** an independent model-run test of the operator's tools. On an old release, a reminder called `deleteState()` and threw. Its changes were
taken back, but 10 of 10 states had 0 gems in place of 700 after the next deploy.

**Cause.** `deleteState` discarded the checkpoint's unknown components at once, and the revert restored only the value and the reminders.

**Fix.** They are discarded when the callback has returned.

**Test.** `CheckpointReleasesTest.keepsAppendedComponentsIfADeletionIsTakenBack`.

**Cost.** None.
