package io.kinetra.viewer.server;

import io.kinetra.trace.EventType;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.viewer.explain.HostHistory;
import io.kinetra.viewer.explain.Interval;
import java.util.ArrayList;
import java.util.List;

/**
 * Everything that one node ever believed about the cluster, from which the page computes the map at
 * any moment without a request.
 *
 * @param members rows of time, member, generation, refutation and status ordinal; a member of -1
 *     marks a process start, which empties the table
 * @param views rows of time, number and member count
 */
record ObserverHistory(int node, List<long[]> members, List<long[]> views, List<Interval> leases) {
  static ObserverHistory build(int node, HostHistory host) {
    ObserverHistory history =
        new ObserverHistory(node, new ArrayList<>(), new ArrayList<>(), host.leases());
    for (TraceEvent event : host.events()) {
      long timeNanos = event.getTimeNanos();
      if (event.getType() == EventType.MEMBER) {
        Records.MemberChange change = Records.MemberChange.read(event);
        if (change.member() != NodeAddresses.NO_NODE) {
          history.members.add(
              new long[] {
                timeNanos,
                change.member(),
                change.generation(),
                change.refutation(),
                change.status().ordinal()
              });
        }
      } else if (event.getType() == EventType.VIEW) {
        Records.ViewChange view = Records.ViewChange.read(event);
        history.views.add(new long[] {timeNanos, view.number(), view.memberCount()});
      } else if (event.getType() == EventType.PROCESS
          && Records.readProcessEvent(event) == ProcessEvent.START) {
        history.members.add(new long[] {timeNanos, NodeAddresses.NO_NODE, 0, 0, 0});
        history.views.add(new long[] {timeNanos, 0, 0});
      }
    }
    return history;
  }
}
