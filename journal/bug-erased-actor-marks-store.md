# An erased actor was taken for a lost save

**Found by** an independent model-run attempt to break the fixes of the store. Under `available`, one actor was deleted and its row purged. After a restart of PostgreSQL, 30 of 30 others were unavailable.

**Cause.** The background check of the claim added the row again, with a lower sequence number.

**Fix.** A row without a state satisfies a deletion.

**Test.** `StoreRollbackTest.takesNoPurgedRowThatWasClaimedAgainForALoss`.

**Cost.** None. The empty row still returns while the activation runs.
