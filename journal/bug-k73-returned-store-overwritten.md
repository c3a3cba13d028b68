# K73: replicated actors overwrote the saves of a cluster that had handed the store back

**Found by** an independent, model-run test.

**How it showed.** Actors that had failed over while a second cluster had the store went back to their copies after `store accept`, or answered from them.

**Cause.** An heir continued from its copy, and wrote its row under a token that is unrelated to the other cluster's.

**Fix.** During a takeover no copy is sufficient, so its activation waits for the row, and copies the record under its old token. An activation that began before, and has not claimed its row, confirms nothing after a takeover until `OriginCheck` has found
its origin's claim there. Otherwise it is fenced, and its state is discarded.

**Test.** `StoreAcceptanceTest.overwritesNoSaveOfAClusterThatHandsTheStoreBack`, with and without an outage before the takeover.

**Cost.** An actor that failed over twice without the store is reported lost after a hand-back, even if the other cluster has not touched it.
