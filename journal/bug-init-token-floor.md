# `cluster init --token-floor` was ignored by a serving cluster (F5)

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The command printed "already exists", with status 0, and 20 of 20 later activations had tokens below the floor.

**Cause.** The command returned before it read the floor, and the control loop used it only for a founding.

**Fix.** The control loop raises the floor on every `Initialize`, as it does on `Recover`, so `KinetraNode.initialize` and the gateway do too.
The command waits for a view above the floor.

**Test.** `RecoveryTest.raisesTheTokenFloorOfAWorkingClusterOnInit`.

**Cost.** None.
