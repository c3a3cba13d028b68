package io.kinetra.node;

import static java.util.stream.Collectors.joining;

import io.kinetra.api.FinalStatePolicy;
import io.kinetra.core.actor.FencedStores;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.actor.StoreEpochLink.Refusal;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.node.log.LogText;
import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.support.DaemonThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports that a node refuses its store's epoch, and lets an operator accept the store. */
final class StoreEpochMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(KinetraNode.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final String RECORD_FILE_NAME = "store_writes";
  private static final int START_TIMEOUT_SECONDS = 2;
  private static final int MAX_LISTED_COUNT = 20;

  private final FencedStores stores;
  private final StoreIdCheck storeIds;
  private final @Nullable StoreEpochLink link;
  private long nextLogNanos = System.nanoTime();
  private boolean isRefusalLogged;
  private volatile boolean hasFinalStates;

  StoreEpochMonitor(
      FencedStores stores, StoreIdCheck storeIds, @Nullable DataDirectory dataDirectory) {
    this.stores = stores;
    this.storeIds = storeIds;
    link = stores.findEpochLink();
    if (link != null && dataDirectory != null) {
      link.setRecordFileName(
          dataDirectory.getStoreIdFile().resolveSibling(RECORD_FILE_NAME).toString());
    }
  }

  /** Makes this core the witness for the former cores that had {@code directories}. */
  void adoptRecords(List<Path> directories) {
    if (link != null) {
      link.setFormerRecordFileNames(
          directories.stream().map(path -> path.resolve(RECORD_FILE_NAME).toString()).toList());
    }
  }

  void setProposer(Consumer<ControlCommand> proposer) {
    if (link != null) {
      link.setProposer(proposer);
    }
  }

  /** Records that a core of this node has read states from its data directory. */
  void markFinalStates() {
    hasFinalStates = true;
  }

  /** From the first use of the store on, the states count as those of running actors. */
  private boolean needsFinalStatePolicy() {
    return hasFinalStates && link != null && !link.guard.wasVerified();
  }

  /** Throws if the store cannot work. A node starts while its store is down or hangs. */
  void checkBeforeJoin() {
    if (link == null) {
      return;
    }
    try {
      CompletableFuture.runAsync(
              link.guard::checkBeforeJoin,
              task -> DaemonThreads.createFactory("store-check").newThread(task).start())
          .completeOnTimeout(null, START_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof IllegalArgumentException refusal ? refusal : failure;
    }
  }

  /** Returns {@code problems} and why the epoch keeps the node from being ready, if it does. */
  List<String> addProblem(List<String> problems) {
    String refusal = findRefusal();
    if (refusal != null) {
      return Stream.concat(Stream.of(refusal), problems.stream()).toList();
    }
    return problems.isEmpty() && link != null && !link.guard.wasVerified()
        ? List.of("the checkpoint store has not answered yet")
        : problems;
  }

  private @Nullable String findRefusal() {
    Refusal refusal = link == null ? null : link.guard.findRefusal();
    return refusal == null ? null : refusal.message();
  }

  /** Notices a refusal and its end, also if no actor uses the store. It may block. */
  void recheckRefusal() {
    String message = findRefusal();
    if (message == null) {
      if (isRefusalLogged) {
        LOGGER.info("The checkpoint store is in use again");
      }
      isRefusalLogged = false;
      renewRecord();
      return;
    }
    if (System.nanoTime() - nextLogNanos >= 0) {
      nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
      isRefusalLogged = true;
      LOGGER.error("No state can be restored or saved, because {}", message);
    }
    var unused = checkStore();
  }

  private void renewRecord() {
    try {
      if (link != null && link.guard.wasVerified()) {
        link.guard.renewRecord();
      }
    } catch (Exception alreadyReported) {
      // The store logs its failures, and the next check logs a refusal.
    }
  }

  /** Reads the store now, and returns the response to {@link AdminCommands#CHECK_STORE}. */
  Map<String, String> checkStore() {
    Map<String, String> response = new TreeMap<>(readStoreState());
    response.put(AdminCommands.HAS_FINAL_STATES, Boolean.toString(needsFinalStatePolicy()));
    response.put(AdminCommands.IS_TAKEN_OVER, Boolean.toString(stores.isTakenOver()));
    return response;
  }

  private Map<String, String> readStoreState() {
    if (link == null) {
      return Map.of("state", "absent");
    }
    Refusal earlier = link.guard.findRefusal();
    try {
      storeIds.checkStore(stores, /* isInspection= */ true);
      var unused = link.guard.verifyEpoch(/* mayTakeOver= */ false);
      return Map.of("state", "in_use");
    } catch (Exception failure) {
      Refusal refusal = link.guard.findRefusal();
      @SuppressWarnings("ReferenceEquality") // Each comparison that refuses creates an instance.
      boolean isCurrent = refusal != earlier;
      return refusal != null && isCurrent
          ? Map.of("state", "refused", "message", refusal.message(), "server", refusal.server())
          : Map.of("state", "failing", "message", String.valueOf(failure.getMessage()));
    }
  }

  /** See {@link AdminCommands#WRITE_RETAINED_SAVES}. */
  void writeRetainedSaves() throws IOException {
    try {
      if (link != null) {
        link.guard.writeRetainedSaves();
      }
    } catch (Exception failure) {
      throw new IOException("cannot write the retained saves: " + failure.getMessage(), failure);
    }
  }

  /** Returns the failure of a node that stops with the retained saves of {@code cores}, or null. */
  static @Nullable IncompleteDrainException findDroppedSaves(List<CoreRuntime> cores) {
    List<String> actors =
        cores.stream()
            .map(core -> core.storeEpochs.link)
            .filter(Objects::nonNull)
            .flatMap(link -> link.guard.listRetainedActors().stream())
            .toList();
    if (actors.isEmpty()) {
      return null;
    }
    return new IncompleteDrainException(
        "the stop drops the last saves of "
            + actors.size()
            + (actors.size() == 1 ? " actor" : " actors")
            + " that ended while the store was down or refused; an older database lacks them: "
            + actors.stream().limit(MAX_LISTED_COUNT).map(LogText::quote).collect(joining(", "))
            + (actors.size() > MAX_LISTED_COUNT ? ", and more" : ""));
  }

  void acceptStore(@Nullable FinalStatePolicy policy) throws IOException {
    if (link == null) {
      throw new IOException("the node has no checkpoint store");
    }
    if (policy == null
        && needsFinalStatePolicy()
        && "refused".equals(readStoreState().get("state"))) {
      throw new IOException(
          "the node has replicated states from its last stop, so the acceptance needs"
              + " --final-states or a FinalStatePolicy: keep after a failover or a move of the"
              + " database, or discard after the restore of a backup");
    }
    String message = findRefusal();
    try {
      storeIds.checkStore(stores, /* isInspection= */ true);
      link.guard.writeRetainedSaves();
      link.guard.acceptStore(policy);
    } catch (Exception failure) {
      throw new IOException("cannot accept the store: " + failure.getMessage(), failure);
    }
    if (message != null) {
      LOGGER.warn("An operator has accepted the store, although {}", message.split(";", 2)[0]);
    }
  }
}
