# K103, K104: superseded copies reported losses that had not happened

**Found by** an independent, model-run test of the fixes of [K15](bug-k15-final-states-after-restore.md) and [K72](bug-k72-accepted-row-replaces-copy.md).

**How it showed.** K103: after any `store accept`, a crash made a node read its old `final_states` again, and stopped actors of other hosts became `STATE_LOST`.
K104: actors that a restored backup lacked were listed as lost, and those with a restart started blank.

**Cause.** `OriginCheck` opened every complete row that differed from a superseded copy, unless a later activation had claimed it.

**Fix.** A row without a state stays absent, as that of a durable actor does. A holder's copy proves nothing against a row with the same claim, because its host may have run on.

**Tests.** `FinalStateAcceptanceTest.reportsNoLossForTheOldCopiesOfAHolder` and `createsNoActorThatARestoredDatabaseLacks`.

**Later.** The file is now [deleted after its use](bug-held-copies-fill-disk.md). That alone would not help a node that first starts after the acceptance.
