package io.kinetra.node;

import io.kinetra.core.DataStatus;
import io.kinetra.core.control.lifecycle.ControlStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodePhase;
import io.kinetra.node.loop.ChannelStack;
import io.kinetra.node.support.Release;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Queries all loops. The membership is the first core's, and the counters are sums. */
final class StatusCollector {
  private static final int CONTROL_TIMEOUT_SECONDS = 5;
  private static final int DATA_TIMEOUT_SECONDS = 1;

  private record CoreReport(CoreRuntime core, ControlStatus control, @Nullable DataStatus data) {}

  private StatusCollector() {}

  static CompletableFuture<NodeStatus> requestStatus(NodeRuntime runtime, boolean listsMembers) {
    List<CompletableFuture<CoreReport>> reports =
        runtime.cores.stream().map(StatusCollector::requestReport).toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            unused ->
                createStatus(
                    runtime, reports.stream().map(CompletableFuture::join).toList(), listsMembers));
  }

  private static CompletableFuture<CoreReport> requestReport(CoreRuntime core) {
    CompletableFuture<@Nullable DataStatus> data =
        core.data
            .requestStatus()
            .orTimeout(DATA_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .handle((status, failure) -> status);
    return core.control
        .requestStatus()
        .orTimeout(CONTROL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenCombine(data, (control, counters) -> new CoreReport(core, control, counters));
  }

  private static NodeStatus createStatus(
      NodeRuntime runtime, List<CoreReport> reports, boolean listsMembers) {
    ControlStatus control = reports.get(0).control();
    List<ChannelStack> stacks =
        runtime.cores.stream()
            .flatMap(core -> Stream.of(core.controlStack, core.dataStack))
            .toList();
    Map<RejectReason, Long> rejections = new EnumMap<>(RejectReason.class);
    for (RejectReason reason : RejectReason.values()) {
      rejections.put(
          reason, stacks.stream().mapToLong(stack -> stack.getRejectionCount(reason)).sum());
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
        runtime.firstCore.identity.clusterName(),
        control.clusterId() != 0,
        blocker.isEmpty() && control.isLeased()
            ? describeProblems(serviceProblems, reports)
            : blocker,
        control.blocker().isIncompatible() && !runtime.hasLeft(),
        Release.VERSION,
        state.view().getNumber(),
        control.highestViewNumber(),
        state.view().getWireVersion(),
        TimeUnit.NANOSECONDS.toMillis(state.view().getPauseSetting().getEffectivePauseNanos()),
        NodeStatus.ProfileInfo.of(control.profile()),
        state.generation(),
        state.refutation(),
        control.isLeased(),
        runtime.isReady() && serviceProblems.isEmpty(),
        runtime.isDrainPending(),
        runtime.drainMonitor.getLastFailure(),
        TimeUnit.NANOSECONDS.toMillis(Math.max(0, state.fenceNanos() - runtime.clock.getAsLong())),
        settings.keyRing().get().getFingerprints(),
        listsMembers ? listNodes(control.members()) : List.of(),
        reports.stream().map(StatusCollector::describeCore).toList(),
        FailureDomains.of(state.view()),
        sumData(reports),
        runtime.failures.getFailures(),
        rejections,
        stacks.stream().mapToLong(ChannelStack::getSendFailureCount).sum(),
        runtime.cores.stream().mapToLong(core -> core.watchdog.getBlockCount()).sum());
  }

  private static String describeProblems(String serviceProblems, List<CoreReport> reports) {
    String addresses =
        reports.stream()
            .filter(
                report ->
                    !report.control().isLeased() && report.control().phase() != NodePhase.LEFT)
            .map(report -> report.core().identity.address().toString())
            .collect(Collectors.joining(", "));
    return addresses.isEmpty() || !serviceProblems.isEmpty()
        ? serviceProblems
        : "its cores at " + addresses + " hold no lease yet; if that lasts, open their UDP ports";
  }

  /** A partial sum would make the totals fall, so there is none unless every core has answered. */
  private static @Nullable DataStatus sumData(List<CoreReport> reports) {
    List<DataStatus> parts =
        reports.stream().map(CoreReport::data).filter(Objects::nonNull).toList();
    return parts.size() < reports.size()
        ? null
        : parts.stream().reduce(StatusSums::add).orElseThrow();
  }

  private static NodeStatus.CoreInfo describeCore(CoreReport report) {
    DataStatus data = report.data();
    return new NodeStatus.CoreInfo(
        report.core().identity.address().toString(),
        report.control().phase(),
        report.control().state().generation(),
        report.control().isLeased(),
        data == null ? 0 : data.actorCount(),
        data == null ? 0 : data.handledCount());
  }

  private static List<NodeStatus.MemberInfo> listNodes(List<ControlStatus.MemberEntry> entries) {
    Map<NodeAddress, List<ControlStatus.MemberEntry>> entriesByProcess = new TreeMap<>();
    entries.stream()
        .sorted(Comparator.comparing(entry -> entry.member().address()))
        .forEach(
            entry ->
                entriesByProcess
                    .computeIfAbsent(
                        entry.member().profile().core().getProcessAddress(entry.member().address()),
                        unused -> new ArrayList<>())
                    .add(entry));
    return entriesByProcess.entrySet().stream()
        .map(process -> NodeStatus.MemberInfo.of(process.getKey(), process.getValue()))
        .toList();
  }
}
