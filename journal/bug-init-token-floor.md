# `cluster init --token-floor` was ignored by a serving cluster (F5)

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The command printed "already exists", with status 0, and 20 of 20 later activations had tokens below the floor.

**Cause.** The command returned before it read the floor, and the control loop used it only for a founding.

**Fix.** The control loop raises the floor on every `Initialize`, as it does on `Recover`, so `KinetraNode.initialize` and the gateway do too.
The command waits for a view above the floor.

**Test.** `RecoveryTest.raisesTheTokenFloorOfAWorkingClusterOnInit`.

**Cost.** None.

**Left open,** each with an expected failure and no attempted fix. Founders get their generation before a member has read the store, so it can be
lower than in the previous cluster; the cluster id differs, and tokens still rise. Under `available`, two sides can give an address whose disk was
emptied the same generation, most easily after the same floor has raised both.
