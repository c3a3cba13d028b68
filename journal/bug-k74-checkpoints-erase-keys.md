# K74: a release that used `Checkpoints` erased a durable actor's keys, reminders and `setState`

Found by an independent, model-run test.

**How it showed.** A durable kind was rolled back to an ordinary actor, which saved once. After the next deploy a repeated key paid again, and the
reminder was gone. The first restart also lost unsaved changes.

**Cause.** `Checkpoints.save` wrote only the value and the watermarks. A moved unsaved state reached the default `restoreState`, which ignores it.

**Fix.** A save of `Checkpoints` is marked as partial, and `StateRewriter` adds the stored reminders, sessions and outbox to it, where it also adds
unknown components. That covers a save without a restore, in the same transaction. Refusing such a state was rejected, because the manual allows this
change of a kind. A kind that is not durable refuses a durable actor's moved state, so the source writes it. `Checkpoints.delete` still removes
everything.

**Test.** `CheckpointReleasesTest.keepsKeysAndRemindersThroughTheSaveOfAPlainRelease` and `writesTheUnsavedChangesThatAPlainReleaseCannotTake`.

**Cost.** The drain of such a deploy waits up to 15 s for a member that accepts the state. A member of 0.4.0 that runs a forwarded first save keeps nothing.

**Wrong guess.** A flag in that save's input first told it from a durable actor's. Recordings of earlier releases then replayed as inconclusive. The missing wake-up already tells them apart.
