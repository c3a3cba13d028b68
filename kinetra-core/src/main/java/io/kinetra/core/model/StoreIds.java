package io.kinetra.core.model;

/**
 * The values of {@link View#getStoreId} below that of any store. From a founding or recovery on,
 * the value only rises, and a store's id is final.
 */
public final class StoreIds {
  /** After a founding or a forced recovery: no token is issued until the store has answered. */
  public static final long FLOOR_REQUIRED = 1;

  /** After any other recovery: the disks remember the highest token, so that wait is brief. */
  public static final long FLOOR_EXPECTED = 2;

  /** Tokens are issued, and the store is absent, silent or has no id. */
  public static final long UNIDENTIFIED = 3;

  private StoreIds() {}

  public static boolean canReplace(long storeId, long nextStoreId) {
    return storeId <= UNIDENTIFIED && nextStoreId > Math.max(storeId, FLOOR_EXPECTED);
  }

  /** Returns the predicate of a sentence about a store with {@code actualId}, which may be 0. */
  public static String describeMismatch(long actualId, long expectedId) {
    return (actualId == 0 ? "is empty or has no id" : "has id=" + actualId)
        + ", but the cluster's has id="
        + expectedId;
  }
}
