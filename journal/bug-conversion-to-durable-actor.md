# A deploy from `Checkpoints` to `DurableActor` overwrote checkpoints

**Found by** an independent model-run test of the operator's tools. A rolling deploy with status 0 turned 30 of 30 confirmed balances from 500 into 1.

**Cause.** One release declared only the type of its moved state, and the other only that of its durable state, so the admission compared
nothing. A durable actor then took any moved bytes for its own unsaved state, and wrote them before its restore.

**Fix.** A durable kind declares a moved type of its own, which conflicts with every plain one, so such a node is refused in both directions.
A hand-written codec declares no type. For that case a durable actor fails its start unless the moved bytes have the footer of a stored state,
and its successor restores the checkpoint.

**Tests.** `CheckpointReleasesTest.refusesANodeOnWhichAMovableKindIsDurable` and `neverWritesAPlainActorsMovedStateAsADurableOne`.

**Cost.** This conversion needs a full stop, even if the moved state had the checkpoint's type. Each move of a durable actor carries that schema.
