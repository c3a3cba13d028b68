package io.kinetra.replay;

import io.kinetra.trace.TraceWriter;
import java.util.function.Consumer;

/** An event that the replay itself adds to the trace, such as a divergence. */
record ExtraEvent(long timeNanos, int node, Consumer<TraceWriter> action) {}
