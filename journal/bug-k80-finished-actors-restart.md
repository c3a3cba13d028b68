# K80: finished actors started again after the rollback of a deploy that had removed `withRestartAfterHostLoss()`

Found by an independent, model-run test.

**How it showed.** Six of six actors that had deleted their states and stopped ran `onStart` on a blank state.

**Cause.** Their wake-up rows still named a host. Only a restarted kind replaced that row when it stopped.

**Fix.** Every `stop()` of a name that has a row writes the wake-up. A passivation does not, because that actor has not finished.

**Test.** `RemovedRestartTest`.

**Cost.** One more write for a `stop()` that follows no unsaved change, so such a stop waits for the store.
