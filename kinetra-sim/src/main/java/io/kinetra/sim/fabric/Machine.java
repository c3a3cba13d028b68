package io.kinetra.sim.fabric;

import io.kinetra.sim.engine.Partition;
import io.kinetra.verify.scenario.BandwidthQueue;
import io.kinetra.verify.trace.TraceWriter;

/** What the nodes of one machine share: a partition, a trace stream and a network interface. */
record Machine(
    int index,
    Partition partition,
    TraceWriter trace,
    BandwidthQueue egress,
    BandwidthQueue ingress,
    SharedViews views) {}
