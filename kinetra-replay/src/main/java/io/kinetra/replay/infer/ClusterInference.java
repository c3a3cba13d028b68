package io.kinetra.replay.infer;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.merge.ViewSurvey;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.ProcessLayout;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Gives a scenario the roles, the processes and the settings that the recorded views show. */
final class ClusterInference {
  private final ClusterHistory history;
  private final long originNanos;
  private final List<String> caveats;

  ClusterInference(ClusterHistory history, long originNanos, List<String> caveats) {
    this.history = history;
    this.originNanos = originNanos;
    this.caveats = caveats;
  }

  Scenario applyTo(Scenario scenario) {
    ClusterSpec cluster = inferLayout(scenario.cluster());
    List<Integer> nonHosts = listNodes(views -> views.nonHosts);
    if (!nonHosts.isEmpty()) {
      cluster = cluster.withNonHosts(new Selection.Nodes(nonHosts));
    }
    List<Fault> faults = new ArrayList<>(inferSettingChanges(scenario));
    for (Fault fault : scenario.faults()) {
      if (!repeatsFirstCore(fault, cluster)) {
        faults.add(fault);
      }
    }
    faults.removeIf(fault -> fault.atNanos() >= scenario.durationNanos());
    faults.sort(Comparator.comparingLong(Fault::atNanos));
    if (history.processes().stream()
            .map(process -> process.process().readConfig(CoreConfigKeys.ALL).getOverrides())
            .distinct()
            .count()
        > 1) {
      caveats.add("the processes' configurations differ, and the scenario has the first one's");
    }
    return scenario.withCluster(cluster).withFaults(faults);
  }

  private List<Integer> listNodes(Function<ViewSurvey, Set<NodeAddress>> members) {
    Set<NodeAddress> all = new HashSet<>();
    history.processes().forEach(process -> all.addAll(members.apply(process.views())));
    return IntStream.range(0, history.addresses().size())
        .filter(node -> all.contains(history.addresses().get(node)))
        .boxed()
        .toList();
  }

  private ClusterSpec inferLayout(ClusterSpec cluster) {
    long machineCount =
        history.processes().stream()
            .map(process -> List.of(getMachineId(process), cluster.getMachine(process.node())))
            .distinct()
            .count();
    if (machineCount != cluster.machineCount()) {
      caveats.add("the scenario divides the nodes evenly among the machines, unlike the cluster");
    }
    List<Integer> furtherCores = listNodes(views -> views.furtherCores);
    if (furtherCores.isEmpty()) {
      return cluster;
    }
    int coreCount = 1;
    int runLength = 1;
    for (int node = 0; node < cluster.nodeCount(); node++) {
      runLength = furtherCores.contains(node) ? runLength + 1 : 1;
      coreCount = Math.max(coreCount, runLength);
    }
    ClusterSpec withCores = cluster.withLayout(new ProcessLayout(coreCount, false));
    if (IntStream.range(0, cluster.nodeCount())
        .allMatch(node -> furtherCores.contains(node) == (withCores.getCore(node).index() > 0))) {
      return withCores;
    }
    caveats.add(
        "the processes differ in node.cores, so the scenario makes each core a process that votes");
    return cluster;
  }

  private static int getMachineId(ProcessHistory process) {
    return process.process().getHeader().process().machineId();
  }

  /** A fault of a process hits all its cores. */
  private static boolean repeatsFirstCore(Fault fault, ClusterSpec cluster) {
    FaultEffect effect = fault.effect();
    return (effect instanceof FaultEffect.Crash
            || effect instanceof FaultEffect.Leave
            || effect instanceof FaultEffect.Pause)
        && cluster.getFixedNodes(((FaultEffect.OnNodes) effect).nodes()).stream()
            .allMatch(node -> cluster.getCore(node).index() > 0);
  }

  private List<Fault> inferSettingChanges(Scenario scenario) {
    record Change(long timeNanos, ViewSurvey.Settings settings) {}
    SortedMap<Integer, Change> changesByViewNumber = new TreeMap<>();
    for (ProcessHistory process : history.processes()) {
      for (ViewSurvey.Settings settings : process.views().settings) {
        changesByViewNumber.merge(
            settings.viewNumber(),
            new Change(process.clock().toRunTime(settings.localNanos()), settings),
            (first, second) -> first.timeNanos() <= second.timeNanos() ? first : second);
      }
    }
    List<Fault> faults = new ArrayList<>();
    Set<Integer> wireVersions = new HashSet<>();
    long maxPauseNanos = scenario.config().get(TimeoutConfig.MAX_PAUSE);
    for (Change change : changesByViewNumber.values()) {
      long timeNanos = change.timeNanos() - originNanos;
      if (timeNanos <= 0) {
        wireVersions.clear();
      }
      wireVersions.add(change.settings().wireVersion());
      // Views before wire version 6 do not carry the setting.
      if (change.settings().wireVersion() > 0
          && change.settings().maxPauseNanos() != maxPauseNanos) {
        maxPauseNanos = change.settings().maxPauseNanos();
        faults.removeIf(earlier -> timeNanos <= 0);
        faults.add(
            Faults.createAction(timeNanos, new FaultEffect.MaxPause(Selection.ALL, maxPauseNanos)));
      }
    }
    if (wireVersions.size() > 1) {
      caveats.add("the cluster changed its wire version, and the scenario does not");
    }
    return faults;
  }
}
