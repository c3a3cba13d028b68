# K3: a second recovery in a database outage discarded all states

**Found by** an independent, model-run test.

**How it showed.** The older of two hosts crashed twice while the database was down. All 24 actors were `STATE_LOST`, and blank after `cluster lost --accept`.

**Cause.** After the first recovery, each surviving copy passed to an activation that waited for its row. The second recovery ended those, and `Replica.abandon` kept a state only in two of five phases.
`findFinalState` had another list of phases.

**Fix.** Both are now `Replica.findRemnant`, which returns the newest state in any phase: the copy that the activation started from, a doubtful one that the row lacks, or its own.
A `Remnant` carries its proof, which no later recovery or eviction weakens. `Replica.close` throws if it would drop one.

**Test.** `RetainedStateTest.keepsTheSurvivingStatesThroughASecondRecovery`.

**Cost.** None.
