package io.kinetra.core.data.hosting;

import io.kinetra.core.config.Config;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.migration.Arrivals;
import io.kinetra.core.data.migration.DepartureBuffers;
import io.kinetra.core.data.migration.Departures;
import io.kinetra.core.data.migration.Drain;
import io.kinetra.core.data.migration.HostSelector;
import io.kinetra.core.data.placement.PlacementPolicy;
import io.kinetra.core.data.placement.WorkCounters;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.random.SeededRandom;

/** Connects and drives the parts that move actors to and from this node. */
final class Moves implements PlacementPolicy.Counters {
  final HostSelector hosts;
  final Arrivals arrivals;
  final DepartureBuffers buffers;
  final Departures departures;
  final PlacementPolicy policy;
  private final HostedKinds kinds;
  final Drain drain;

  Moves(
      Config config,
      ClusterContext cluster,
      LoopTime time,
      DataSender sender,
      EventSink events,
      HostedKinds kinds,
      Router router,
      Directory directory,
      Registrar<HostedActor> registrar,
      DataOutput output,
      SeededRandom random) {
    this.kinds = kinds;

    hosts = new HostSelector(cluster);
    arrivals =
        new Arrivals(cluster, time, sender, kinds, directory, registrar, router.getResponder());
    buffers = new DepartureBuffers(config, cluster, time, arrivals);
    departures =
        new Departures(
            cluster, time, sender, events, kinds, router, directory, registrar, hosts, arrivals,
            buffers);
    policy =
        new PlacementPolicy(
            config,
            cluster,
            time,
            sender,
            events,
            router,
            registrar,
            hosts,
            departures,
            this,
            random);
    drain =
        new Drain(
            cluster,
            time,
            sender,
            kinds,
            router,
            registrar,
            hosts,
            departures,
            policy,
            events,
            output,
            config.get(DataConfig.REQUEST_TIMEOUT));
  }

  @Override
  public WorkCounters sumWork() {
    return kinds.sumWork();
  }

  @Override
  public long getMoveCount() {
    return departures.getMoveCount() + arrivals.getMoveCount();
  }

  void handleView(ShardTable previous) {
    departures.handleView();
    policy.handleView(previous);
  }

  void handleGenerationEnd() {
    departures.handleGenerationEnd();
    drain.handleGenerationEnd();
  }

  void poll() {
    policy.poll();
    drain.poll();
    departures.poll();
  }

  long getNextDeadlineNanos() {
    return Math.min(
        policy.getNextDeadlineNanos(),
        Math.min(drain.getNextDeadlineNanos(), departures.getNextDeadlineNanos()));
  }
}
