package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.FencedStores;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Input.ClaimCheck.Cause;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.data.AcceptanceTracker;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.ShardedMap;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.registry.RegistrationScan;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Predecessor;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Makes this node's actors confirm their claims in the store after a merge. Under the available
 * policy, a new member may come from a side whose activations have fenced them. Those may have
 * stopped since, so only the store knows.
 *
 * <p>Such a side may also never return, so rounds of checks run in the background.
 *
 * <p>Under either policy, a takeover of the store counts as a merge. Its checks end only once this
 * node may use the store again, so no actor answers from a state that may have been replaced.
 *
 * <p>When the {@link AcceptanceTracker} finds an acceptance, a round lets the actors save again.
 * Any input is preceded by that, since a timer or a move could otherwise end the actor as saved.
 * While the database is refused, rounds collect the states that are written before an acceptance.
 */
final class ClaimChecks extends DataComponent {
  /** A forgotten address costs one needless check. */
  private static final int MAX_DRAINED_COUNT = 1_024;

  /** Within the 30 s in which the cluster must have recovered from a fault. */
  private static final long ROUND_INTERVAL_NANOS = 20_000_000_000L;

  private static final long STEP_INTERVAL_NANOS = 1_000_000_000;
  private static final int MAX_CLUSTER_CHECKS_PER_STEP = 2_000;
  private static final int MAX_KEYS_PER_STEP = 4 * MAX_CLUSTER_CHECKS_PER_STEP;

  private final Registrar<HostedActor> registrar;
  private final Mailboxes mailboxes;
  private final FencedStores stores;
  private final AcceptanceTracker acceptances;
  private final StoreForwarder forwarder;
  private final boolean isEnabled;

  /**
   * The members that have drained and left. Their return is almost always a restart, as in a
   * deploy, so it only starts a round.
   */
  private final ObjectLinkedOpenHashSet<NodeAddress> drainedAddresses =
      new ObjectLinkedOpenHashSet<>(0);

  /** The scan that lists the names of a round. */
  private final RegistrationScan<HostedActor> scan;

  private final IncrementalTask scanTask;

  /** For each name that the running round has listed or checked, whether it is checked. */
  private final ShardedMap<Boolean> isCheckedByName = new ShardedMap<>();

  /** The names that the running round has yet to check, unless a message has caused that. */
  private final ArrayDeque<ActorKey> uncheckedKeys = new ArrayDeque<>(0);

  /** The actors that have been told of the doubt before an input since the last step. */
  private final ObjectLinkedOpenHashSet<ActorKey> doubtingKeys = new ObjectLinkedOpenHashSet<>(0);

  /** That of the running round. See {@link #isRoundUrgent}. */
  private Cause cause = Cause.PERIOD;

  private int takeoverCount;

  /** Whether the round of an acceptance must follow that of a merge. */
  private boolean isAcceptanceDue;

  /** Whether an acceptance of the running or due round was read, and not only guessed. */
  private boolean isAcceptanceCertain;

  private long nextRoundNanos;
  private @Nullable Cancellable stepTimer;

  ClaimChecks(
      DataContext context,
      Registrar<HostedActor> registrar,
      Mailboxes mailboxes,
      FencedStores stores,
      AcceptanceTracker acceptances,
      StoreForwarder forwarder) {
    super(context);
    this.registrar = registrar;
    this.mailboxes = mailboxes;
    this.stores = stores;
    this.acceptances = acceptances;
    this.forwarder = forwarder;
    acceptances.setListener(this::handleAcceptance);
    scan = registrar.createScan();
    scanTask = new IncrementalTask(time, this::scanNextSegment);
    isEnabled =
        config.get(ControlConfig.POLICY) == OwnershipPolicy.AVAILABLE && stores.hasCheckpoints();
    nextRoundNanos = time.getNowNanos() + ROUND_INTERVAL_NANOS;
    mailboxes.messageListener = isEnabled ? this::checkBeforeMessage : null;
  }

  /** Returns whether the store may lack a save whose actor would not repeat it first. */
  boolean areSavesInDoubt() {
    return acceptances.areSavesInDoubt() || isAcceptanceDue;
  }

  /** Tells {@code actor} before a request to move if the store may lack its saved state. */
  boolean tryReportDoubt(HostedActor actor) {
    boolean isInDoubt = actor.activation.hasStoreClaim() && areSavesInDoubt();
    if (isInDoubt) {
      mailboxes.add(actor, new Input.ClaimCheck(Cause.DOUBT, stores::openSession));
    }
    return isInDoubt;
  }

  /**
   * Tells {@code actor}, which has just started, of an acceptance that followed the start of the
   * activation whose state it continues.
   */
  void reportMissedAcceptance(HostedActor actor, @Nullable Predecessor predecessor) {
    if (ApplicationCatalog.isDurable(actor.hostedKind.kind)
        && (actor.isOriginBeforeAcceptance
            || (predecessor != null && acceptances.precedesAcceptance(predecessor.token())))) {
      mailboxes.add(
          actor,
          new Input.ClaimCheck(
              Cause.ACCEPTANCE, acceptances.getReadAcceptedNumber(), stores::openSession));
    }
  }

  /** Begins the reports as soon as the node notices an outage. The next step may end them. */
  void poll() {
    if (mailboxes.doubtListener == null && areSavesInDoubt()) {
      mailboxes.doubtListener = this::reportDoubtBeforeInput;
    }
    if (mailboxes.doubtListener != null && isRefusalRoundDue()) {
      startRound(Cause.REFUSAL);
    }
  }

  /** Each further round covers the actors that have moved here. */
  private boolean isRefusalRoundDue() {
    return acceptances.isStoreRefused()
        && !isAcceptanceDue
        && (cause == Cause.PERIOD || isRoundComplete())
        && (cause != Cause.REFUSAL || time.getNowNanos() >= nextRoundNanos);
  }

  /** Returns whether each check of the running round precedes its actor's next message. */
  private boolean isRoundUrgent() {
    return cause != Cause.PERIOD && cause != Cause.REFUSAL;
  }

  /** The input's callback may throw, and so end the only copy of a save. */
  private void reportDoubtBeforeInput(HostedActor actor) {
    if (actor.activation.hasStoreClaim() && doubtingKeys.add(actor.getKey())) {
      var unused = tryReportDoubt(actor);
    }
  }

  private boolean tryObserveTakeover() {
    int previousCount = takeoverCount;
    takeoverCount = acceptances.getTakeoverCount();
    return takeoverCount != previousCount;
  }

  private void handleAcceptance(boolean isCertain) {
    boolean isUnfinished = isAcceptanceDue || (cause == Cause.ACCEPTANCE && !isRoundComplete());
    isAcceptanceCertain = isCertain || (isAcceptanceCertain && isUnfinished);
    isAcceptanceDue = cause == Cause.MERGE && !isRoundComplete();
    if (!isAcceptanceDue) {
      startRound(Cause.ACCEPTANCE);
    }
  }

  void handleView(ShardTable previous) {
    if (!stores.hasCheckpoints()) {
      return;
    }
    boolean mayHaveMerged = isEnabled && observeMembers(previous);
    if (mayHaveMerged) {
      startRound(Cause.MERGE);
    }
    if (mayHaveMerged || stepTimer == null || isRoundDue()) {
      runStep();
    }
    if (acceptances.isAwaitingEpoch()) {
      forwarder.probeOwnStore();
    }
  }

  private void startRound(Cause newCause) {
    isAcceptanceDue |= newCause == Cause.MERGE && cause == Cause.ACCEPTANCE && !isRoundComplete();
    cause = newCause;
    if (isRoundUrgent()) {
      mailboxes.messageListener = this::checkBeforeMessage;
      mailboxes.spillBatches();
    }
    mailboxes.isReportingAllInputs = cause == Cause.ACCEPTANCE;
    nextRoundNanos = time.getNowNanos() + ROUND_INTERVAL_NANOS;
    isCheckedByName.clear();
    uncheckedKeys.clear();
    // Until the scan has reached an actor, its mailbox may hold a message without a check.
    mailboxes.turnListener = isRoundUrgent() ? this::checkBeforeMessage : null;
    scan.restart();
    scanTask.start();
  }

  private int scanNextSegment() {
    if (scan.isComplete()) {
      mailboxes.turnListener = null;
    }
    return scan.visitNext(this::addToRound);
  }

  private void addToRound(HostedActor actor) {
    if (actor.activation.hasStoreClaim() && isCheckedByName.get(actor.getKey()) == null) {
      isCheckedByName.put(actor.getKey(), false);
      uncheckedKeys.add(actor.getKey());
      if (actor.mailbox != null) {
        checkBeforeMessage(actor);
      }
    }
  }

  private void checkBeforeMessage(HostedActor actor) {
    if (isRoundUrgent()) {
      Boolean isChecked = isCheckedByName.get(actor.getKey());
      if (isChecked == null ? scanTask.isRunning() : !isChecked) {
        isCheckedByName.put(actor.getKey(), true);
        addCheck(actor);
      }
    }
  }

  private boolean isRoundDue() {
    return isEnabled
        && !acceptances.isStoreRefused()
        && isRoundComplete()
        && time.getNowNanos() >= nextRoundNanos;
  }

  private boolean isRoundComplete() {
    return uncheckedKeys.isEmpty() && !scanTask.isRunning();
  }

  private void runStep() {
    if (stepTimer != null) {
      stepTimer.cancel();
    }
    stepTimer = time.scheduleAfter(STEP_INTERVAL_NANOS, this::runStep);
    if (tryObserveTakeover()) {
      startRound(Cause.MERGE);
    } else if (isAcceptanceDue) {
      handleAcceptance(isAcceptanceCertain);
    }
    if (cause == Cause.REFUSAL && !acceptances.isStoreRefused()) {
      cause = Cause.PERIOD; // The rest of its round has no use.
      uncheckedKeys.clear();
    }
    doubtingKeys.clear();
    doubtingKeys.trim();
    mailboxes.doubtListener = areSavesInDoubt() ? this::reportDoubtBeforeInput : null;
    if (cluster.getState().isMember() && acceptances.areSavesInDoubt()) {
      forwarder.probeOwnStore(); // An idle node would otherwise stay in doubt.
    }
    if ((!cluster.isLeased() && cause != Cause.REFUSAL) || cluster.isDraining()) {
      return;
    }
    if (isRoundDue()) {
      startRound(Cause.PERIOD);
    }
    int memberCount = Math.max(1, cluster.getView().getMemberCount());
    int maxCount = Math.max(1, MAX_CLUSTER_CHECKS_PER_STEP / memberCount);
    for (int count = 0, keyCount = 0;
        count < maxCount && keyCount < MAX_KEYS_PER_STEP && !uncheckedKeys.isEmpty();
        keyCount++) {
      ActorKey key = uncheckedKeys.remove();
      if (!Boolean.TRUE.equals(isCheckedByName.put(key, true))) {
        addCheck(registrar.find(key));
        count++;
      }
    }
    if (isRoundComplete()) {
      isCheckedByName.clear();
      mailboxes.messageListener = isEnabled ? mailboxes.messageListener : null;
    }
  }

  private void addCheck(@Nullable HostedActor actor) {
    if (actor != null && !actor.isEnded() && actor.activation.hasStoreClaim()) {
      boolean isGuess = cause == Cause.ACCEPTANCE && !isAcceptanceCertain;
      Cause actorCause = isGuess ? Cause.POSSIBLE_ACCEPTANCE : cause;
      long number =
          switch (actorCause) {
            case ACCEPTANCE -> acceptances.getReadAcceptedNumber();
            case REFUSAL -> acceptances.getEpochNumber();
            default -> 0;
          };
      Input check = new Input.ClaimCheck(actorCause, number, stores::openSession);
      if (check.isUrgent()) {
        // It also reaches a suspended actor, which a recovery ends only after the acceptance.
        ActorMailbox mailbox = mailboxes.getMailbox(actor);
        mailbox.urgentInput = mailbox.urgentInput == null ? check : mailbox.urgentInput;
        mailboxes.schedule(mailbox);
      } else {
        mailboxes.addFirst(actor, check);
      }
    }
  }

  /** Returns whether a member may come from another side, as all may for a node that rejoins. */
  private boolean observeMembers(ShardTable previous) {
    View previousView = previous.getView();
    ShardTable current = cluster.getShards();
    for (int slot : previousView.listSlots(previousView::isDraining)) {
      if (!current.hasSameMember(slot, previous)
          && drainedAddresses.add(previousView.getAddress(slot))
          && drainedAddresses.size() > MAX_DRAINED_COUNT) {
        drainedAddresses.removeFirst();
      }
    }
    boolean mayHaveMerged = previousView.getMemberCount() == 0;
    for (int slot : cluster.getView().listSlots(slot -> !current.hasSameMember(slot, previous))) {
      nextRoundNanos = time.getNowNanos();
      mayHaveMerged |= !drainedAddresses.remove(cluster.getView().getAddress(slot));
    }
    return mayHaveMerged;
  }
}
