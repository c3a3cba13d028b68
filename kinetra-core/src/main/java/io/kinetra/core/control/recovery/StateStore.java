package io.kinetra.core.control.recovery;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.consensus.ProposalLog;
import io.kinetra.core.model.CopySeparation;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.model.ViewHistory.FencedView;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.wire.ConsensusMessages.Decision;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the {@link StoredState}. An installed view is written in the background. A proposal
 * that makes another disk a voter, and a seal, count only once they are synced. So whoever may be a
 * voter is listed on the disks of a quorum of an earlier view, and no eviction waits for a disk.
 */
public final class StateStore implements ProposalLog {
  /** Bounds the addresses of nodes that are gone for good, which each recovery would add to. */
  private static final int MAX_EARLIER_ADDRESS_COUNT = 32;

  /** Tells a scale-in from nodes that stop one after another. */
  private static final long STABLE_VIEW_NANOS = 300 * Durations.SECOND;

  private final ControlContext context;
  private final HintWriter writer;
  private final ObjectLinkedOpenHashSet<MemberRecord> candidates;

  /** The state at the start, whose view counts until this process installs one. */
  private StoredState initial;

  /** The addresses from before the last recovery that no view since has listed. */
  private List<NodeAddress> unlistedAddresses;

  private View view = View.EMPTY;
  private long viewStartNanos;

  /** The last view of several voters that has lasted {@link #STABLE_VIEW_NANOS}, or 0. */
  private int stableViewNumber;

  /** The first of the latest views in which every member drains, or 0 if a member stays. */
  private int fullStopViewNumber;

  /** Whether the last view belongs to an earlier epoch than {@link #recoveryEpoch}. */
  private boolean isViewSuperseded;

  private int recoveryEpoch;

  /** The steps that led to the last installed view. */
  private ViewHistory history;

  private PauseSetting pauseSetting;

  private long memberId;
  private long clusterId;
  private int highestViewNumber;

  /**
   * The highest number that another process has reported. It is apart from {@link
   * #highestViewNumber}, because the view with that number may be about to admit this process.
   */
  private int reportedViewNumber;

  private int weakenedViewNumber;
  private boolean hasInitialCopies;
  private boolean isYielding;
  private boolean isDirty;
  private long writeCount;
  private long syncedWriteCount;
  private long awaitedWriteCount;

  public StateStore(ControlContext context, byte[] hint, HintWriter writer) {
    this.context = context;
    this.writer = writer;
    initial = StoredState.decode(hint);
    unlistedAddresses = initial.lostAddresses();
    setRecoveryEpoch(initial.recoveryEpoch());
    history = restoreHistory(initial.lastSteps());
    candidates = new ObjectLinkedOpenHashSet<>(initial.candidates());
    memberId = initial.memberId();
    pauseSetting = initial.pauseSetting();
    clusterId = initial.clusterId();
    highestViewNumber = initial.highestViewNumber();
    weakenedViewNumber = initial.weakenedViewNumber();
    if (memberId == 0) {
      drawMemberId();
    }
  }

  public long getMemberId() {
    return memberId;
  }

  /** Returns the cluster that this disk has been part of, or 0. */
  public long getClusterId() {
    return clusterId;
  }

  public int getHighestViewNumber() {
    return highestViewNumber;
  }

  /** Returns the number that the first view of a founding or a recovery must exceed. */
  int getKnownViewNumber() {
    return Math.max(highestViewNumber, reportedViewNumber);
  }

  /** Stores a number that another process knows, and may forget before the next view. */
  void recordReportedNumber(int viewNumber) {
    if (viewNumber > getKnownViewNumber()) {
      reportedViewNumber = viewNumber;
      isDirty = true;
    }
  }

  /** Returns whether this process remembers the last view, and it may have holders. */
  public boolean hasViewWithHolders() {
    return hasJoined()
        ? !view.listSlots(slot -> !view.getPair(slot).isEmpty()).isEmpty()
        : hasInitialCopies;
  }

  /**
   * See {@link io.kinetra.core.model.ControlCommand.ReportFinalView}. Either {@code finalView} or
   * the stored view may be the older one, since the data loop and the hint both lag.
   */
  public void recordFinalView(NodeAddress address, View finalView) {
    int slot = address.equals(context.selfAddress()) ? finalView.findSlot(address) : -1;
    hasInitialCopies =
        slot >= 0
            && (initial.wireVersion() >= WireVersions.V7
                ? finalView.getJoinId(slot) == initial.joinId()
                : hasStoredMembers(finalView));
  }

  /** Under wire version 6, a survivor must remember the members of the stored view. */
  private boolean hasStoredMembers(View finalView) {
    CopySeparation separation = new CopySeparation(finalView);
    int storedNumber = initial.viewNumber();
    int oldestNumber =
        restoreHistory(initial.lastSteps())
            .findOldestWithSameMembers(storedNumber, delta -> !separation.isWeakenedBy(delta));
    return finalView.getNumber() >= oldestNumber
        && finalView.findMembershipViewNumber() <= storedNumber;
  }

  byte[] encodeLastSteps() {
    return history.encodeStepsBefore(View.MAX_NUMBER);
  }

  /** Returns the number of the oldest view that is known to have the members of the last one. */
  int findMembershipViewNumber() {
    return history.findOldestWithSameMembers(getViewNumber(), delta -> true);
  }

  /** See {@link StoredState#weakenedViewNumber}. */
  int getWeakenedViewNumber() {
    return weakenedViewNumber;
  }

  /** Returns whether this process has been a member, after which its cluster never changes. */
  boolean hasJoined() {
    return view.getNumber() > 0;
  }

  /** Returns the number of the last view, or 0 if there is none in the present epoch. */
  int getViewNumber() {
    if (isViewSuperseded) {
      return 0;
    }
    return hasJoined() ? view.getNumber() : initial.viewNumber();
  }

  /** Returns the highest epoch that this process knows, to which any view of its own belongs. */
  public int getRecoveryEpoch() {
    return recoveryEpoch;
  }

  /** Enters {@code epoch}, after which the members of the last view are only contacts. */
  void enterRecoveryEpoch(int epoch) {
    setRecoveryEpoch(epoch);
    isViewSuperseded = true;
    history = restoreHistory(StoredState.EMPTY.lastSteps());
    isDirty = true;
  }

  /**
   * Sets whether this process leaves a recovery to the others. It then names no view, which ranks
   * it last, and reports that view's members as candidates, which any coordinator waits for.
   */
  void setYielding(boolean newIsYielding) {
    isYielding = newIsYielding && !hasJoined();
  }

  /** Returns the nodes that another coordinator must hear from, besides those of its own view. */
  List<MemberRecord> listReportedCandidates() {
    List<MemberRecord> records = listCandidates();
    if (isYielding) {
      for (MemberRecord member : listMembers()) {
        records.add(new MemberRecord(member.memberId(), member.address(), getViewNumber()));
      }
    }
    return records;
  }

  /** Returns the wire version of the last view, but at least the lowest that a view can have. */
  public int getWireVersion() {
    return Math.max(
        WireVersions.OLDEST_ACTIVE, hasJoined() ? view.getWireVersion() : initial.wireVersion());
  }

  /** Returns whether this disk's cluster last had a wire version without epochs of the store. */
  public boolean predatesEpochs() {
    return !hasJoined() && initial.clusterId() != 0 && initial.wireVersion() < WireVersions.V6;
  }

  /** Returns the store epoch of the last view, unless an operator has abandoned that store. */
  StoreEpoch getStoreEpoch() {
    if (hasJoined()) {
      return view.getStoreEpoch();
    }
    long storeId = initial.storeEpoch().storeId();
    return storeId == 0 || storeId == context.identity().storeId()
        ? initial.storeEpoch()
        : StoreEpoch.NONE;
  }

  /** Returns the last {@code cluster.max_pause} that a view has set, or the default. */
  public long getLastMaxPauseNanos() {
    return pauseSetting.getEffectivePauseNanos();
  }

  /** Returns how long any lease can last on this clock. */
  long getLeaseBoundNanos() {
    return context.config().getUpperBound(context.config().getBaseLeaseNanos());
  }

  /** Returns the join id of an earlier process that has provably ended, or 0. */
  public int getEndedJoinId() {
    long lockId = context.identity().lockId();
    return lockId != 0 && lockId == initial.lockId() ? initial.joinId() : 0;
  }

  /**
   * Returns the voters of the last view. Those that have left during a full stop still count, so
   * that the disk of the last one to stop is no quorum.
   */
  List<MemberRecord> listMembers() {
    if (!hasJoined()) {
      return initial.members();
    }
    List<MemberRecord> members = MemberRecord.listVoters(view);
    for (int slot = 0; fullStopViewNumber != 0 && slot < view.getSlotCount(); slot++) {
      if (view.getRemovalViewNumber(slot) >= fullStopViewNumber
          && view.getVoters().accepts(view.getProfile(slot))
          && view.getEvictedAddress(slot).isNone()) {
        members.add(
            new MemberRecord(view.getMemberId(slot), view.getLastAddress(slot), view.getNumber()));
      }
    }
    return members;
  }

  /** Returns the voters removed since the last stable view, if the last view has one voter. */
  List<MemberRecord> listFormerMembers() {
    if (!hasJoined()) {
      return initial.formerMembers();
    }
    return IntStream.range(0, view.getVoters().getCount() == 1 ? view.getSlotCount() : 0)
        .filter(slot -> !view.isOccupied(slot) && !view.getLastAddress(slot).isNone())
        .filter(slot -> view.getRemovalViewNumber(slot) > stableViewNumber)
        .filter(slot -> view.getVoters().accepts(view.getProfile(slot)))
        .mapToObj(
            slot ->
                new MemberRecord(
                    view.getMemberId(slot),
                    view.getLastAddress(slot),
                    view.getRemovalViewNumber(slot)))
        .toList();
  }

  /** Returns the addresses of earlier members that a recovery has left out of the views. */
  public List<NodeAddress> getUnlistedAddresses() {
    return unlistedAddresses;
  }

  List<MemberRecord> listCandidates() {
    return new ArrayList<>(candidates);
  }

  /** Returns a random member of the last view, or {@code NONE} if the draw yields no other node. */
  public NodeAddress drawContact() {
    int count = hasJoined() ? view.getSlotCount() : initial.members().size();
    if (count == 0) {
      return NodeAddress.NONE;
    }
    int index = context.random().nextInt(count);
    NodeAddress address =
        hasJoined() ? view.getAddress(index) : initial.members().get(index).address();
    return address.equals(context.selfAddress()) ? NodeAddress.NONE : address;
  }

  PeerInfo createPeerInfo() {
    return new PeerInfo(
        context.identity().clusterName(),
        clusterId,
        memberId,
        isYielding ? 0 : getViewNumber(),
        getWireVersion(),
        context.identity().profile().maxWireVersion());
  }

  /**
   * Returns the decision that followed {@code parent}, or null. After a restart, this disk may be
   * the only place that a member in {@code parent} can learn it from.
   */
  public @Nullable Decision findDecision(ViewRef parent) {
    ViewDelta delta = history.findDelta(parent);
    long fenceRemainingNanos = getLeaseBoundNanos();
    return delta == null
        ? null
        : new Decision(parent, delta.deriveRef(parent), delta.number(), fenceRemainingNanos, delta);
  }

  /** Stores the decision that removes this process, which may be the only one that knows it. */
  public void recordRemoval(ViewRef parent, ViewDelta delta) {
    byte[] earlierSteps = encodeLastSteps();
    WireWriter steps = delta.write(parent.write(new WireWriter()));
    history =
        restoreHistory(steps.writeRawBytes(earlierSteps, 0, earlierSteps.length).toByteArray());
    isDirty = true;
    flush();
  }

  public void recordView(long nowNanos, long viewClusterId, ViewHistory installedHistory) {
    View installed = installedHistory.getView();
    if (installed.getNumber() <= getViewNumber()) {
      throw new IllegalStateException(
          "view succession: view="
              + installed.getRef()
              + " is installed after viewNumber="
              + getViewNumber());
    }
    Stream<NodeAddress> addresses = unlistedAddresses.stream();
    if (installed.getGeneration(installed.getOldestSlot()) == installed.getNumber()) {
      addresses =
          Stream.concat(
              listMembers().stream().map(MemberRecord::address), listLostAddresses().stream());
    }
    unlistedAddresses = addresses.filter(address -> installed.findLastSlot(address) < 0).toList();
    if (!installed.listSlots(slot -> !installed.isDraining(slot)).isEmpty()) {
      fullStopViewNumber = 0;
    } else if (fullStopViewNumber == 0) {
      fullStopViewNumber = installed.getNumber();
    }
    if (view.getVoters().getCount() > 1 && nowNanos - viewStartNanos >= STABLE_VIEW_NANOS) {
      stableViewNumber = view.getNumber();
    }
    pauseSetting = installed.getPauseSetting().isSet() ? installed.getPauseSetting() : pauseSetting;
    view = installed;
    context.messenger().setStoreEpochNumber(installed.getStoreEpoch().number());
    viewStartNanos = nowNanos;
    isViewSuperseded = false;
    history = installedHistory;
    clusterId = viewClusterId;
    highestViewNumber = Math.max(highestViewNumber, installed.getNumber());
    candidates.clear();
    candidates.trim();
    isDirty = true;
  }

  /**
   * Leaves the stored cluster. The disk gets another id, because it no longer knows what it has
   * accepted there. It keeps its highest number, so that tokens keep rising.
   */
  void forgetCluster() {
    setRecoveryEpoch(0);
    if (clusterId != 0) {
      initial = StoredState.EMPTY;
      pauseSetting = PauseSetting.NONE;
      unlistedAddresses = List.of();
      history = restoreHistory(initial.lastSteps());
      clusterId = 0;
      candidates.clear();
      drawMemberId();
    }
  }

  /** Adds the candidates that another disk lists, as far as they follow the last view. */
  void addCandidates(List<MemberRecord> records) {
    records.stream()
        .filter(record -> record.viewNumber() > getViewNumber())
        .forEach(candidates::add);
  }

  @Override
  public boolean trySync(View parent, ViewDelta proposal) {
    List<MemberRecord> admitted = proposal.listNewVoters(parent);
    boolean weakensSeparation = proposal.weakensSeparation(parent);
    if (weakensSeparation && parent.getNumber() > weakenedViewNumber) {
      weakenedViewNumber = parent.getNumber();
      isDirty = true;
      awaitedWriteCount = writeCount + 1;
    }
    return (admitted.isEmpty()
            && !weakensSeparation
            && ViewNumbers.isInSameBlock(parent.getNumber(), proposal.number()))
        || trySync(clusterId, proposal.number(), admitted);
  }

  /** Stores that {@code viewNumber} and {@code records} may follow; true once that is synced. */
  boolean trySync(long viewClusterId, int viewNumber, List<MemberRecord> records) {
    if (candidates.addAll(records) || viewNumber > highestViewNumber) {
      clusterId = viewClusterId;
      highestViewNumber = Math.max(highestViewNumber, viewNumber);
      isDirty = true;
      awaitedWriteCount = writeCount + 1;
    }
    return syncedWriteCount >= awaitedWriteCount;
  }

  public void handleSynced(long count) {
    syncedWriteCount = Math.max(syncedWriteCount, count);
  }

  /** Writes the changes since the last call. */
  public void flush() {
    if (!isDirty) {
      return;
    }
    isDirty = false;
    writeCount++;
    writer.storeHint(
        new StoredState(
                clusterId,
                getKnownViewNumber(),
                memberId,
                hasJoined() ? context.identity().lockId() : initial.lockId(),
                hasJoined()
                    ? view.getJoinId(view.findSlot(context.selfAddress()))
                    : initial.joinId(),
                getViewNumber(),
                predatesEpochs() ? WireVersions.V4 : getWireVersion(),
                listMembers(),
                listCandidates(),
                encodeLastSteps(),
                listLostAddresses(),
                recoveryEpoch,
                getStoreEpoch(),
                listFormerMembers(),
                pauseSetting,
                weakenedViewNumber)
            .encode());
  }

  private List<NodeAddress> listLostAddresses() {
    return Stream.concat(
            IntStream.range(0, view.getSlotCount()).mapToObj(view::getEvictedAddress),
            unlistedAddresses.stream())
        .filter(address -> !address.isNone())
        .limit(MAX_EARLIER_ADDRESS_COUNT)
        .toList();
  }

  public int getDiscardViewNumber() {
    return history.getDiscardViewNumber();
  }

  private static ViewHistory restoreHistory(byte[] steps) {
    return new ViewHistory(new FencedView(View.EMPTY, 0), steps);
  }

  private void setRecoveryEpoch(int epoch) {
    recoveryEpoch = epoch;
    context.messenger().setRecoveryEpoch(epoch);
  }

  private void drawMemberId() {
    memberId = context.random().nextLong() | 1;
    isDirty = true;
  }
}
