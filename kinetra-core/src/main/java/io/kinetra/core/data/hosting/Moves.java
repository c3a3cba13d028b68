package io.kinetra.core.data.hosting;

import io.kinetra.core.config.Config;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.LoopTime;
import io.kinetra.core.data.migration.Arrivals;
import io.kinetra.core.data.migration.Departures;
import io.kinetra.core.data.migration.Drain;
import io.kinetra.core.data.migration.HostSelector;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.Responder;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.event.EventSink;

/** Connects and drives the parts that move actors to and from this node. */
final class Moves {
  final HostSelector hosts;
  final Arrivals arrivals;
  final Departures departures;
  private final Drain drain;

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
      DataOutput output) {
    Responder responder = router.getResponder();
    hosts = new HostSelector(cluster);
    arrivals = new Arrivals(cluster, sender, kinds, directory, registrar, responder);
    departures =
        new Departures(
            cluster, time, sender, events, kinds, router, responder, directory, registrar, hosts,
            arrivals);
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
            output,
            config.get(DataConfig.REQUEST_TIMEOUT));
  }

  void handleGenerationEnd() {
    departures.handleGenerationEnd();
    drain.handleGenerationEnd();
  }

  void poll() {
    drain.poll();
    departures.poll();
  }

  long getNextDeadlineNanos() {
    return Math.min(drain.getNextDeadlineNanos(), departures.getNextDeadlineNanos());
  }
}
