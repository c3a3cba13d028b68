package io.kinetra.node.log;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.node.support.Release;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs the events of one loop: who suspected whom and why, views, failures and rejections. */
public final class LoggingEventSink implements EventSink {
  private static final Logger MEMBERSHIP = LoggerFactory.getLogger("io.kinetra.membership");
  private static final Logger ACTORS = LoggerFactory.getLogger("io.kinetra.actors");
  private static final Logger TRANSPORT = LoggerFactory.getLogger("io.kinetra.transport");
  private static final int MAX_LISTED_MEMBER_COUNT = 32;

  private final NodeAddress address;
  private final LogQueue queue;

  /** The level of what every core of a node learns, which only the first reports. */
  private final Level sharedLevel;

  private final LogThrottle failureThrottle = new LogThrottle(10);
  private final LogThrottle startThrottle = new LogThrottle(1_000);
  private final LogThrottle lossThrottle = new LogThrottle(20);
  private final LogThrottle rejectionThrottle = new LogThrottle(1);

  /** Creates the sink of one loop of the member at {@code address}. */
  public LoggingEventSink(NodeAddress address, Core core, LogQueue queue) {
    sharedLevel = core.index() == 0 ? Level.INFO : Level.DEBUG;
    this.address = address;
    this.queue = queue;
  }

  @Override
  public void onMember(
      long nowNanos,
      NodeAddress member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      NodeAddress reporter) {
    Level level = selectLevel(member, status, cause);
    if (MEMBERSHIP.isEnabledForLevel(level)) {
      queue.submit(
          () ->
              MEMBERSHIP
                  .atLevel(level)
                  .log(
                      "{} marks {} (incarnation {}.{}) {}: {}",
                      address.toString(),
                      member.equals(address) ? "itself" : member.toString(),
                      generation,
                      refutation,
                      toLowerCase(status),
                      describeCause(status, cause, reporter)));
    }
  }

  /** In a large cluster only first-hand evidence and verdicts are worth a line on every node. */
  private Level selectLevel(NodeAddress member, MemberStatus status, MemberCause cause) {
    return switch (cause) {
      case PROBE_TIMEOUT, REFUTATION -> Level.INFO;
      case SUSPICION_TIMEOUT -> Level.WARN;
      case VIEW -> member.equals(address) ? Level.INFO : Level.DEBUG;
      case GOSSIP, DIRECT_CONTACT -> status == MemberStatus.DEAD ? sharedLevel : Level.DEBUG;
    };
  }

  private static String describeCause(
      MemberStatus status, MemberCause cause, NodeAddress reporter) {
    String source = reporter.isNone() ? "another node" : reporter.toString();
    return switch (cause) {
      case VIEW -> status == MemberStatus.ALIVE ? "a view admitted it" : "a view removed it";
      case PROBE_TIMEOUT -> "its direct and indirect probes went unanswered";
      case SUSPICION_TIMEOUT -> "the suspicion was not refuted and a last contact failed";
      case GOSSIP -> "reported by " + source;
      case DIRECT_CONTACT -> "it sent a datagram with this incarnation";
      case REFUTATION -> "it refutes an accusation by " + source;
    };
  }

  @Override
  public void onView(long nowNanos, View previous, View view) {
    queue.submit(
        () ->
            MEMBERSHIP
                .atLevel(sharedLevel)
                .log(
                    "{} installs view {} with {} members; added {}, removed {}",
                    address.toString(),
                    view.getNumber(),
                    view.getMemberCount(),
                    describeDifference(view, previous),
                    describeDifference(previous, view)));
  }

  @Override
  public void onEviction(long nowNanos, Member member, String reason) {
    queue.submit(
        () ->
            MEMBERSHIP.warn(
                "{} evicts {} (generation {}): {}",
                address.toString(),
                member.address().toString(),
                member.generation(),
                reason));
  }

  @Override
  public void onImpairment(long nowNanos, Impairment impairment) {
    Level level = impairment == Impairment.NONE ? Level.INFO : Level.WARN;
    queue.submit(
        () ->
            MEMBERSHIP
                .atLevel(level)
                .log("{} finds that {}", address.toString(), impairment.describe()));
  }

  /** Lists the members of {@code view} that {@code other} does not contain. */
  private static String describeDifference(View view, View other) {
    List<String> addresses =
        IntStream.range(0, view.getSlotCount())
            .filter(
                slot ->
                    view.isOccupied(slot) && view.getGeneration(slot) != other.getGeneration(slot))
            .mapToObj(slot -> view.getAddress(slot).toString())
            .toList();
    return addresses.size() <= MAX_LISTED_MEMBER_COUNT
        ? addresses.toString()
        : addresses.size() + " members";
  }

  @Override
  public void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {
    Level level =
        stopReason == StopReason.LOST && lossThrottle.tryAdmit(nowNanos) ? Level.WARN : Level.DEBUG;
    if (ACTORS.isEnabledForLevel(level)) {
      queue.submit(
          () ->
              ACTORS
                  .atLevel(level)
                  .log(
                      "Actor {} with fencing token {} on {}: {}{}",
                      LogText.quote(kindName + "/" + key.getName()),
                      fencingToken,
                      address.toString(),
                      toLowerCase(event),
                      stopReason == null ? "" : " (" + toLowerCase(stopReason) + ")"));
    }
  }

  @Override
  public void onDrainGrace(long nowNanos, int actorCount, long endNanos) {
    queue.submit(
        () ->
            ACTORS.info(
                "The drain lets {} actors finish, for at most {} s",
                actorCount,
                (endNanos - nowNanos) / 1_000_000_000 + 1));
  }

  @Override
  public void onMoveFailure(
      long nowNanos, String kindName, ActorKey key, long fencingToken, String reason) {
    if (lossThrottle.tryAdmit(nowNanos)) {
      queue.submit(
          () ->
              ACTORS.error(
                  "Actor {} with fencing token {} did not move intact: {}",
                  LogText.quote(kindName + "/" + key.getName()),
                  fencingToken,
                  reason));
    }
  }

  @Override
  public void onStartFailure(long nowNanos, String kindName, ActorKey key, String cause) {
    if (startThrottle.tryAdmit(nowNanos)) {
      queue.submit(
          () ->
              ACTORS.error(
                  "Actor {} failed to start: {}",
                  LogText.quote(kindName + "/" + key.getName()),
                  LogText.escapeInvisible(cause)));
    }
  }

  @Override
  public void onApplicationFailure(long nowNanos, String subject, Throwable failure) {
    if (failureThrottle.tryAdmit(nowNanos)) {
      queue.submit(
          () ->
              ACTORS.error(
                  "{} threw an exception:{}",
                  LogText.quote(subject),
                  LogText.formatStackTrace(failure)));
    }
  }

  @Override
  public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
    String advice =
        switch (reason) {
          case UNAUTHENTICATED ->
              "the nodes share no key, or the sender used another address than"
                  + " the one that this node advertises";
          case INCOMPATIBLE_VERSION ->
              "the sender's release or ownership settings are incompatible with this node's Kinetra "
                  + Release.VERSION;
          case FOREIGN_CLUSTER -> "the sender belongs to another cluster";
          default -> null; // The other reasons are normal during faults and are only counted.
        };
    if (advice != null && rejectionThrottle.tryAdmit(nowNanos)) {
      queue.submit(
          () ->
              TRANSPORT.warn(
                  "{} rejects datagrams that name the source {} as {}: {}",
                  address.toString(),
                  source.toString(),
                  toLowerCase(reason),
                  advice));
    }
  }

  @Override
  public void onPathLimit(long nowNanos, NodeAddress peer, int maxLength) {
    if (rejectionThrottle.tryAdmit(nowNanos)) {
      queue.submit(
          () ->
              TRANSPORT.warn(
                  "The path from {} to {} loses long datagrams, so they are limited to {} bytes; check its MTU",
                  address,
                  peer,
                  maxLength));
    }
  }

  private static String toLowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
