package io.kinetra.sim.fabric;

import io.kinetra.scenario.BandwidthQueue;
import io.kinetra.sim.engine.Partition;
import io.kinetra.trace.TraceWriter;

/** One machine's network queues and cores, and what it shares with other machines. */
record Machine(
    int index,
    Partition partition,
    TraceWriter trace,
    SharedViews views,
    BandwidthQueue egress,
    BandwidthQueue ingress,
    CorePool cores) {}
