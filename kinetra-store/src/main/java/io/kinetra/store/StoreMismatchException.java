package io.kinetra.store;

import io.kinetra.core.model.StoreIds;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** The database is empty, or holds another store than the cluster's. */
final class StoreMismatchException extends SQLException {
  private static final long serialVersionUID = 1;

  /** The database's id, or 0 if it has none. */
  final long actualId;

  StoreMismatchException(long actualId, long expectedId, @Nullable Exception cause) {
    super(StoreIds.describeMismatch(actualId, expectedId), cause);
    this.actualId = actualId;
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // Only the log may name a missing file.
  public String toString() {
    return getCause() == null ? "the ids differ" : getCause().toString();
  }
}
