package io.kinetra.core.control.lifecycle;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.recovery.ContractExchange;
import io.kinetra.core.model.CopySeparation;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.StoreIds;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewDelta.Admission;
import io.kinetra.core.model.Voters;
import io.kinetra.core.model.ZoneChange;
import io.kinetra.core.wire.JoinMessages.JoinRequest;
import io.kinetra.core.wire.Report.Intent;
import io.kinetra.core.wire.ViewRequest;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Batches the joins, drains and leaves that the leader has been asked for. It is soft state: the
 * requesters repeat themselves until a view grants their request.
 */
final class ChangeQueue {
  private static final long QUIET_NANOS = 100 * Durations.MILLISECOND;
  private static final long MAX_BATCH_NANOS = Durations.SECOND;
  private static final long JOIN_EXPIRY_NANOS = 1_600 * Durations.MILLISECOND;
  private static final long PROMOTION_NANOS_PER_MEMBER = 4 * Durations.MILLISECOND;
  private static final int LARGE_BATCH_SIZE = 8;

  /** Six datagrams: about 300 new or 1,020 returning members. */
  private static final int MAX_ADMISSION_BYTE_COUNT = 8_192;

  private static final int NEW_ADMISSION_LENGTH = 27;
  private static final int RETURNING_ADMISSION_LENGTH = 8;

  /** Two sides that share a store keep raising each other's floor. */
  private static final long FLOOR_INTERVAL_NANOS = Durations.SECOND;

  private record PendingJoin(JoinRequest request, long receivedNanos, boolean isSlowStart) {}

  private final Config config;
  private final int selfSlot;
  private final Object2ObjectLinkedOpenHashMap<NodeAddress, PendingJoin> joins =
      new Object2ObjectLinkedOpenHashMap<>();
  private final IntSortedSet drainingSlots = new IntRBTreeSet();
  private final IntSortedSet resumedSlots = new IntRBTreeSet();
  private final IntSortedSet commandedSlots = new IntRBTreeSet();
  private final IntSortedSet leavingSlots = new IntRBTreeSet();
  private final IntSortedSet promotedSlots = new IntRBTreeSet();
  private final Int2ObjectSortedMap<ZoneChange> zoneChanges = new Int2ObjectRBTreeMap<>();
  private final PairChangeQueue pairChanges = new PairChangeQueue();
  private long promotionDueNanos = Durations.NEVER;
  private View view;
  private long firstChangeNanos = Durations.NEVER;
  private long lastChangeNanos;
  private int pendingByteCount;
  private boolean defersNewDisks;
  private int floorViewNumber;
  private long nextFloorNanos;
  private int wireVersion;
  private long storeId;
  private boolean isDiscardRequested;
  private PauseSetting pauseSetting = PauseSetting.NONE;
  private StoreEpoch storeEpoch = StoreEpoch.NONE;

  ChangeQueue(Config config, View view, int selfSlot) {
    this.config = config;
    this.view = view;
    this.selfSlot = selfSlot;
  }

  /**
   * Returns whether {@code request} may change {@code view}. It must name the latest change at its
   * address. A delayed request of an earlier process, or one that was meant for another side, fails
   * that test, and a duplicate from the admitted process is recognized by its join id.
   */
  static boolean isAdmissible(View view, JoinRequest request) {
    if (request.address().isNone()
        || request.floorViewNumber() == View.MAX_NUMBER
        || ContractExchange.findUnverifiedSlot(view, request, 0) >= 0
        || !request.profile().supportsWireVersion(view.getWireVersion())) {
      return false;
    }
    int slot = view.findLastSlot(request.address());
    int changeNumber =
        slot < 0 ? 0 : Math.max(view.getLastGeneration(slot), view.getRemovalViewNumber(slot));
    return request.seenChangeNumber() == changeNumber + 1
        && !(view.isOccupied(slot) && request.joinId() == view.getJoinId(slot));
  }

  /** Drops the requests that {@code newView} has granted, and those that are not being repeated. */
  void enterView(long nowNanos, View newView) {
    view = newView;
    defersNewDisks = false;
    floorViewNumber = 0;
    wireVersion = 0;
    storeId = 0;
    isDiscardRequested = false;
    pauseSetting = PauseSetting.NONE;
    storeEpoch = StoreEpoch.NONE;
    drainingSlots.clear();
    resumedSlots.clear();
    commandedSlots.clear();
    leavingSlots.clear();
    promotedSlots.clear();
    zoneChanges.clear();
    pairChanges.enterView(nowNanos, view);
    promotionDueNanos = Durations.NEVER;
    joins
        .values()
        .removeIf(
            join ->
                nowNanos - join.receivedNanos() > JOIN_EXPIRY_NANOS
                    || !isAdmissible(view, join.request()));
    pendingByteCount =
        joins.values().stream().mapToInt(join -> estimateLength(join.request())).sum();
    firstChangeNanos = joins.isEmpty() ? Durations.NEVER : firstChangeNanos;
  }

  /** Leaves the changes that a quorum would have to sync out of the next view. */
  void deferNewDisks() {
    defersNewDisks = true;
  }

  /**
   * Returns whether {@code request} would join other starting members, and make them half of the
   * view. All would then get their shards before they have shown that their data ports work.
   */
  boolean endsSlowStarts(JoinRequest request) {
    if (!request.needsSlowStart() || joins.containsKey(request.address())) {
      return false;
    }
    int stayingCount = view.listSlots(slot -> !view.isDraining(slot)).size();
    int startingCount =
        view.listSlots(slot -> !view.isDraining(slot) && view.isStarting(slot)).size();
    long otherCount =
        startingCount + joins.values().stream().filter(PendingJoin::isSlowStart).count();
    return otherCount > 0 && otherCount + 1 >= stayingCount - startingCount;
  }

  /** Queues an admissible request. */
  void addJoin(long nowNanos, JoinRequest request, boolean hasClusterFormed) {
    PendingJoin previous = joins.get(request.address());
    if (previous != null || joins.size() < View.MAX_SLOT_COUNT) {
      boolean isColderThanMembers = hasClusterFormed || view.findLastSlot(request.address()) >= 0;
      joins.put(
          request.address(),
          new PendingJoin(request, nowNanos, isColderThanMembers && request.needsSlowStart()));
      pendingByteCount += previous == null ? estimateLength(request) : 0;
      noteChange(nowNanos, previous == null);
    }
  }

  /**
   * The leader drains, which passes the role to a voter that stays. It removes itself only as the
   * last voter, and after the other draining members, so that a full stop ends with a host.
   */
  void addIntent(long nowNanos, int slot, Intent intent) {
    if (intent == Intent.LEAVE && (slot != selfSlot || isLastVoterToLeave())) {
      noteChange(nowNanos, leavingSlots.add(slot));
    } else if (intent == Intent.TRY_DRAIN) {
      if (!view.isDrainCommanded(slot)) {
        noteChange(nowNanos, commandedSlots.add(slot));
      }
    } else if (intent != Intent.STAY && (!view.isDraining(slot) || view.isDrainCommanded(slot))) {
      noteChange(nowNanos, drainingSlots.add(slot));
    } else if (intent == Intent.STAY && view.isDraining(slot)) {
      noteChange(nowNanos, resumedSlots.add(slot));
    }
  }

  private boolean isLastVoterToLeave() {
    return view.getVoters().getCount() == 1
        && view.getMemberCount() > 1
        && view.listSlots(view::isDraining).equals(IntList.of(selfSlot));
  }

  /**
   * Shard steps always wait for a whole batch, which is longer where a view costs more. A member
   * that stops asking meanwhile is left out.
   */
  void addShardRequest(long nowNanos, int slot, int shardStep) {
    if (view.isStarting(slot) && shardStep > view.getShardStep(slot)) {
      promotedSlots.add(slot);
      long batchNanos =
          Math.max(MAX_BATCH_NANOS, view.getMemberCount() * PROMOTION_NANOS_PER_MEMBER);
      promotionDueNanos = Math.min(promotionDueNanos, nowNanos + batchNanos);
    } else if (promotedSlots.remove(slot) && promotedSlots.isEmpty()) {
      promotionDueNanos = Durations.NEVER;
    }
  }

  /** Queues the parts of {@code request} that the view lacks and that every member supports. */
  void addViewRequest(long nowNanos, ViewRequest request) {
    if (storeId == 0 && StoreIds.canReplace(view.getStoreId(), request.storeId())) {
      noteChange(nowNanos, true);
      storeId = request.storeId();
      nextFloorNanos = nowNanos; // The view that ends the wait must have the floor too.
    }
    ZoneChange zoneChange = request.zoneChange();
    if (zoneChange != null
        && zoneChange.isNeededIn(view)
        && zoneChanges.size() * zoneChange.zone().length() < MAX_ADMISSION_BYTE_COUNT) {
      noteChange(nowNanos, zoneChanges.put(zoneChange.slot(), zoneChange) == null);
    }
    pairChanges.add(nowNanos, view, request.pairChange());
    if (storeEpoch.number() == 0 && isNextEpoch(request.storeEpoch())) {
      noteChange(nowNanos, true);
      storeEpoch = request.storeEpoch();
    }
    if (request.floorViewNumber() >= view.getNumber()
        && request.floorViewNumber() < View.MAX_NUMBER
        && (floorViewNumber != 0 || nowNanos >= nextFloorNanos)) {
      noteChange(nowNanos, floorViewNumber == 0);
      floorViewNumber = Math.max(floorViewNumber, request.floorViewNumber());
      nextFloorNanos = nowNanos + FLOOR_INTERVAL_NANOS;
    }
    if (request.wireVersion() > Math.max(wireVersion, view.getWireVersion())
        && IntStream.range(0, view.getSlotCount())
            .filter(view::isOccupied)
            .allMatch(slot -> view.getProfile(slot).supportsWireVersion(request.wireVersion()))) {
      noteChange(nowNanos, true);
      wireVersion = request.wireVersion();
    }
    if (!isDiscardRequested && request.minDiscardViewNumber() > view.getDiscardViewNumber()) {
      noteChange(nowNanos, true);
      isDiscardRequested = true;
    }
  }

  /** Queues {@code maxPauseNanos} unless it is invalid, the view has it, or another is queued. */
  void addMaxPause(long nowNanos, long maxPauseNanos) {
    if (Timeouts.isValid(maxPauseNanos, Timeouts.MAX_LEASE_NANOS)) {
      addPauseSetting(nowNanos, maxPauseNanos, view.getPauseSetting().hasSlowPaths());
    }
  }

  /** Queues a change of {@link PauseSetting#hasSlowPaths}, unless another setting is queued. */
  void addSlowPaths(long nowNanos, boolean hasSlowPaths) {
    if (view.getPauseSetting().isSet()) {
      addPauseSetting(nowNanos, view.getPauseSetting().maxPauseNanos(), hasSlowPaths);
    }
  }

  private void addPauseSetting(long nowNanos, long maxPauseNanos, boolean hasSlowPaths) {
    PauseSetting present = view.getPauseSetting();
    if (!pauseSetting.isSet()
        && (maxPauseNanos != present.maxPauseNanos() || hasSlowPaths != present.hasSlowPaths())) {
      noteChange(nowNanos, true);
      pauseSetting = PauseSetting.create(config, maxPauseNanos, hasSlowPaths);
    }
  }

  /** The founders' stores may differ, and the view must take its id and its epoch from one. */
  private boolean isNextEpoch(StoreEpoch epoch) {
    return view.getStoreEpoch().canBeReplacedBy(epoch)
        && (epoch.storeId() == 0
            || epoch.storeId() == (storeId == 0 ? view.getStoreId() : storeId));
  }

  /** Returns whether {@code delta}, a result of {@link #createDelta}, grants any request. */
  boolean isRequested(ViewDelta delta) {
    return delta.countChanges() > 0
        || floorViewNumber != 0
        || wireVersion != 0
        || storeId != 0
        || isDiscardRequested
        || delta.pauseSetting().isSet()
        || storeEpoch.number() != 0;
  }

  /** Returns when the batch is complete, or {@code NEVER} if it is empty. */
  long getDueNanos() {
    return Math.min(getMembershipDueNanos(), pairChanges.getDueNanos());
  }

  private long getMembershipDueNanos() {
    boolean isFull =
        joins.size() >= view.getMemberCount() || pendingByteCount >= MAX_ADMISSION_BYTE_COUNT;
    if (firstChangeNanos == Durations.NEVER || isFull) {
      return Math.min(firstChangeNanos, promotionDueNanos);
    }
    // A large batch of joiners is a healed split or a deploy, and each further view would move
    // shards
    // again.
    long quietNanos = joins.size() > LARGE_BATCH_SIZE ? 3 * QUIET_NANOS : QUIET_NANOS;
    return Math.min(lastChangeNanos + quietNanos, firstChangeNanos + MAX_BATCH_NANOS);
  }

  /**
   * Combines the batch with the eviction of {@code silentSlots} and {@code endedSlots}.
   *
   * @param overdueSlots the members that do not answer, {@code silentSlots} included
   */
  ViewDelta createDelta(
      long nowNanos, IntList silentSlots, IntList endedSlots, IntList overdueSlots) {
    IntSortedSet evictedSlots = new IntRBTreeSet(silentSlots);
    evictedSlots.addAll(endedSlots);
    IntSortedSet absentSlots = new IntRBTreeSet(overdueSlots);
    absentSlots.addAll(endedSlots);
    IntSortedSet leftSlots = selectLeavers(evictedSlots, absentSlots);
    List<JoinRequest> requests = selectJoins(nowNanos, evictedSlots, leftSlots);
    // All other members become voters, so each must answer and stay.
    if (leavingSlots.equals(IntSet.of(selfSlot))
        && !defersNewDisks
        && Stream.of(overdueSlots, evictedSlots, drainingSlots, requests)
            .allMatch(Collection::isEmpty)) {
      leftSlots.add(selfSlot);
    }
    int floorNumber = Math.max(view.getNumber(), floorViewNumber);
    for (JoinRequest request : requests) {
      floorNumber = Math.max(floorNumber, request.floorViewNumber());
    }
    List<MemberProfile> profiles = new ArrayList<>(view.getProfiles());
    IntSortedSet startingSlots = new IntRBTreeSet();
    List<Admission> admissions = assignSlots(requests, profiles, startingSlots);
    return new ViewDelta(
        floorNumber + 1,
        new IntArrayList(evictedSlots),
        new IntArrayList(leftSlots),
        new IntArrayList(drainingSlots),
        admissions,
        List.copyOf(profiles.subList(view.getProfiles().size(), profiles.size())),
        getNextWireVersion(),
        new IntArrayList(startingSlots),
        new IntArrayList(promotedSlots),
        storeId,
        isDiscardRequested ? floorNumber + 1 : view.getDiscardViewNumber(),
        List.copyOf(zoneChanges.values()),
        storeEpoch,
        new IntArrayList(resumedSlots),
        new IntArrayList(commandedSlots),
        pairChanges.selectChanges(
            evictedSlots, leftSlots, defersNewDisks ? new CopySeparation(view) : null),
        pauseSetting,
        IntArrayList.toList(endedSlots.intStream().filter(evictedSlots::contains)));
  }

  private int getNextWireVersion() {
    return Math.max(wireVersion, view.getWireVersion());
  }

  private void noteChange(long nowNanos, boolean isNew) {
    if (isNew) {
      firstChangeNanos = Math.min(firstChangeNanos, nowNanos);
      lastChangeNanos = nowNanos;
    }
  }

  /** A voter's leave waits if it would leave the answering voters without a majority. */
  private IntSortedSet selectLeavers(IntSet evictedSlots, IntSet overdueSlots) {
    Voters voters = view.getVoters();
    int evictedCount = voters.countAmong(evictedSlots);
    int remainingOverdueCount = Math.max(0, voters.countAmong(overdueSlots) - evictedCount);
    int spareCount = voters.getCount() - evictedCount - 2 * remainingOverdueCount - 1;
    IntSortedSet leftSlots = new IntRBTreeSet();
    for (int slot : leavingSlots) {
      if (slot != selfSlot
          && !evictedSlots.contains(slot)
          && (spareCount > 0 || !voters.contains(slot))) {
        leftSlots.add(slot);
        spareCount -= voters.contains(slot) ? 1 : 0;
      }
    }
    return leftSlots;
  }

  /**
   * Selects joins, and adds the predecessors of restarted processes to {@code evictedSlots}, or to
   * {@code leftSlots} if they have provably ended.
   */
  private List<JoinRequest> selectJoins(long nowNanos, IntSet evictedSlots, IntSet leftSlots) {
    List<JoinRequest> requests = new ArrayList<>();
    List<MemberProfile> profiles = new ArrayList<>(view.getProfiles());
    Set<MemberProfile> joinerProfiles = new LinkedHashSet<>();
    int byteCount = 0;
    CopySeparation separation = defersNewDisks ? new CopySeparation(view) : null;
    JoinLimit limit = new JoinLimit(view, evictedSlots, leftSlots);
    for (PendingJoin join : joins.values()) {
      int slot = view.findSlot(join.request().address());
      boolean replacesMember =
          slot >= 0 && !evictedSlots.contains(slot) && !leftSlots.contains(slot);
      int previousSlot = findSlotAtPreviousAddress(join.request());
      boolean hasMoved =
          previousSlot >= 0
              && !evictedSlots.contains(previousSlot)
              && !leftSlots.contains(previousSlot);
      if (nowNanos - join.receivedNanos() <= JOIN_EXPIRY_NANOS
          && join.request().profile().supportsWireVersion(getNextWireVersion())
          && joinerProfiles.stream().allMatch(join.request()::isCompatibleWith)
          && (separation == null || needsNoSync(join.request(), separation))
          && byteCount < MAX_ADMISSION_BYTE_COUNT
          && limit.tryAdmit(
              join.request().profile(), replacesMember ? slot : -1, hasMoved ? previousSlot : -1)) {
        requests.add(join.request());
        joinerProfiles.add(join.request().profile());
        byteCount += estimateLength(join.request());
        if (!profiles.contains(join.request().profile())) {
          profiles.add(join.request().profile());
          byteCount += join.request().profile().getEncodedLength();
        }
        if (join.request().provesEndOfMember(view)) {
          evictedSlots.remove(slot);
          leftSlots.add(slot);
        } else if (replacesMember) {
          evictedSlots.add(slot);
        }
        if (hasMoved) {
          evictedSlots.add(previousSlot);
        }
      }
    }
    return requests;
  }

  /**
   * Returns the member at another address whose lock the joiner holds, or -1. A recovery would take
   * a view with both for one with two copies of a disk.
   */
  private int findSlotAtPreviousAddress(JoinRequest request) {
    if (request.endedJoinId() == 0 || isReturning(request)) {
      return -1;
    }
    IntList slots =
        view.listSlots(
            slot ->
                view.getMemberId(slot) == request.memberId()
                    && view.getJoinId(slot) == request.endedJoinId()
                    && !view.getAddress(slot).equals(request.address()));
    return slots.isEmpty() ? -1 : slots.getInt(0);
  }

  private boolean needsNoSync(JoinRequest request, CopySeparation separation) {
    int slot = view.findSlot(request.address());
    return slot >= 0 && isReturning(request) && separation.isKeptByRestart(slot, request.profile());
  }

  private int estimateLength(JoinRequest request) {
    return isReturning(request) ? RETURNING_ADMISSION_LENGTH : NEW_ADMISSION_LENGTH;
  }

  /** Returns whether the view remembers the request's address, machine and disk in one slot. */
  private boolean isReturning(JoinRequest request) {
    int slot = view.findLastSlot(request.address());
    return slot >= 0
        && view.getMachineId(slot) == request.machineId()
        && view.getMemberId(slot) == request.memberId();
  }

  /**
   * Gives a returning address its previous slot, and a new address the lowest unclaimed one.
   * Appends the missing profiles to {@code profiles}, and fills {@code startingSlots}.
   */
  private List<Admission> assignSlots(
      List<JoinRequest> requests, List<MemberProfile> profiles, IntSet startingSlots) {
    IntSet claimedSlots = new IntOpenHashSet();
    joins.keySet().forEach(address -> claimedSlots.add(view.findLastSlot(address)));
    List<Admission> admissions = new ArrayList<>();
    int freeSlot = 0;
    for (JoinRequest request : requests) {
      int slot = view.findLastSlot(request.address());
      while (slot < 0) {
        slot = view.isOccupied(freeSlot) || claimedSlots.contains(freeSlot) ? -1 : freeSlot;
        freeSlot++;
      }
      if (slot < View.MAX_SLOT_COUNT) {
        MemberProfile profile = request.profile();
        if (!profiles.contains(profile)) {
          profiles.add(profile);
        }
        if (Objects.requireNonNull(joins.get(request.address())).isSlowStart()) {
          startingSlots.add(slot);
        }
        int profileIndex = profiles.indexOf(profile);
        admissions.add(
            isReturning(request)
                ? new Admission(slot, NodeAddress.NONE, 0, 0, request.joinId(), profileIndex)
                : new Admission(
                    slot,
                    request.address(),
                    request.machineId(),
                    request.memberId(),
                    request.joinId(),
                    profileIndex));
      }
    }
    return admissions;
  }
}
