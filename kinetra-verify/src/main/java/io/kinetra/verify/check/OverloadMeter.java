package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.verify.check.CallCounts.Column;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.model.NodeRoles;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;

/** Counts the bystanders' requests to one shard of names by the role of the name's host. */
final class OverloadMeter {
  final CallCounts toBystanders = new CallCounts();
  final CallCounts toSlowHosts = new CallCounts();
  final FailedCalls bystanderFailures = new FailedCalls();
  final NodeCounts signs = new NodeCounts();

  /** The requests of all nodes to each slow host. */
  final NodeCounts bySlowHost = new NodeCounts();

  /** The replies of each host in the seconds in which it was not slow. */
  final Int2LongOpenHashMap fullSpeedReplyCounts = new Int2LongOpenHashMap();

  /** The requests of any node that were refused as overloaded, by host, or -1 if there is none. */
  final Int2LongOpenHashMap refusalCounts = new Int2LongOpenHashMap();

  private final Measurement measurement;
  private final NodeRoles roles;
  private final NameHosts hosts;

  OverloadMeter(Measurement measurement, NodeRoles roles, NameHosts hosts) {
    this.measurement = measurement;
    this.roles = roles;
    this.hosts = hosts;
  }

  void onReply(long nowNanos, int caller, long nameId, int host) {
    if (hosts.onReply(nameId, host)) {
      countCall(nowNanos, caller, host, Column.CALLS);
      int second = measurement.findSecond(nowNanos);
      if (second >= 0 && !roles.getRoles(second).slow().get(host)) {
        fullSpeedReplyCounts.addTo(host, 1);
      }
    }
  }

  void onFailure(NameEvent.Call call, FailedCalls.Path path) {
    boolean isOverloaded = call.refusal() == Refusal.OVERLOADED;
    if (isOverloaded) {
      signs.add(
          path.listKnownNodes().findFirst().orElseThrow(), path.second(), Column.OVERLOADED, 1);
    }
    // A machine that was cut off takes itself for a member until it learns of its eviction.
    if (call.isLookup() || (hosts.isFromReplies() && !call.isLeased())) {
      return;
    }
    int host = path.host();
    if (isOverloaded && measurement.contains(call.startNanos())) {
      refusalCounts.addTo(host, 1);
    }
    if (host >= 0) {
      countCall(call.startNanos(), call.node(), host, Column.CALLS);
      countCall(
          call.startNanos(), call.node(), host, isOverloaded ? Column.OVERLOADED : Column.FAILED);
      BitSet bystanders = roles.getRoles(path.second()).bystanders();
      if (!isOverloaded && bystanders.get(call.node()) && bystanders.get(host)) {
        bystanderFailures.add(path, 1, call);
      }
    }
  }

  private void countCall(long timeNanos, int caller, int host, Column column) {
    int second = measurement.findSecond(timeNanos);
    NodeRoles.Roles present = roles.getRoles(second);
    if (present.slow().get(host)) {
      bySlowHost.add(host, second, column, 1);
    }
    if (present.bystanders().get(caller) && present.bystanders().get(host)) {
      toBystanders.add(second, column, 1);
    } else if (present.bystanders().get(caller) && present.slow().get(host)) {
      toSlowHosts.add(second, column, 1);
    }
  }
}
