# After an acceptance, actors that the database had as running did not restart

**Found by** an independent, model-run review. It came with the fix of [K52](bug-k52-polls-rewrite-wake-ups.md), and was never released.

**Symptom.** 60 actors with `withRestartAfterHostLoss` stopped, and the operator accepted a standby that lacked those stops. After 10 s, none ran on one node, and 39 on three.
The others' rows were not due before their check, after 5 minutes.

**Cause.** Only a process's first poll made its own rows due. The gap in the polls before an acceptance had done that too, until K52 removed the rule about gaps.

**Fix.** `PollHandler` declares the host new in its first successful poll after an acceptance.

**Test.** `StoreAcceptanceTest.restartsTheActorsWhoseStopsTheAcceptedDatabaseLacks`.

**Wrong guess.** The first test passed without the fix. It fails once the actors have run for 30 s before the standby lags.

**Cost.** Each host rewrites its rows once for each acceptance, 1,024 at a time.
