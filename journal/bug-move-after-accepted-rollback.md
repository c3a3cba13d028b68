# A move after an accepted rollback of the database lost changes

**Found by** an independent model-run test of the operator's tools. After a `pg_restore` under running nodes and its acceptance, a drain with status 0
lost the later `setState` changes of every actor that it moved.

**Cause.** The restore took back the claims of the activations that had started since the backup. The target of the move found an older token than its
source's, and took that for another activation's claim.

**Fix.** If no source holds the claim, `FirstSaves` claims the name with the first source's token, and transfers again. Tokens only rise, so that
succeeds only after a rollback, where the source's own save would be accepted too. The check of a claim uses the same steps.

Accepting any token below the last source's would be wrong: that source may never have reached the store, and a rival may lie between them.

**Test.** `DurableStopTest.movesAStateWhoseClaimARestoreOfTheDatabaseTookBack`.

**Cost.** One more operation before a transfer is rejected.
