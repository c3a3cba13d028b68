package io.kinetra.core.data.hosting;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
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
import io.kinetra.core.random.SeededRandom;

/** Connects and drives the parts that move actors to and from this node. */
final class Moves extends DataComponent implements PlacementPolicy.Counters {
  final HostSelector hosts;
  final Arrivals arrivals;
  final DepartureBuffers buffers;
  final Departures departures;
  final PlacementPolicy policy;
  private final HostedKinds kinds;
  final Drain drain;

  Moves(
      DataContext context,
      HostedKinds kinds,
      Router router,
      Directory directory,
      Registrar<HostedActor> registrar,
      SeededRandom random) {
    super(context);
    this.kinds = kinds;

    hosts = new HostSelector(cluster);
    arrivals = new Arrivals(context, kinds, directory, registrar, router.getResponder());
    buffers = new DepartureBuffers(context, arrivals);
    departures =
        new Departures(context, kinds, router, directory, registrar, hosts, arrivals, buffers);
    policy = new PlacementPolicy(context, router, registrar, hosts, departures, this, random);
    drain = new Drain(context, kinds, router, registrar, hosts, departures, policy);
  }

  @Override
  public WorkCounters sumWork() {
    return kinds.sumWork();
  }

  @Override
  public long getMoveCount() {
    return departures.getMoveCount() + arrivals.getMoveCount();
  }

  void handleView(ShardTable previous, boolean hasLostShards) {
    departures.handleView();
    policy.handleView(previous, hasLostShards);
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
