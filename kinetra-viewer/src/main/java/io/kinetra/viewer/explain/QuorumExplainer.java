package io.kinetra.viewer.explain;

import io.kinetra.trace.EventType;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
import java.util.BitSet;
import java.util.List;

/** Finds the periods in which no node holds a lease, so that every actor waits for a quorum. */
final class QuorumExplainer {
  /** The leases of a new cluster begin within this time. */
  private static final long MIN_OUTAGE_NANOS = 1_000_000_000;

  private QuorumExplainer() {}

  /** Reads nodes only until their leases cover {@code window}, which usually takes one or two. */
  static List<Step> explainOutages(TraceIndex index, List<TraceEvent> overview, Interval window) {
    List<Interval> outages = List.of(window);
    int nodeCount = index.getTrace().getManifest().nodeCount();
    for (int node = 0; node < nodeCount && !outages.isEmpty(); node++) {
      HostHistory host = HostHistory.read(index, node);
      outages =
          outages.stream()
              .flatMap(outage -> outage.subtract(host.leases()).stream())
              .flatMap(outage -> outage.subtract(host.gaps()).stream())
              .filter(outage -> outage.computeLengthNanos() >= MIN_OUTAGE_NANOS)
              .toList();
    }
    boolean isReplay = Provenance.isReplay(index);
    return outages.stream().map(outage -> describeOutage(overview, outage, isReplay)).toList();
  }

  private static Step describeOutage(List<TraceEvent> overview, Interval outage, boolean isReplay) {
    BitSet stoppedNodes = new BitSet();
    for (TraceEvent event : overview) {
      if (event.getType() == EventType.PROCESS && event.getTimeNanos() <= outage.startNanos()) {
        ProcessEvent change = Records.readProcessEvent(event);
        stoppedNodes.set(
            event.getNode(), change != ProcessEvent.START && change != ProcessEvent.RESUME);
      }
    }
    String text =
        "for "
            + EventText.formatSeconds(outage.computeLengthNanos())
            + (isReplay ? " no recorded node" : " no node")
            + " holds a lease, so every actor waits for a quorum of the hosts; "
            + (stoppedNodes.isEmpty()
                ? "all nodes run, but too few reach each other"
                : "down or paused: " + EventText.describeNodes(stoppedNodes));
    return new Step(outage.startNanos(), -1, Step.Kind.LEASE, text, true);
  }
}
