package io.kinetra.node;

import io.kinetra.api.FencedStore;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.FencedStores;
import io.kinetra.core.model.StoreIds;
import io.kinetra.core.model.View;
import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.support.ResourceUnavailableException;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node use its store only if that is the cluster's. The expected id is the data directory's,
 * or else the first that a view has. A view alone does not suffice, because a recovery resets it.
 */
final class StoreIdCheck implements ApplicationCatalog.StoreGuard {
  /** A member proposes the id within a second of the store's first answer. */
  private static final int AGREEMENT_TIMEOUT_SECONDS = 2;

  private final @Nullable FencedStore store;
  private final @Nullable DataDirectory dataDirectory;
  private final Consumer<Throwable> mismatchHandler;
  private final CountDownLatch agreement = new CountDownLatch(1);
  private volatile long expectedId;

  private volatile boolean hasMismatch;

  /** Whether the store has shown the cluster's id. Another id is then no fault of this node. */
  private volatile boolean wasVerified;

  /** Set while a store that was verified shows another id. */
  private volatile @Nullable String replacementProblem;

  /**
   * Whether the store has no ids or has served without one. It stays in use beside members whose
   * stores have one.
   */
  private volatile boolean mayLackId;

  StoreIdCheck(
      @Nullable FencedStore store,
      @Nullable DataDirectory dataDirectory,
      Consumer<Throwable> mismatchHandler)
      throws IOException {
    this.store = store;
    this.dataDirectory = dataDirectory;
    this.mismatchHandler = mismatchHandler;
    mayLackId = store instanceof FencedStores stores && !stores.hasIdSupport();
    expectedId = dataDirectory == null ? 0 : dataDirectory.readStoreId();
  }

  /** Returns the id of the cluster's store, or 0 until this node knows it. */
  long getClusterStoreId() {
    return expectedId;
  }

  /** Throws if the store answers with another id than the data directory's. */
  void checkBeforeJoin() throws IOException {
    if (store == null || mayLackId) {
      return;
    }
    long ownId;
    try {
      ownId = store.getStoreId();
    } catch (Exception unavailable) {
      return; // A node starts while its store is down, and each operation repeats the check.
    }
    if (expectedId != 0 && ownId != expectedId) {
      throw createMismatch("this node's checkpoint store", ownId);
    }
    wasVerified = expectedId != 0;
  }

  /** Runs on the control loop. */
  void handleView(View view) {
    long viewId = view.getStoreId();
    if (viewId <= StoreIds.UNIDENTIFIED || viewId == expectedId) {
      return;
    }
    if (expectedId != 0) {
      reportMismatch("the checkpoint store of the other members", viewId);
      return;
    }
    if (dataDirectory != null) {
      dataDirectory.writeStoreId(viewId);
    }
    expectedId = viewId;
    agreement.countDown();
  }

  @Override
  public void checkStore(FencedStore usedStore, boolean isInspection) throws Exception {
    requireNoMismatch();
    long ownId = usedStore.getStoreId();
    if (ownId == 0 && (expectedId == 0 || mayLackId)) {
      mayLackId = true;
      return;
    }
    if (expectedId == 0
        && !isInspection
        && !agreement.await(AGREEMENT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new IllegalStateException("the cluster has not agreed on its checkpoint store yet");
    }
    long clusterStoreId = expectedId;
    if (clusterStoreId != 0 && ownId == clusterStoreId) {
      wasVerified = true;
      replacementProblem = null;
    } else if (wasVerified) {
      String problem = "the checkpoint store " + StoreIds.describeMismatch(ownId, clusterStoreId);
      replacementProblem = problem;
      throw new IllegalStateException(problem);
    } else if (clusterStoreId != 0) {
      reportMismatch("this node's checkpoint store", ownId);
    }
    requireNoMismatch();
  }

  @Nullable String findProblem() {
    return replacementProblem;
  }

  /** Notices the return of the cluster's store, also if no actor uses it. It may block. */
  void recheckReplacedStore() {
    if (store != null && replacementProblem != null) {
      try {
        checkStore(store, true);
      } catch (Exception stillReplaced) {
        // The problem stays.
      }
    }
  }

  /** The message reaches callers and their clients, so it names no file. */
  private void requireNoMismatch() {
    if (hasMismatch) {
      throw new IllegalStateException("the checkpoint store of this node is not the cluster's");
    }
  }

  private void reportMismatch(String subject, long actualId) {
    hasMismatch = true;
    mismatchHandler.accept(createMismatch(subject, actualId));
  }

  /** A supervisor repeats the start after this exception, as it should until a volume is back. */
  private IOException createMismatch(String subject, long actualId) {
    return new ResourceUnavailableException(
        subject
            + " "
            + StoreIds.describeMismatch(actualId, expectedId)
            + "; give every node the cluster's store, such as with KINETRA_STORE_URL"
            + (dataDirectory == null
                ? ""
                : ". To abandon that store's states, stop all nodes and delete "
                    + dataDirectory.getStoreIdFile()
                    + " and that file of every other node"),
        null);
  }
}
