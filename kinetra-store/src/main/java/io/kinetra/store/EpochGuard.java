package io.kinetra.store;

import io.kinetra.api.FinalStatePolicy;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.actor.StoreEpochLink.Acceptance;
import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.model.DecidedEpochs;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.store.EpochRules.Verdict;
import io.kinetra.store.EpochTable.Reading;
import io.kinetra.store.EpochTable.Witnesses;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs one node's operations on its store only in the epoch of its view, and carries out the
 * verdicts of {@link EpochRules}.
 *
 * <p>The guard belongs to the thread during an operation. A {@link JdbcCheckpointStore} finds it
 * there, also behind a proxy or a wrapper, and replaces the {@link CheckpointEpochTable} with a
 * table that knows its server.
 */
final class EpochGuard implements StoreEpochLink.Guard {
  private static final ThreadLocal<@Nullable EpochGuard> CURRENT = new ThreadLocal<>();

  /** A view takes a few round trips, or an eviction if the leader has just failed. */
  private static final long AGREEMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A node checks the epoch once a second, and tells its actors of a takeover within another. */
  private static final long FENCE_MILLIS = 3_000;

  /** Enough to adopt an epoch, raise it, adopt that, and lose some races. */
  private static final int MAX_STEP_COUNT = 8;

  /** For each core, so that a refusal does not exhaust the heap. */
  private static final long MAX_RUNNING_SAVE_BYTES =
      Runtime.getRuntime().maxMemory() / 8 / Runtime.getRuntime().availableProcessors();

  /** On whose behalf the epochs are compared. */
  private enum Purpose {
    /** Returns at once if only an inspection can take the next step. */
    OPERATION,
    CHECK,
    TAKEOVER,
    ACCEPTANCE
  }

  /** What the view said when the table was activated. */
  private record Activation(StoreEpoch viewEpoch, boolean hasViewEpochs) {
    boolean isValidIn(StoreMembership membership) {
      return viewEpoch.equals(membership.epoch()) && hasViewEpochs == membership.hasViewEpochs();
    }
  }

  final StoreEpochLink link = new StoreEpochLink(this);
  private final CheckpointStore store;
  private final CheckpointEpochTable defaultTable;
  private final RetainedSaves retainedSaves = new RetainedSaves(Long.MAX_VALUE);

  /** Second copies of running actors' states, which are written only before an acceptance. */
  private final RetainedSaves runningSaves = new RetainedSaves(MAX_RUNNING_SAVE_BYTES);

  private volatile EpochTable table;
  private volatile @Nullable Activation activation;
  private volatile StoreEpochLink.@Nullable Refusal refusal;
  private volatile boolean wasVerified;
  private volatile boolean isTakenOver;

  /** The view in which the latest comparison has needed an inspection, or null. */
  private volatile @Nullable StoreMembership uninspectedMembership;

  private volatile Acceptance acceptance = Acceptance.NONE;

  /** Stands in for the view's epoch while that has none, as before wire version 6. */
  private StoreEpoch localEpoch = StoreEpoch.NONE;

  EpochGuard(CheckpointStore store) {
    this.store = store;
    defaultTable = new CheckpointEpochTable(store);
    table = store instanceof JdbcCheckpointStore jdbc ? jdbc.createEpochTable() : defaultTable;
  }

  /**
   * Returns the table for the statements of {@code database} on this thread, or null outside a
   * node's operation. If that node has yet to verify the database, this throws, and the node does.
   */
  static @Nullable JdbcEpochTable findTable(Database database) throws SQLException {
    EpochGuard guard = CURRENT.get();
    if (guard == null) {
      return null;
    }
    if (guard.table instanceof JdbcEpochTable jdbc) {
      return jdbc.isTableOf(database) ? jdbc : null;
    }
    if (guard.wasVerified) {
      return null; // The application keeps the epoch in another database.
    }
    guard.table = new JdbcEpochTable(database);
    throw new SQLException("the checkpoint store has not been verified yet");
  }

  /** Runs {@code operation}, which must be idempotent, again if the epoch ends during it. */
  <T> T runOperation(Callable<T> operation) throws Exception {
    for (int attempt = 1; ; attempt++) {
      awaitActivation();
      try {
        return callInScope(() -> callAfterRetainedSaves(operation));
      } catch (Exception failure) {
        if (!EpochEndedException.isCauseOf(failure) || attempt == MAX_STEP_COUNT) {
          throw failure;
        }
      }
    }
  }

  /** Once the store has answered, it has the retained saves, unless an acceptance has preceded. */
  private <T> T callAfterRetainedSaves(Callable<T> operation) throws Exception {
    List<RetainedSaves.Entry> entries = retainedSaves.listEntries();
    RetainedSaves.writeEntries(store, entries, acceptance.acceptedNumber());
    T result = operation.call();
    retainedSaves.removeEntries(entries);
    return result;
  }

  /** After a takeover, the store's other user may have later states under lower tokens. */
  void retainSaves(List<StoreEffects.MovedWrite> saves) {
    if (!isTakenOver) {
      long epochNumber = link.getMembership().epoch().number();
      retainedSaves.addSaves(saves, Math.max(epochNumber, acceptance.acceptedNumber()));
    }
  }

  void retainRunningSaves(List<StoreEffects.MovedWrite> saves) {
    if (refusal != null && !isTakenOver) {
      runningSaves.addSaves(saves, /* epochNumber= */ 0);
    }
  }

  @Override
  public void writeRetainedSaves() throws Exception {
    writeToRefusedStore(retainedSaves.listEntries());
    List<RetainedSaves.Entry> entries = runningSaves.listEntries();
    writeToRefusedStore(entries);
    runningSaves.removeEntries(entries);
  }

  @Override
  public List<String> listRetainedActors() {
    return retainedSaves.listEntries().stream()
        .map(entry -> String.join("/", entry.getKey()))
        .toList();
  }

  private void writeToRefusedStore(List<RetainedSaves.Entry> entries) throws Exception {
    if (entries.isEmpty() || detectTakeover() || refusal == null) {
      return;
    }
    Reading reading = callInScope(() -> table.readEpoch(link.getMembership()));
    EpochGuard bypass = new EpochGuard(store);
    bypass.table = table.bypassEpoch(reading);
    bypass.wasVerified = true;
    var unused =
        bypass.callInScope(
            () -> {
              RetainedSaves.writeEntries(store, entries, Long.MAX_VALUE);
              return true;
            });
  }

  @Override
  public StoreEpoch verifyEpoch(boolean mayTakeOver) throws Exception {
    return advanceEpoch(mayTakeOver ? Purpose.TAKEOVER : Purpose.CHECK);
  }

  @Override
  public void acceptStore(@Nullable FinalStatePolicy policy) throws Exception {
    if (tryFenceOtherUser()) {
      Thread.sleep(FENCE_MILLIS);
    }
    var unused = advanceEpoch(Purpose.ACCEPTANCE, policy);
  }

  /**
   * Begins an epoch that no cluster may use, if another cluster or recovery has the store. Its
   * actors answer reads from memory, and so must notice that before this one changes their states.
   */
  private synchronized boolean tryFenceOtherUser() throws Exception {
    if (!detectTakeover()) {
      return false;
    }
    StoreMembership membership = link.getMembership();
    Reading reading = callInScope(() -> table.readEpoch(membership));
    EpochRules rules =
        new EpochRules(membership, getKnownEpoch(membership), reading, /* mayTakeOver= */ false);
    if (reading.row() == null
        || reading.lacksStandby()
        || !(rules.decide(/* isVacant= */ false) instanceof EpochRules.Refuse refuse
            && refuse.refusal().isTakeover())) {
      return false;
    }
    table.replaceRow(reading, rules.createFenceRow(), membership);
    return true;
  }

  private boolean detectTakeover() throws Exception {
    try {
      var unused = advanceEpoch(Purpose.CHECK);
      return false;
    } catch (StoreFailure refused) {
      return isTakenOver;
    }
  }

  private StoreEpoch getKnownEpoch(StoreMembership membership) {
    return membership.epoch().equals(StoreEpoch.NONE) ? localEpoch : membership.epoch();
  }

  @Override
  public void renewRecord() throws Exception {
    table.syncRecord();
    if (table.isRenewalDue()) {
      var unused = runOperation(table::renewRecord);
    }
  }

  @Override
  public void checkBeforeJoin() {
    if (table.equals(defaultTable)) {
      defaultTable.checkTransfer();
    }
  }

  @Override
  public StoreEpochLink.@Nullable Refusal findRefusal() {
    return refusal;
  }

  @Override
  public Acceptance getAcceptance() {
    return acceptance;
  }

  @Override
  public boolean isTakenOver() {
    return isTakenOver;
  }

  @Override
  public boolean isInspectionDue() {
    return link.getMembership().equals(uninspectedMembership);
  }

  @Override
  public boolean wasVerified() {
    return wasVerified;
  }

  private <T> T callInScope(Callable<T> task) throws Exception {
    EpochGuard outer = CURRENT.get();
    CURRENT.set(this);
    try {
      return task.call();
    } finally {
      CURRENT.set(outer);
    }
  }

  private void awaitActivation() throws Exception {
    long startNanos = System.nanoTime();
    while (true) {
      StoreMembership membership = link.getMembership();
      if (isActivatedIn(membership) && callInScope(table::checkActive)) {
        return;
      }
      var unused = advanceEpoch(Purpose.OPERATION);
      if (isActivatedIn(membership)) {
        return;
      }
      long remainingNanos = AGREEMENT_TIMEOUT_NANOS - (System.nanoTime() - startNanos);
      if (!link.awaitChange(membership, remainingNanos)) {
        throw new StoreFailure("has an epoch that the cluster has not recorded yet");
      }
    }
  }

  private boolean isActivatedIn(StoreMembership membership) {
    Activation current = activation;
    return current != null && current.isValidIn(membership);
  }

  private StoreEpoch advanceEpoch(Purpose purpose) throws Exception {
    return advanceEpoch(purpose, /* policy= */ null);
  }

  /** Takes the steps that need no view, and returns the epoch that the view should have. */
  private synchronized StoreEpoch advanceEpoch(Purpose purpose, @Nullable FinalStatePolicy policy)
      throws Exception {
    if (link.getMembership().clusterId() == 0) {
      throw new StoreFailure("is used only once the node has joined a cluster");
    }
    for (int step = 0; step < MAX_STEP_COUNT; step++) {
      StoreMembership membership = link.getMembership();
      EpochTable stepTable = table;
      try {
        StoreEpoch epoch = callInScope(() -> takeStep(membership, purpose, policy));
        if (epoch != null) {
          return epoch;
        }
      } catch (Exception failure) {
        if (stepTable.equals(table) && membership.equals(link.getMembership())) {
          throw failure;
        }
      }
    }
    throw new StoreFailure("changes its epoch or its server with each read");
  }

  /** Returns null if the store must be read again. */
  private @Nullable StoreEpoch takeStep(
      StoreMembership membership, Purpose purpose, @Nullable FinalStatePolicy policy)
      throws Exception {
    Reading reading = table.readEpoch(membership);
    String recordFileName = link.findRecordFileName();
    if (recordFileName != null) {
      List<Path> formerFiles = link.getFormerRecordFileNames().stream().map(Path::of).toList();
      StoreEpoch recorded =
          table.restoreRecord(Path.of(recordFileName), formerFiles, reading, membership);
      localEpoch = localEpoch.equals(StoreEpoch.NONE) ? recorded : localEpoch;
    }
    boolean isLocal = membership.epoch().equals(StoreEpoch.NONE);
    StoreEpoch known = getKnownEpoch(membership);
    boolean mayTakeOver = purpose == Purpose.TAKEOVER || purpose == Purpose.ACCEPTANCE;
    EpochRules rules = new EpochRules(membership, known, reading, mayTakeOver);
    Verdict verdict =
        rules.decide(
            link.isUnattended() || (rules.isNewToStore() && !table.mayBeInUse(reading.row())));
    boolean needsInspection =
        !mayTakeOver
            && (verdict instanceof EpochRules.Wait
                || (verdict instanceof EpochRules.Adopt && link.isUnattended()));
    uninspectedMembership = needsInspection ? membership : null;
    if (!checkVerdict(rules, verdict, purpose, policy)) {
      return null;
    }
    if (verdict instanceof EpochRules.Wait) {
      activation = null;
      if (purpose == Purpose.OPERATION) {
        return known;
      }
      throw new StoreFailure("has not been taken over since the cluster's recovery");
    }
    if (verdict instanceof EpochRules.Raise raise) {
      table.replaceRow(reading, raise.next(), membership);
      return null;
    }
    EpochRow row = Objects.requireNonNull(reading.row());
    StoreEpoch epoch = row.toViewEpoch(store.getStoreId(), known.foundingId());
    acceptance =
        new Acceptance(
            row.id(), row.acceptedNumber(), acceptance.takeoverCount(), row.decidedEpochs());
    if (verdict instanceof EpochRules.Serve) {
      table.activate(reading, membership);
      activation = new Activation(membership.epoch(), membership.hasViewEpochs());
    } else if (isLocal) {
      localEpoch = epoch;
      return null;
    } else {
      activation = null;
    }
    return confirmEpoch(membership, epoch);
  }

  /** Throws if the store must not be used. Returns false after marking or accepting it. */
  private boolean checkVerdict(
      EpochRules rules, Verdict verdict, Purpose purpose, @Nullable FinalStatePolicy policy)
      throws Exception {
    Reading reading = rules.reading();
    EpochRefusal reason = verdict instanceof EpochRules.Refuse refuse ? refuse.refusal() : null;
    if (reason == EpochRefusal.REPLACED || (reason != null && purpose != Purpose.ACCEPTANCE)) {
      StoreFailure failure = refuseStore(reason, "", rules);
      // Without a view's epoch, only the mark tells the nodes that have made no saves.
      if (!rules.membership().hasViewEpochs() && reading.loss() == EpochTable.Loss.NONE) {
        var unused = table.markLostSaves(reading);
      }
      throw failure;
    }
    if (reading.lacksStandby()) {
      activation = null;
      throw table.reportMissingStandby();
    }
    if (reason == null) {
      if (table.markLostSaves(reading)) {
        return false;
      }
      Witnesses required = rules.getRequiredWitnesses();
      String missing =
          required == Witnesses.NONE ? null : table.findMissingWitnesses(reading, required);
      if (missing == null) {
        return true;
      }
      if (purpose != Purpose.ACCEPTANCE) {
        throw refuseStore(
            EpochRefusal.UNCONFIRMED, "wait for " + missing + " to check it, ", rules);
      }
    }
    table.replaceRow(reading, rules.createAcceptedRow(policy), rules.membership());
    return false;
  }

  private StoreEpoch confirmEpoch(StoreMembership membership, StoreEpoch epoch) {
    refusal = null;
    runningSaves.removeEntries(runningSaves.listEntries());
    isTakenOver = false;
    wasVerified = true;
    table.setRefused(false);
    if (!membership.hasViewEpochs()) {
      return StoreEpoch.NONE;
    }
    if (membership.epoch().canBeReplacedBy(epoch)) {
      link.proposeEpoch(membership, epoch);
    }
    return epoch;
  }

  private StoreFailure refuseStore(EpochRefusal reason, String firstAdvice, EpochRules rules) {
    Reading reading = rules.reading();
    EpochRow row = reading.row();
    StoreServer server = reading.server();
    activation = null;
    refusal =
        new StoreEpochLink.Refusal(
            reason.getMessage()
                + " (its epoch="
                + (row == null ? 0 : row.number())
                + ", the cluster's epoch="
                + rules.known().number()
                + "); "
                + firstAdvice
                + reason.getAdvice(),
            server.dataId() + "/" + server.instance());
    table.setRefused(true);
    if (reason.isTakeover() && !isTakenOver) {
      isTakenOver = true;
      retainedSaves.removeEntries(retainedSaves.listEntries());
      runningSaves.removeEntries(runningSaves.listEntries());
      acceptance = new Acceptance(0, 0, acceptance.takeoverCount() + 1, DecidedEpochs.NONE);
    }
    return new StoreFailure(reason.getPredicate());
  }
}
