# An application's own fenced store was ignored

**Found by** an independent model-run test of the embedding API. With a checkpoint store beside it, a new cluster's tokens were below those that the
application's database had seen. In the opposite order, that database's id became the cluster's, and every durable call was refused.

**Cause.** `setFencedStore` replaced the earlier store, and a checkpoint store calls it too.

**Fix.** `FencedStores` keeps them all and reports the highest token of any. The cluster's id is the checkpoint store's.

**Tests.** `StoreFloorTest.grantsNoTokenBelowThatOfAnApplicationsOwnFencedStore` and `OwnStoreTest`.

**Cost.** A founding waits for every store. The ids of the others are not compared.
