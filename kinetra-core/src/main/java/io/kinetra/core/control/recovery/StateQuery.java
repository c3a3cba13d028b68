package io.kinetra.core.control.recovery;

import io.kinetra.core.control.Broadcast;
import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.wire.RecoveryMessages.Purpose;
import io.kinetra.core.wire.RecoveryMessages.StateReport;
import io.kinetra.core.wire.RecoveryMessages.StateRequest;
import io.kinetra.core.wire.RecoveryMessages.SurvivorSeal;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** One request to this process and a set of others, repeated until all report or it times out. */
final class StateQuery {
  /** Above the longest pause of a healthy process. */
  static final long TIMEOUT_NANOS = 2_500 * Durations.MILLISECOND;

  /** A first view of several members survives the loss, rollback or copy of one disk. */
  private static final int MAX_FOUNDER_COUNT = 7;

  private final NodeAddress selfAddress;
  private final StateResponder responder;
  private final StateRequest request;
  private final ObjectLinkedOpenHashSet<NodeAddress> pending;
  private final Object2ObjectLinkedOpenHashMap<NodeAddress, StateReport> reports =
      new Object2ObjectLinkedOpenHashMap<>();
  private final Broadcast broadcast;
  private final Broadcast survivorBroadcast;
  private final SurvivorList survivors;
  private final long deadlineNanos;
  private boolean isContended;

  StateQuery(
      long nowNanos,
      ControlContext context,
      StateResponder responder,
      StateRequest request,
      Collection<NodeAddress> addresses) {
    this(nowNanos, context, responder, request, addresses, SurvivorList.EMPTY);
  }

  /** Passes {@code survivors} to their hosts, unless {@code request} lists them. */
  StateQuery(
      long nowNanos,
      ControlContext context,
      StateResponder responder,
      StateRequest request,
      Collection<NodeAddress> addresses,
      SurvivorList survivors) {
    this.survivors = survivors;
    selfAddress = context.selfAddress();
    this.responder = responder;
    this.request = request;
    pending = new ObjectLinkedOpenHashSet<>(addresses);
    pending.remove(selfAddress);
    broadcast = new Broadcast(context.messenger());
    broadcast.start(request, pending, Broadcast.UNLIMITED);
    // Any other responder may run a release that cannot read this message.
    List<NodeAddress> survivorAddresses =
        survivors.listHosts().stream()
            .map(Survivor::address)
            .filter(address -> request.survivors().isEmpty() && broadcast.acknowledge(address))
            .toList();
    survivorBroadcast = new Broadcast(context.messenger());
    survivorBroadcast.start(
        new SurvivorSeal(survivors, request), survivorAddresses, Broadcast.UNLIMITED);
    pending.add(selfAddress);
    deadlineNanos = nowNanos + TIMEOUT_NANOS;
  }

  StateRequest getRequest() {
    return request;
  }

  long getStartNanos() {
    return deadlineNanos - TIMEOUT_NANOS;
  }

  boolean hasPurpose(Purpose purpose) {
    return request.purpose() == purpose;
  }

  /** Returns the reports so far, this node's first. */
  Map<NodeAddress, StateReport> getReports() {
    return reports;
  }

  List<NodeAddress> listSilentAddresses() {
    return List.copyOf(pending);
  }

  boolean isComplete() {
    return pending.isEmpty();
  }

  boolean isContended() {
    return isContended;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos >= deadlineNanos;
  }

  int getHighestViewNumber() {
    return reports.values().stream().mapToInt(StateReport::highestViewNumber).max().orElse(0);
  }

  /**
   * Returns this node and the first compatible responders, as members of {@code viewNumber}. If
   * some of them can vote, the others join later.
   */
  List<MemberRecord> selectFounders(int viewNumber, Collection<NodeAddress> unwritableAddresses) {
    // Their disks could not be a quorum of the first view, so they join it afterwards.
    Predicate<NodeAddress> isExcluded =
        address -> !address.equals(selfAddress) && unwritableAddresses.contains(address);
    boolean hasWritableVoter =
        reports.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getValue().isCompatible()
                        && canVote(entry.getValue())
                        && !unwritableAddresses.contains(entry.getKey()));
    boolean hasVoter =
        reports.values().stream().anyMatch(report -> report.isCompatible() && canVote(report));
    return getReports().entrySet().stream()
        .filter(entry -> entry.getValue().isCompatible())
        .filter(entry -> !hasWritableVoter || !isExcluded.test(entry.getKey()))
        .filter(
            entry -> !hasVoter || canVote(entry.getValue()) || entry.getKey().equals(selfAddress))
        .limit(MAX_FOUNDER_COUNT)
        .map(
            entry ->
                new MemberRecord(entry.getValue().sender().memberId(), entry.getKey(), viewNumber))
        .toList();
  }

  /** Returns those of {@code founders} that would vote in their view. */
  List<MemberRecord> selectVoters(List<MemberRecord> founders) {
    List<MemberRecord> voters =
        founders.stream()
            .filter(founder -> canVote(Objects.requireNonNull(reports.get(founder.address()))))
            .toList();
    return voters.isEmpty() ? founders : voters;
  }

  /** Release 0.4.0 without a cluster sends version 4, where only a founding gets its profile. */
  private boolean canVote(StateReport report) {
    return hasPurpose(Purpose.INITIALIZE) ? report.profile().canVote() : !report.cannotVote();
  }

  void handleReport(NodeAddress source, StateReport report) {
    if (report.nonce() == request.nonce() && pending.remove(source)) {
      broadcast.acknowledge(source);
      survivorBroadcast.acknowledge(source);
      reports.put(source, report);
      isContended |= report.isContending();
    }
  }

  /** Repeats the request, and returns whether the query has ended. */
  boolean poll(long nowNanos) {
    if (pending.contains(selfAddress)) {
      StateReport report = responder.answer(nowNanos, selfAddress, request, survivors);
      if (report != null) {
        handleReport(selfAddress, report);
        reports.putAndMoveToFirst(selfAddress, report);
      }
    }
    boolean hasEnded = isComplete() || isContended || isExpired(nowNanos);
    if (!hasEnded) {
      broadcast.poll(nowNanos);
      survivorBroadcast.poll(nowNanos);
    }
    return hasEnded;
  }

  long getNextDeadlineNanos() {
    return Math.min(
        deadlineNanos,
        Math.min(broadcast.getNextDeadlineNanos(), survivorBroadcast.getNextDeadlineNanos()));
  }
}
