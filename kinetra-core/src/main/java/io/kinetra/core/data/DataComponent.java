package io.kinetra.core.data;

import io.kinetra.core.config.Config;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.event.EventSink;

/** A part of a data loop. It copies the shared collaborators, which saves a load on each use. */
public abstract class DataComponent {
  protected final DataContext context;
  protected final ClusterContext cluster;
  protected final LoopTime time;
  protected final DataSender sender;
  protected final EventSink events;
  protected final DataOutput output;
  protected final LinkLayer links;
  protected final Config config;

  protected DataComponent(DataContext context) {
    this.context = context;
    cluster = context.cluster();
    time = context.time();
    sender = context.sender();
    events = context.events();
    output = context.output();
    links = context.links();
    config = context.config();
  }
}
