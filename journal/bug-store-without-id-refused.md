# A node whose `FencedStore` has no id could not restart

**Found by** an independent model-run test of the upgrade from 0.2.0. Three of five nodes had only a `FencedStore` without the optional id, and the others
a checkpoint store. The upgrade stopped, and each of the three exited with status 3 at every start.

**Cause.** [The check of the store's id](bug-wrong-store-after-recovery.md) took an id of 0 for an empty database, although it is also the default.

**Fix.** A node none of whose stores implements `getStoreId` skips that check.

**Test.** `StoreIdCheckTest`.

**Cost.** As with 0.2.0, a release that replaces the cluster's store by one without ids is not refused.
