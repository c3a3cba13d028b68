# K1: a confirmed `persist` was reverted after a refused copy

**Found by** an independent, model-run test, and by a model-run design review in the simulator.

**How it showed.** A `persist` waited for its row while a later callback grew the state beyond what the holders accept. The `persist` was confirmed, and the host crashed before the row was complete.
The actor continued from the state before the `persist`, without `STATE_LOST`.

**Cause.** After a refusal, the host must still replace the header *continue* before it completes the row, so it sends a record with a state that fits. It took the last state that the *actor* knew as confirmed.
The holders had already acknowledged the `persist`, which only awaited the row, and was confirmed a moment later. The heir preferred the copy, which had the higher sequence.
That sequence also named two states: the substitute on the holders, and the current one on the host.

**Fix.** `RecordWriter` now numbers and sends all records of an activation. The substitute is the newest record that the holders have acknowledged, which bounds all that can be confirmed until the row is complete.
It gets a sequence of its own, between two that name the current state. `checkSubstitute` asserts the bound at each step. `PendingChanges` no longer keeps states.

**Rejected.** A record that keeps the older state's sequence would not replace the refused one. A header without any state would turn one crash into a loss.

**Tests.** `UnsavedPersistTest.keepsAConfirmedPersistIfTheHoldersRefuseALaterState`, and the mutant `SUBSTITUTE_OUTPUT_STATE` of `models/ledger.pml`.

**Cost.** None. A refused actor sends one substitute for each header, where it sent one for each change.
