package io.kinetra.core.data.replica;

import io.kinetra.api.Cancellable;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.replica.CopyStream.Demotion;
import io.kinetra.core.model.BackupPair;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.PairChange;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.CopyMessages;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Changes the pair of one generation of a host.
 *
 * <pre>
 * STABLE      to OPENING      when the planner names other holders
 * OPENING     to CATCHING_UP  when each has accepted a stream; acks are joint from here (rule 6)
 * CATCHING_UP to REQUESTED    when each has acknowledged every name's barrier (rule 7), or the
 *                             store has every name and the next pair is empty (rule 8), or
 *                             every holder of the installed pair is removed (rule 9)
 * REQUESTED   to STABLE       on the view with the next pair, or one that refuses it for want
 *                             of disks; a request cannot be withdrawn
 * OPENING or CATCHING_UP to STABLE  when one refuses, is silent or is no longer eligible
 * </pre>
 */
final class PairChanger extends DataComponent {
  private static final long POLL_INTERVAL_NANOS = 100_000_000;

  /** A holder that answers nothing for longer than a tolerated pause is replaced. */
  private static final long SILENCE_TIMEOUT_NANOS = 3_000_000_000L;

  /** Several times as long as a first pair takes. */
  private static final long FIRST_PAIR_TIMEOUT_NANOS = 1_000_000_000;

  private enum State {
    STABLE,
    OPENING,
    CATCHING_UP,
    REQUESTED
  }

  private final HostedCopies copies;
  private final CopyStreams streams;
  private final PairPlanner planner;
  private final List<String> kindNames;
  private final BooleanSupplier isStoreComplete;
  private final long startNanos = time.getNowNanos();
  private State state = State.STABLE;
  private BackupPair pair = BackupPair.INITIAL;

  /** It equals {@link #pair} while the state is STABLE. */
  private BackupPair nextPair = BackupPair.INITIAL;

  // The result of getUnhostedKinds, and what it follows from.
  private IntSet unhostedKinds = IntSet.of();
  private View checkedView = View.EMPTY;
  private BackupPair checkedPair = BackupPair.INITIAL;

  private Cancellable timer;
  private boolean hasPlanned;
  private int attemptCount;
  private long unleasedNanos;
  private long retryRefusedNanos;
  private long fullExclusionEndNanos = Long.MIN_VALUE;

  PairChanger(
      DataContext context,
      HostedCopies copies,
      List<String> kindNames,
      BooleanSupplier isStoreComplete) {
    super(context);
    this.copies = copies;
    this.kindNames = kindNames;
    this.isStoreComplete = isStoreComplete;
    streams = new CopyStreams(context);
    planner = new PairPlanner(context, kindNames);
    timer = time.scheduleAfter(0, this::poll);
  }

  BackupPair getPair() {
    return pair;
  }

  /** Returns whether this host has only just joined, and is about to get its first holders. */
  boolean isAwaitingFirstPair() {
    return pair.revision() == 0
        && !(hasPlanned && nextPair.isEmpty())
        && time.getNowNanos() - startNanos < FIRST_PAIR_TIMEOUT_NANOS;
  }

  int getWithdrawalNumber() {
    boolean isWithdrawing =
        state == State.CATCHING_UP && nextPair.isEmpty() && pair.isWholeIn(cluster.getView());
    return isWithdrawing ? attemptCount : 0;
  }

  /** Returns the next pair once its acks are needed, and else the installed one. */
  BackupPair getJointPair() {
    return state == State.OPENING ? pair : nextPair;
  }

  /** Returns the ids of the kinds that a holder of the pair or the joint pair could not start. */
  @SuppressWarnings("ReferenceEquality") // Each write asks, and both values are immutable.
  IntSet getUnhostedKinds() {
    if (checkedView != cluster.getView() || checkedPair != getJointPair()) {
      checkedView = cluster.getView();
      checkedPair = getJointPair();
      unhostedKinds = findUnhostedKinds(pair);
      unhostedKinds.addAll(findUnhostedKinds(checkedPair));
    }
    return unhostedKinds;
  }

  private IntSet findUnhostedKinds(BackupPair candidate) {
    View view = cluster.getView();
    IntSet kindIds = new IntOpenHashSet(0);
    for (MemberRef holder : candidate.holders()) {
      for (String kind : kindNames) {
        if (holder.isIn(view) && !view.getProfile(holder.slot()).kinds().contains(kind)) {
          kindIds.add(ActorKey.computeKindId(kind));
        }
      }
    }
    return kindIds;
  }

  /** Returns the streams to the holders of the installed pair that are in the view. */
  List<CopyStream> listPairStreams() {
    return streams.listStreams(pair.holders());
  }

  AckDelayMeter getDelays() {
    return streams.delays;
  }

  long getSentByteCount() {
    return streams.getSentByteCount();
  }

  /** Ends with the generation; the links have been dropped. */
  void close() {
    timer.cancel();
    streams.closeIf(holder -> true);
  }

  void handleView() {
    View view = cluster.getView();
    planner.handleView();
    boolean hasLostHolder = streams.closeIf(holder -> !holder.isIn(view));
    BackupPair installed = view.getPair(cluster.getSelfSlot());
    if (!installed.equals(pair)) {
      boolean isRefused = installed.isEmpty() || installed.holders().equals(pair.holders());
      if (state != State.REQUESTED || !(installed.equals(nextPair) || isRefused)) {
        throw new IllegalStateException(
            "view has pair=" + installed + ", but state=" + state + " and nextPair=" + nextPair);
      }
      if (!installed.equals(nextPair)) {
        planner.excludeWorseLevels();
      }
      pair = installed;
      becomeStable();
    } else if (canAbort() && !nextPair.holders().stream().allMatch(planner::isEligible)) {
      becomeStable();
    } else if (hasLostHolder) {
      updateQuorum();
    }
    demoteStoppingHolders();
    advance();
  }

  /**
   * Holders that must all stop cannot keep an actor running. Once they ask the store, this host's
   * states are proven whenever it stops, without a record for each name.
   */
  private void demoteStoppingHolders() {
    View view = cluster.getView();
    List<CopyStream> pairStreams = listPairStreams();
    if (view.getWireVersion() < WireVersions.V7
        || !pairStreams.stream()
            .map(stream -> stream.holder.slot())
            .allMatch(slot -> view.isDraining(slot) && !view.isDrainCommanded(slot))) {
      return;
    }
    for (CopyStream stream : pairStreams) {
      if (stream.demotion == Demotion.NONE) {
        stream.demotion = Demotion.REQUESTED;
        sender.send(stream.holder.slot(), new CopyMessages.DemoteCopies(stream.id));
      }
    }
  }

  void handleDemoted(int slot, CopyMessages.CopiesDemoted answer) {
    CopyStream stream = streams.find(slot);
    if (stream != null && stream.id == answer.streamId()) {
      stream.demotion = Demotion.CONFIRMED;
    }
  }

  /** It reads no view, so it still holds at the end of the generation. */
  boolean doHeirsAskStore() {
    return doesPairAskStore(pair) && doesPairAskStore(getJointPair());
  }

  /** A removed holder has no stream, and makes the other's copies doubtful. */
  private boolean doesPairAskStore(BackupPair heirs) {
    List<CopyStream> heirStreams = streams.listStreams(heirs.holders());
    return heirStreams.size() < heirs.holders().size()
        || heirStreams.stream().allMatch(stream -> stream.demotion == Demotion.CONFIRMED);
  }

  void handleOpened(int slot, CopyMessages.CopiesOpened answer) {
    CopyStream stream = streams.find(slot);
    if (stream == null || stream.id != answer.streamId() || state != State.OPENING) {
      return;
    }
    switch (answer.result()) {
      case ACCEPTED -> stream.setState(CopyStream.State.OPEN);
      case TOO_MANY_HOSTS -> {
        planner.raiseHostCount(slot, answer.hostCount());
        becomeStable();
      }
      case NO_CAPACITY -> excludeFull(stream);
      case DRAINING -> exclude(stream);
    }
    advance();
  }

  void handleAck(int slot, CopyMessages.CopyAck ack) {
    CopyStream stream = streams.find(slot);
    if (stream == null || stream.id != ack.streamId()) {
      return;
    }
    stream.setHolderDelayed(ack.isDelayed());
    for (int remaining = ack.pieceCount(); remaining > 0; remaining--) {
      boolean isRefused = remaining == 1 && ack.isLastRefused();
      HostedCopy copy = stream.handleAck(isRefused);
      if (isRefused) {
        excludeFull(stream);
      }
      if (copy != null) {
        copies.update(copy);
      }
    }
    stream.sendQueued();
    if (state == State.CATCHING_UP && stream.hasReachedBarriers()) {
      requestIfCaughtUp();
    }
  }

  /** Makes every transition that is possible now. */
  void advance() {
    if (!cluster.isLeased()) {
      return;
    }
    boolean awaitsStore = state == State.CATCHING_UP && nextPair.isEmpty();
    if ((state == State.STABLE || awaitsStore) && planner.isReviewDue()) {
      List<MemberRef> holders = planner.planHolders(pair, copies.getCount() > 0);
      hasPlanned = true;
      if (holders.isEmpty() && time.getNowNanos() < fullExclusionEndNanos) {
        events.onBackupsFull(time.getNowNanos());
      }
      if (awaitsStore && !holders.isEmpty()) {
        becomeStable();
      }
      if (state == State.STABLE && !holders.equals(pair.holders())) {
        openStreams(holders);
      }
    }
    if (state == State.OPENING
        && listNextStreams().stream().allMatch(next -> next.getState() == CopyStream.State.OPEN)) {
      state = State.CATCHING_UP;
      updateQuorum();
    } else if (state == State.CATCHING_UP) {
      requestIfCaughtUp();
    }
  }

  private void poll() {
    long nowNanos = time.getNowNanos();
    timer = time.scheduleAfter(POLL_INTERVAL_NANOS, this::poll);
    // The links deliver nothing without a lease, which is no holder's fault.
    unleasedNanos = cluster.isLeased() ? unleasedNanos : nowNanos;
    for (CopyStream stream : listNextStreams()) {
      if (Math.min(stream.getSilenceNanos(), nowNanos - unleasedNanos) > SILENCE_TIMEOUT_NANOS) {
        exclude(stream);
      }
    }
    if (streams.delays.isLastinglyLate()
        && state == State.STABLE
        && listPairStreams().stream().allMatch(CopyStream::isHolderDelayed)) {
      listPairStreams().forEach(this::exclude);
    }
    if (nowNanos >= retryRefusedNanos
        && listPairStreams().stream().anyMatch(stream -> stream.getRefusedCount() > 0)) {
      retryRefusedNanos = nowNanos + PairPlanner.EXCLUSION_NANOS;
      updateQuorum();
    }
    advance();
  }

  private void openStreams(List<MemberRef> holders) {
    state = State.OPENING;
    attemptCount++;
    nextPair = new BackupPair(pair.revision() + 1, holders);
    for (MemberRef holder : holders) {
      streams.open(holder, planner.getMaxHostCount(holder.slot()), copies.getByteCount());
    }
  }

  private void requestIfCaughtUp() {
    boolean isCaughtUp =
        nextPair.isEmpty()
            ? isStoreComplete.getAsBoolean()
            : !copies.isSweeping()
                && listNextStreams().stream().allMatch(CopyStream::hasReachedBarriers)
                && (findUnhostedKinds(nextPair).isEmpty() || isStoreComplete.getAsBoolean());
    if (isCaughtUp) {
      requestNextPair();
    } else if (!pair.isEmpty() && !nextPair.isEmpty() && listPairStreams().isEmpty()) {
      requestIncompletePair();
    }
  }

  /**
   * Replaces only one of the removed holders (rule 9). The new one confirms each name once the view
   * has it, and the removed one tells heirs and survivors that its copies prove nothing.
   */
  private void requestIncompletePair() {
    MemberRef newHolder = nextPair.holders().get(0);
    nextPair = new BackupPair(nextPair.revision(), List.of(pair.holders().get(0), newHolder));
    streams.closeIf(holder -> !holder.equals(newHolder));
    requestNextPair();
    updateQuorum();
  }

  private void requestNextPair() {
    state = State.REQUESTED;
    MemberRef self = MemberRef.of(cluster.getView(), cluster.getSelfSlot());
    output.sendCommand(new ControlCommand.RequestPair(new PairChange(self, nextPair)));
  }

  private void excludeFull(CopyStream stream) {
    fullExclusionEndNanos = time.getNowNanos() + PairPlanner.EXCLUSION_NANOS;
    exclude(stream);
  }

  private void exclude(CopyStream stream) {
    planner.exclude(stream.holder);
    if (canAbort() && nextPair.holders().contains(stream.holder)) {
      becomeStable();
    }
  }

  private boolean canAbort() {
    return state == State.OPENING || state == State.CATCHING_UP;
  }

  private void becomeStable() {
    state = State.STABLE;
    nextPair = pair;
    streams.closeIf(holder -> !pair.holders().contains(holder));
    updateQuorum();
  }

  private void updateQuorum() {
    List<List<CopyStream>> streamsByPair = new ArrayList<>();
    if (!pair.isEmpty()) {
      streamsByPair.add(listPairStreams());
    }
    if (!getJointPair().equals(pair) && !nextPair.isEmpty()) {
      streamsByPair.add(listNextStreams());
    }
    copies.setQuorum(
        new Quorum(streamsByPair), state == State.CATCHING_UP ? listNextStreams() : List.of());
  }

  private List<CopyStream> listNextStreams() {
    return streams.listStreams(nextPair.holders());
  }
}
