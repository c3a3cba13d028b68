# `persist` in `onStop` was lost (F15)

**Found by** an independent model-run test of the actor runtime: 30 of 30 drained sessions lost the play time that `onStop` had added.

**Cause.** A move encodes the state before `onStop`. The new test showed the same loss after `stop()`: the write of `onStop` raced with
the restore of a successor that waiting messages had started, and 11 of 20 credits were fenced.

**Fix.** If `onStop(MIGRATED)` changes the state, `StoreClaim.finalState` moves in place of the saved one. A recording keeps the saved
one, which is what a replay compares. After `stop()`, `onStop` runs before the runtime's stop, which then waits for its write.

**Tests.** `DurableStopTest.keepsWhatOnStopPersistsInAMove` and `keepsWhatOnStopPersistsWhileMessagesWaitForTheSuccessor`.

**Cost.** A stop whose `onStop` changes the state takes one more write. In a move or a shutdown, messages that follow a `persist` in
`onStop` still become dead letters, because they must not leave before it is durable.
