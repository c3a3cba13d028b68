package io.kinetra.core.control.recovery;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.CopySeparation;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Quorums;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import io.kinetra.core.wire.RecoveryMessages.Purpose;
import io.kinetra.core.wire.RecoveryMessages.RecoveryRequest;
import io.kinetra.core.wire.RecoveryMessages.StateReport;
import io.kinetra.core.wire.RecoveryMessages.StateRequest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Continues a cluster that has lost its quorum. Each of its two steps queries until two rounds have
 * equal reports, which then describe one instant between them. The inspection shows that no quorum
 * exists. The seal shows that no responder is a member, and that all but a minority with failed
 * disks have synced the founders of the next view. If the responders satisfy the {@link
 * RecoveryCondition}, or an operator has declared each missing node dead, no earlier view can
 * continue.
 */
final class RecoveryCoordinator {
  private static final int MAX_ROUND_COUNT = 4;

  /** How long an operator's command is retried once the earlier leases have ended. */
  private static final long COMMAND_TIMEOUT_NANOS = 15 * Durations.SECOND;

  private static final long RETRY_NANOS = 500 * Durations.MILLISECOND;

  /**
   * Lets the seals of a failed attempt expire, because a sealed process drops an operator's
   * command.
   */
  private static final long DISK_RETRY_NANOS = 3 * StateResponder.PROMISE_NANOS;

  /** Longer than an election and a recovery by another process take. */
  private static final long YIELD_NANOS = 4 * StateQuery.TIMEOUT_NANOS;

  private static final long SURVEY_DELAY_NANOS = 3 * Durations.SECOND;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final RecoveryHost host;
  private final StateResponder responder;
  private final CoordinatorElection election;
  private final RecoveryCondition condition;
  private final RecoveryEpochs epochs;
  private @Nullable StateQuery query;
  private @Nullable StateQuery previousQuery;
  private int roundCount;
  private List<NodeAddress> unsyncedAddresses = List.of();

  /** The processes whose disks made the last seal fail. */
  private List<NodeAddress> unwritableAddresses = List.of();

  /** The number of peers for which {@link #isSurveyDue} has been, or will be, true once. */
  private int surveyedCount;

  private long surveyNanos = Durations.NEVER;

  private boolean isForced;
  private boolean isCommanded;

  /** The nodes that the operator's last command has declared dead. */
  private List<NodeAddress> deadAddresses = List.of();

  /** When every lease that was issued before the operator's command has ended. */
  private long earlierLeaseEndNanos = Durations.DISTANT_PAST;

  private long retryNanos = Durations.NEVER;
  private long nextAutomaticNanos = Durations.DISTANT_PAST;
  private long yieldEndNanos = Durations.DISTANT_PAST;
  private int floorViewNumber;

  /** The number of a seal that founded no view. A retry reuses it, so numbers are not used up. */
  private int unusedSealNumber;

  RecoveryCoordinator(
      ControlContext context,
      ClusterMemory memory,
      RecoveryHost host,
      StateResponder responder,
      CoordinatorElection election) {
    this.context = context;
    this.memory = memory;
    this.host = host;
    this.responder = responder;
    this.election = election;
    condition = new RecoveryCondition(memory, context.identity().isSeedListComplete());
    epochs = new RecoveryEpochs(context, memory, host);
  }

  MissingMembers findMissingMembers() {
    return election.findMissingMembers(condition);
  }

  /**
   * Starts a recovery that continues only if every missing node is in {@code declaredAddresses}.
   */
  void recover(long nowNanos, int floorNumber, List<NodeAddress> declaredAddresses) {
    deadAddresses = declaredAddresses;
    floorViewNumber = Math.max(floorViewNumber, floorNumber);
    earlierLeaseEndNanos = nowNanos + memory.getStore().getLeaseBoundNanos();
    retryNanos = nowNanos;
  }

  void handleReport(NodeAddress source, StateReport report) {
    if (query != null) {
      query.handleReport(source, report);
    }
  }

  /** Continues as a side of one. With an empty disk, a member must show that the cluster exists. */
  void foundSide(long nowNanos, Joiner joiner) {
    StateStore store = memory.getStore();
    Blocker.Reason reason = election.getBlocker(nowNanos).reason();
    boolean canFound =
        (store.getClusterId() != 0 || joiner.hasContact())
            && reason != Blocker.Reason.WIRE_VERSION
            && reason != Blocker.Reason.NOT_UPGRADED;
    if (query == null && canFound && nowNanos >= yieldEndNanos) {
      floorViewNumber = Math.max(floorViewNumber, joiner.getSeenViewNumber());
      isCommanded = false;
      isForced = true;
      startStep(nowNanos, responder.createRequest(Purpose.INSPECT, 0, List.of()), List.of());
    }
  }

  /**
   * Advances the election and the current step.
   *
   * @param mayBeSuperseded whether the seeds may have moved on to another cluster, beside which
   *     this one must not continue
   */
  void poll(long nowNanos, boolean mayBeSuperseded) {
    boolean isIdle = !host.isActive() || host.getState().isLeased(nowNanos);
    boolean isElected = false;
    memory.getStore().setYielding(nowNanos < yieldEndNanos);
    if (isIdle || memory.getClusterId() == 0) {
      election.stop();
    } else if (election.poll(nowNanos, condition)) {
      isElected = mayRecoverAutomatically(nowNanos);
    }
    if (isIdle || mayBeSuperseded || responder.isPromisedToOther(nowNanos, context.selfAddress())) {
      query = null;
      previousQuery = null;
      host.setSealing(responder.isSealed(nowNanos));
      retryNanos = keepsCommand(nowNanos) ? host.getState().leaseExpiryNanos() : Durations.NEVER;
      return;
    }
    if (query == null && (isElected || nowNanos >= retryNanos)) {
      isCommanded =
          retryNanos != Durations.NEVER && nowNanos < earlierLeaseEndNanos + COMMAND_TIMEOUT_NANOS;
      isForced = isCommanded;
      retryNanos = isCommanded ? nowNanos + RETRY_NANOS : Durations.NEVER;
      if (isElected || (isCommanded && memory.getClusterId() != 0)) {
        startStep(
            nowNanos,
            responder.createRequest(Purpose.INSPECT, 0, List.of()),
            listAddresses(isCommanded));
      }
    }
    advanceQuery(nowNanos);
  }

  private void advanceQuery(long nowNanos) {
    if (query == null && isSurveyDue(nowNanos)) {
      isCommanded = false;
      isForced = false;
      startStep(
          nowNanos, responder.createRequest(Purpose.INSPECT, 0, List.of()), listAddresses(false));
    }
    while (query != null && pollQuery(nowNanos, query)) {
      StateQuery ended = query;
      query = null;
      retryNanos = retryNanos == Durations.NEVER ? retryNanos : nowNanos + RETRY_NANOS;
      finishRound(nowNanos, ended);
    }
    updateSealing(nowNanos);
  }

  /** An operator's command exists only in this process, until it is carried out or given up. */
  private void updateSealing(long nowNanos) {
    host.setSealing(
        (query != null && query.hasPurpose(Purpose.SEAL))
            || retryNanos != Durations.NEVER
            || responder.isSealed(nowNanos));
  }

  private boolean pollQuery(long nowNanos, StateQuery running) {
    updateSealing(nowNanos);
    return running.poll(nowNanos);
  }

  /**
   * A coordinator that waits for an operator inspects the others once, because their candidates are
   * missing too. Otherwise it would refuse a command that names all nodes that it has listed.
   */
  private boolean isSurveyDue(long nowNanos) {
    int peerCount = election.isAwaitingOperator(nowNanos) ? election.countPeers() : 0;
    if (peerCount != surveyedCount) {
      surveyedCount = peerCount;
      surveyNanos = peerCount == 0 ? Durations.NEVER : nowNanos + SURVEY_DELAY_NANOS;
    }
    boolean isDue = nowNanos >= surveyNanos;
    surveyNanos = isDue ? Durations.NEVER : surveyNanos;
    return isDue;
  }

  long getNextDeadlineNanos() {
    return Math.min(
        election.getNextDeadlineNanos(), query == null ? retryNanos : query.getNextDeadlineNanos());
  }

  /** A lease outlasts the loss of the quorum, so only one from after the command cancels it. */
  private boolean keepsCommand(long nowNanos) {
    return retryNanos != Durations.NEVER
        && host.getState().isLeased(nowNanos)
        && host.getState().leaseExpiryNanos() <= earlierLeaseEndNanos;
  }

  private boolean mayRecoverAutomatically(long nowNanos) {
    Joiner joiner = host.getJoiner();
    return nowNanos >= nextAutomaticNanos && (joiner == null || !joiner.hasServingContact());
  }

  private List<NodeAddress> listAddresses(boolean includesSilentNodes) {
    List<NodeAddress> addresses = new ArrayList<>(election.listMemberIds().keySet());
    if (includesSilentNodes) {
      addresses.addAll(memory.getSeeds());
      memory.getStore().listMembers().forEach(member -> addresses.add(member.address()));
      memory.getStore().listCandidates().forEach(candidate -> addresses.add(candidate.address()));
    }
    return addresses;
  }

  private void startStep(long nowNanos, StateRequest request, Collection<NodeAddress> addresses) {
    roundCount = 1;
    unsyncedAddresses = List.of();
    previousQuery = null;
    query = new StateQuery(nowNanos, context, responder, request, addresses);
  }

  private void finishRound(long nowNanos, StateQuery ended) {
    Map<NodeAddress, StateReport> reports = ended.getReports();
    if (reports.values().stream().anyMatch(StateReport::isLeased)) {
      retryNanos = ended.getStartNanos() < earlierLeaseEndNanos ? retryNanos : Durations.NEVER;
      return;
    }
    boolean isSeal = ended.hasPurpose(Purpose.SEAL);
    // A responder that has restarted since it synced the number refuses it from then on.
    unusedSealNumber = isSeal && ended.isContended() ? 0 : unusedSealNumber;
    if (isSeal && roundCount == 1 && !ended.isContended() && !ended.isComplete()) {
      unsyncedAddresses = ended.listSilentAddresses();
      repeatRound(nowNanos, ended);
      return;
    }
    if (ended.isContended()
        || (isSeal ? !ended.isComplete() : isQuorumPossible(reports.values()))) {
      return;
    }
    if (isCommanded && (nowNanos < yieldEndNanos || !hasNewestView(reports.values()))) {
      forwardCommand(nowNanos, reports);
    } else if (isCommanded ? isConfirmed(reports) : isForced || includesEveryMember(reports)) {
      advanceStep(nowNanos, ended);
    }
  }

  /** Repeats the round {@code ended}, or ends its step if it equals the previous one. */
  private void advanceStep(long nowNanos, StateQuery ended) {
    Map<NodeAddress, StateReport> reports = ended.getReports();
    if (previousQuery != null && hasSameMemberships(previousQuery.getReports(), reports)) {
      if (ended.hasPurpose(Purpose.SEAL)) {
        foundView(nowNanos, ended);
      } else if (mustYield(reports.values())) {
        yieldEndNanos = nowNanos + YIELD_NANOS;
        nextAutomaticNanos = yieldEndNanos;
        if (isCommanded) {
          forwardCommand(nowNanos, reports);
        }
      } else {
        startSeal(nowNanos, ended);
      }
    } else if (roundCount < MAX_ROUND_COUNT) {
      previousQuery = ended;
      repeatRound(nowNanos, ended);
    }
  }

  /**
   * Returns whether this process first lets another one coordinate. Its view would refuse most
   * responders if their types or settings, which differ from its own, conflict with them.
   */
  private boolean mustYield(Collection<StateReport> reports) {
    return (!isForced || isCommanded)
        && yieldEndNanos == Durations.DISTANT_PAST
        && !memory.getStore().hasJoined()
        && 2 * reports.stream().filter(StateReport::isCompatible).count() < reports.size();
  }

  /**
   * Passes the operator's command to the responder with the newest view, which alone knows who is
   * missing. While this process yields, only those with other types or settings count.
   */
  private void forwardCommand(long nowNanos, Map<NodeAddress, StateReport> reports) {
    boolean isYielding = nowNanos < yieldEndNanos;
    NodeAddress target = NodeAddress.NONE;
    int targetViewNumber = -1;
    for (Map.Entry<NodeAddress, StateReport> entry : reports.entrySet()) {
      PeerInfo peer = entry.getValue().sender();
      if (peer.viewNumber() > targetViewNumber
          && peer.wireVersion() >= WireVersions.OLDEST_ACTIVE
          && !(isYielding && entry.getValue().isCompatible())) {
        target = entry.getKey();
        targetViewNumber = peer.viewNumber();
      }
    }
    if (!target.isNone()) {
      context.send(
          target,
          new RecoveryRequest(
              context.identity().clusterName(),
              memory.getClusterId(),
              floorViewNumber,
              deadAddresses));
    }
  }

  private void repeatRound(long nowNanos, StateQuery ended) {
    StateRequest request = ended.getRequest();
    List<NodeAddress> addresses = new ArrayList<>(ended.getReports().keySet());
    addresses.addAll(unsyncedAddresses);
    SurvivorList survivors =
        ended.hasPurpose(Purpose.SEAL) && !isForced
            ? listSurvivors(ended.getReports())
            : SurvivorList.EMPTY;
    roundCount++;
    query =
        new StateQuery(
            nowNanos,
            context,
            responder,
            responder.createRequest(
                request.purpose(),
                request.sealNumber(),
                request.founders(),
                memory.getStore().getWireVersion() < WireVersions.V7
                    ? survivors.listHosts()
                    : List.of(),
                !unsyncedAddresses.isEmpty()),
            addresses,
            survivors);
  }

  /**
   * Returns none if a disk is missing, since that may have synced a weaker {@link CopySeparation}.
   */
  private SurvivorList listSurvivors(Map<NodeAddress, StateReport> reports) {
    if (!hasNewestView(reports.values()) || !condition.hasEveryDisk(collectMemberIds(reports))) {
      return SurvivorList.EMPTY;
    }
    StateStore store = memory.getStore();
    int weakenedNumber =
        reports.values().stream().mapToInt(StateReport::weakenedViewNumber).max().orElse(0);
    int membershipNumber = store.findMembershipViewNumber();
    // Under wire version 6, a host cannot catch up with the views that it has missed.
    boolean canCatchUp = store.getWireVersion() >= WireVersions.V7;
    int oldestNumber = canCatchUp ? 1 : Math.max(membershipNumber, weakenedNumber + 1);
    List<SurvivorList.Entry> entries = new ArrayList<>();
    reports.forEach(
        (address, report) -> {
          PeerInfo peer = report.sender();
          if (report.mayHaveCopies()
              && peer.viewNumber() >= oldestNumber
              && peer.maxWireVersion() >= store.getWireVersion()) {
            entries.add(
                new SurvivorList.Entry(new Survivor(address, report.joinId()), peer.viewNumber()));
          }
        });
    SurvivorList list =
        new SurvivorList(entries, membershipNumber, weakenedNumber, store.encodeLastSteps());
    return canCatchUp ? list : SurvivorList.ofCurrentHosts(list.listHosts());
  }

  private void startSeal(long nowNanos, StateQuery inspection) {
    int highestNumber = Math.max(floorViewNumber, inspection.getHighestViewNumber());
    if (highestNumber != unusedSealNumber || highestNumber == 0) {
      unusedSealNumber = ViewNumbers.jumpForRecovery(highestNumber, context.random());
    }
    List<MemberRecord> founders =
        inspection.selectFounders(unusedSealNumber + 1, unwritableAddresses);
    if (unusedSealNumber < View.MAX_NUMBER
        && !founders.isEmpty()
        && founders.get(0).address().equals(context.selfAddress())) {
      startStep(
          nowNanos,
          responder.createRequest(
              Purpose.SEAL, unusedSealNumber, inspection.selectVoters(founders)),
          inspection.getReports().keySet());
    }
  }

  private void foundView(long nowNanos, StateQuery seal) {
    StateRequest request = seal.getRequest();
    // A process with another disk may have taken a founder's address since the inspection.
    boolean hasSameFounders =
        request.founders().stream()
            .allMatch(
                founder -> {
                  StateReport report = seal.getReports().get(founder.address());
                  return report != null && report.sender().memberId() == founder.memberId();
                });
    // A disk that has missed the seal is a stale one, and such disks must be no quorum of either
    // view.
    if (!isForced
        && !unsyncedAddresses.isEmpty()
        && (isHalfUnsynced(memory.getStore().listMembers(), seal)
            || isHalfUnsynced(request.founders(), seal))) {
      election.reportUnwritableDisks(unsyncedAddresses);
      unwritableAddresses = unsyncedAddresses;
      nextAutomaticNanos = nowNanos + DISK_RETRY_NANOS;
    } else if (hasSameFounders
        && responder.isSealedBy(context.selfAddress(), request.sealNumber())) {
      retryNanos = Durations.NEVER;
      previousQuery = null;
      unwritableAddresses = List.of();
      if (isCommanded) {
        epochs.beginNextEpoch();
      }
      host.foundView(
          nowNanos, listFounders(seal), seal.getReports(), /* needsFence= */ true, isCommanded);
    }
  }

  /** A seal omits a coordinator that will not vote, so that no later recovery waits for it. */
  private List<MemberRecord> listFounders(StateQuery seal) {
    List<MemberRecord> founders = new ArrayList<>(seal.getRequest().founders());
    NodeAddress self = context.selfAddress();
    if (!founders.get(0).address().equals(self)) {
      long memberId = Objects.requireNonNull(seal.getReports().get(self)).sender().memberId();
      founders.add(0, new MemberRecord(memberId, self, founders.get(0).viewNumber()));
    }
    return founders;
  }

  /** Returns whether the disks of at least half of {@code members} have not synced {@code seal}. */
  private boolean isHalfUnsynced(List<MemberRecord> members, StateQuery seal) {
    LongSet unsyncedIds = new LongOpenHashSet();
    for (NodeAddress address : unsyncedAddresses) {
      unsyncedIds.add(Objects.requireNonNull(seal.getReports().get(address)).sender().memberId());
    }
    return 2 * members.stream().filter(member -> unsyncedIds.contains(member.memberId())).count()
        >= members.size();
  }

  /** A cluster that this process has only heard of may have lost every disk since. */
  private boolean isConfirmed(Map<NodeAddress, StateReport> reports) {
    return reports.values().stream().anyMatch(report -> report.sender().clusterId() != 0)
        && new ObjectOpenHashSet<>(deadAddresses)
            .containsAll(condition.listMissing(collectMemberIds(reports)));
  }

  private boolean includesEveryMember(Map<NodeAddress, StateReport> reports) {
    Object2LongOpenHashMap<NodeAddress> memberIds = collectMemberIds(reports);
    return hasNewestView(reports.values())
        && condition.findBlocker(memberIds).reason() == Blocker.Reason.NONE;
  }

  private boolean hasNewestView(Collection<StateReport> reports) {
    int viewNumber = memory.getStore().getViewNumber();
    return reports.stream().allMatch(report -> report.sender().viewNumber() <= viewNumber);
  }

  /** Returns the responders' member ids, and adds their candidates to this process's. */
  private Object2LongOpenHashMap<NodeAddress> collectMemberIds(
      Map<NodeAddress, StateReport> reports) {
    Object2LongOpenHashMap<NodeAddress> memberIds = new Object2LongOpenHashMap<>();
    for (Map.Entry<NodeAddress, StateReport> entry : reports.entrySet()) {
      memberIds.put(entry.getKey(), entry.getValue().sender().memberId());
      memory.getStore().addCandidates(entry.getValue().candidates());
    }
    return memberIds;
  }

  /** Returns whether each responder is in the same view, or the same join attempt, in both. */
  private static boolean hasSameMemberships(
      Map<NodeAddress, StateReport> earlier, Map<NodeAddress, StateReport> later) {
    return earlier.entrySet().stream()
        .allMatch(
            entry -> {
              StateReport report = later.get(entry.getKey());
              return report != null
                  && report.memberViewNumber() == entry.getValue().memberViewNumber()
                  && report.joinId() == entry.getValue().joinId();
            });
  }

  /**
   * Returns whether the responders that are voters can still decide views by themselves. One in an
   * earlier view may have been evicted since, which the stored view shows if it is the newest.
   */
  private boolean isQuorumPossible(Collection<StateReport> reports) {
    StateStore store = memory.getStore();
    int newestNumber = reports.stream().mapToInt(StateReport::memberViewNumber).max().orElse(0);
    LongSet storedIds =
        LongOpenHashSet.toSet(store.listMembers().stream().mapToLong(MemberRecord::memberId));
    List<StateReport> members =
        reports.stream()
            .filter(report -> report.memberViewNumber() > 0 && !report.isNonVoter())
            .filter(
                report ->
                    newestNumber != store.getViewNumber()
                        || storedIds.contains(report.sender().memberId()))
            .toList();
    return members.stream()
        .max(Comparator.comparingInt(StateReport::memberViewNumber))
        .filter(
            newest ->
                Quorums.isQuorum(
                    members.size(),
                    members.stream().anyMatch(StateReport::isOldest),
                    newest.memberCount()))
        .isPresent();
  }
}
