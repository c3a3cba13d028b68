package io.kinetra.core.data;

import io.kinetra.core.config.Config;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.event.EventSink;

/** The collaborators that all parts of one data loop share. */
public record DataContext(
    Config config,
    LoopTime time,
    ClusterContext cluster,
    LinkLayer links,
    DataSender sender,
    EventSink events,
    DataOutput output) {
  public static DataContext create(
      Config config, LinkLayer links, EventSink events, DataOutput output, long nowNanos) {
    LoopTime time = new LoopTime(nowNanos);
    ClusterContext cluster = new ClusterContext(time, links);
    return new DataContext(
        config, time, cluster, links, new DataSender(cluster, links, time), events, output);
  }
}
