package io.kinetra.node;

import io.kinetra.core.DataStatus;
import io.kinetra.core.control.lifecycle.ControlStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.node.support.Release;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Queries both loops and combines their answers into a {@link NodeStatus}. */
final class StatusCollector {
  private static final int CONTROL_TIMEOUT_SECONDS = 5;
  private static final int DATA_TIMEOUT_SECONDS = 1;

  private StatusCollector() {}

  static CompletableFuture<NodeStatus> requestStatus(NodeRuntime runtime, boolean listsMembers) {
    CompletableFuture<@Nullable DataStatus> data =
        runtime
            .data
            .requestStatus()
            .orTimeout(DATA_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .handle((status, failure) -> status);
    return runtime
        .control
        .requestStatus()
        .orTimeout(CONTROL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenCombineAsync(
            data, (control, counters) -> createStatus(runtime, control, counters, listsMembers));
  }

  private static NodeStatus createStatus(
      NodeRuntime runtime, ControlStatus control, @Nullable DataStatus data, boolean listsMembers) {
    Map<RejectReason, Long> rejections = new EnumMap<>(RejectReason.class);
    for (RejectReason reason : RejectReason.values()) {
      rejections.put(
          reason,
          runtime.controlStack.getRejectionCount(reason)
              + runtime.dataStack.getRejectionCount(reason));
    }
    NodeSettings settings = runtime.settings;
    ClusterState state = control.state();
    String blocker = runtime.blockerLog.describeBlocker(control.blocker());
    String serviceProblems = String.join("; ", runtime.listServiceProblems());
    return new NodeStatus(
        settings.identity().address().toString(),
        settings.machine(),
        settings.zone(),
        ProcessHandle.current().pid(),
        control.phase(),
        HexFormat.of().toHexDigits(control.clusterId()),
        runtime.identity.clusterName(),
        control.clusterId() != 0,
        blocker.isEmpty() && control.isLeased() ? serviceProblems : blocker,
        control.blocker().isIncompatible() && !runtime.hasLeft,
        Release.VERSION,
        state.view().getNumber(),
        control.highestViewNumber(),
        state.view().getWireVersion(),
        NodeStatus.ProfileInfo.of(control.profile()),
        state.generation(),
        state.refutation(),
        control.isLeased(),
        runtime.isReady() && serviceProblems.isEmpty(),
        runtime.isDrainPending(),
        runtime.drainMonitor.getLastFailure(),
        TimeUnit.NANOSECONDS.toMillis(Math.max(0, state.fenceNanos() - runtime.clock.getAsLong())),
        settings.keyRing().get().getFingerprints(),
        listsMembers
            ? control.members().stream()
                .sorted(Comparator.comparing(entry -> entry.member().address()))
                .map(NodeStatus.MemberInfo::of)
                .toList()
            : List.of(),
        FailureDomains.of(state.view()),
        data,
        runtime.failures.getFailures(),
        rejections,
        runtime.controlStack.getSendFailureCount() + runtime.dataStack.getSendFailureCount(),
        runtime.watchdog.getBlockCount());
  }
}
