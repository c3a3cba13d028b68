package io.kinetra.core.control;

import io.kinetra.core.model.StoreIds;

/**
 * The id of the cluster's store, across the recoveries that reset a view's. Without it, a new node
 * with another store would set the id while the cluster's own database is down.
 */
public final class StoreIdMemory {
  private long storeId;

  StoreIdMemory(long storedId) {
    storeId = storedId;
  }

  /** Keeps {@code viewStoreId} if it is the first id of a store. */
  public void rememberId(long viewStoreId) {
    storeId = storeId == 0 && viewStoreId > StoreIds.UNIDENTIFIED ? viewStoreId : storeId;
  }

  public boolean isOtherStore(long proposedId) {
    return storeId != 0 && proposedId > StoreIds.UNIDENTIFIED && proposedId != storeId;
  }
}
