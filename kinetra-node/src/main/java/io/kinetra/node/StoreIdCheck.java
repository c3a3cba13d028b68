package io.kinetra.node;

import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.StoreIds;
import io.kinetra.core.model.View;
import java.util.function.Consumer;

/**
 * Compares this node's store with the cluster's. Admission compares them too, but only if this
 * node's had answered by then. Both loops call it.
 */
final class StoreIdCheck {
  private final Consumer<Throwable> mismatchHandler;
  private volatile long ownStoreId;
  private volatile long clusterStoreId;

  StoreIdCheck(Consumer<Throwable> mismatchHandler) {
    this.mismatchHandler = mismatchHandler;
  }

  /** Returns the id of the store that the members use, or 0 until they know it. */
  long getClusterStoreId() {
    return clusterStoreId;
  }

  void handleView(View view) {
    clusterStoreId = view.getStoreId() > StoreIds.UNIDENTIFIED ? view.getStoreId() : 0;
    compareIds();
  }

  void handleCommand(ControlCommand command) {
    if (command instanceof ControlCommand.SetStoreId request
        && request.storeId() > StoreIds.UNIDENTIFIED) {
      ownStoreId = request.storeId();
      compareIds();
    }
  }

  private void compareIds() {
    long expectedId = clusterStoreId;
    if (ownStoreId != 0 && expectedId != 0 && ownStoreId != expectedId) {
      mismatchHandler.accept(
          new IllegalStateException(
              "this node's checkpoint store has id="
                  + ownStoreId
                  + ", but the cluster's has id="
                  + expectedId
                  + "; give every node the same store, such as with KINETRA_STORE_URL"));
    }
  }
}
