package io.kinetra.core.control.recovery;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.core.wire.RecoveryMessages.PeerInfo;
import io.kinetra.core.wire.RecoveryMessages.Purpose;
import io.kinetra.core.wire.RecoveryMessages.StateReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Founds a new cluster once every seed has reported that it knows none. A silent seed may be a
 * member, so the command stays pending until all have answered or a cluster is found. A seed that
 * hears from the nodes of a cluster does not take part.
 */
final class Initializer {
  private static final long RETRY_NANOS = 200 * Durations.MILLISECOND;

  /** In this time, an existing cluster sends to each of its seeds at least twice. */
  static final long LISTEN_NANOS = 2 * CoordinatorElection.INTERVAL_NANOS;

  private final ControlContext context;
  private final ClusterMemory memory;
  private final RecoveryHost host;
  private final StateResponder responder;
  private final ClusterEvidence evidence;
  private final long startNanos;
  private @Nullable StateQuery query;
  private long nextQueryNanos = Durations.NEVER;
  private long listenEndNanos;
  private int floorViewNumber;
  private Blocker blocker = Blocker.NONE;

  Initializer(
      long nowNanos,
      ControlContext context,
      ClusterMemory memory,
      RecoveryHost host,
      StateResponder responder,
      ClusterEvidence evidence) {
    startNanos = nowNanos;
    this.evidence = evidence;
    this.context = context;
    this.memory = memory;
    this.host = host;
    this.responder = responder;
  }

  Blocker getBlocker() {
    return blocker;
  }

  void initialize(long nowNanos, ControlCommand.Initialize command) {
    floorViewNumber = Math.max(floorViewNumber, ViewNumbers.toViewFloor(command.tokenFloor()));
    listenEndNanos =
        startNanos + (command.isFirstStart() ? 0 : command.seedDelayNanos() + LISTEN_NANOS);
    nextQueryNanos = Math.min(nextQueryNanos, Math.max(nowNanos, listenEndNanos));
  }

  boolean isListening(long nowNanos) {
    return nextQueryNanos != Durations.NEVER && nowNanos < listenEndNanos;
  }

  void handleReport(NodeAddress source, StateReport report) {
    if (query != null) {
      query.handleReport(source, report);
    }
  }

  void poll(long nowNanos) {
    if (memory.getStore().getClusterId() != 0 || !host.isActive()) {
      cancel();
    }
    if (query == null && nowNanos >= nextQueryNanos) {
      nextQueryNanos = nowNanos + RETRY_NANOS;
      if (memory.hasResolvedSeeds()) {
        List<NodeAddress> addresses = new ArrayList<>(memory.getSeeds());
        evidence.listAnnouncers(nowNanos).forEach(contact -> addresses.add(contact.address()));
        query =
            new StateQuery(
                nowNanos,
                context,
                responder,
                responder.createRequest(Purpose.INITIALIZE, 0, List.of()),
                addresses);
      }
    }
    StateQuery running = query;
    if (running != null && running.poll(nowNanos)) {
      query = null;
      nextQueryNanos = nowNanos + RETRY_NANOS;
      finishQuery(nowNanos, running);
    }
  }

  long getNextDeadlineNanos() {
    return query == null ? nextQueryNanos : query.getNextDeadlineNanos();
  }

  private void finishQuery(long nowNanos, StateQuery ended) {
    if (ended.getReports().values().stream()
        .map(StateReport::sender)
        .anyMatch(this::knowsCluster)) {
      cancel();
    } else if (ended.isExpired(nowNanos)) {
      blocker =
          ended.isComplete()
              ? Blocker.NONE
              : Blocker.of(Blocker.Reason.SILENT_SEEDS, ended.listSilentAddresses());
    } else if (ended.isContended()
        || responder.isPromisedToOther(nowNanos, context.selfAddress())) {
      // Rivals that hold each other's seeds succeed only after their promises have expired.
      nextQueryNanos =
          nowNanos + StateResponder.PROMISE_NANOS + context.random().nextLong(Durations.SECOND);
    } else {
      int viewNumber = Math.max(floorViewNumber, ended.getHighestViewNumber()) + 1;
      cancel();
      if (viewNumber <= View.MAX_NUMBER) {
        memory.setClusterId(context.random().nextLong() | 1);
        host.foundView(
            nowNanos,
            ended.selectFounders(viewNumber, List.of()),
            ended.getReports(),
            /* needsFence= */ false,
            /* isCommanded= */ true);
      }
    }
  }

  private boolean knowsCluster(PeerInfo peer) {
    return peer.clusterId() != 0 && peer.clusterName().equals(context.identity().clusterName());
  }

  private void cancel() {
    query = null;
    nextQueryNanos = Durations.NEVER;
    blocker = Blocker.NONE;
  }
}
