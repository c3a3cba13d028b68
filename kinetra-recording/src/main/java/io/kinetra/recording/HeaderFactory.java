package io.kinetra.recording;

import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Channel;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Creates the headers of segments, which relate the process's two clocks.
 *
 * @param clock the monotonic clock of the loops, in nanoseconds
 */
record HeaderFactory(LongSupplier clock, LongSupplier wallClockMillis, SystemClock systemClock) {
  SegmentHeader createFirst(
      NodeIdentity identity, Config config, Channel channel, boolean hasInputs, long startNanos) {
    String version = identity.profile().applicationVersion();
    return createNext(
        new SegmentHeader(
            ProcessHeader.of(identity, config, systemClock),
            channel,
            hasInputs,
            0,
            0,
            0,
            0,
            version),
        0,
        startNanos);
  }

  /** A loop read {@code startNanos} before it began its work, so the time since is subtracted. */
  SegmentHeader createNext(SegmentHeader previous, long firstEntryIndex, long startNanos) {
    long beforeNanos = clock.getAsLong();
    long wallMillis = wallClockMillis.getAsLong();
    long errorNanos = (clock.getAsLong() - beforeNanos) / 2;
    return new SegmentHeader(
        previous.process(),
        previous.channel(),
        previous.hasInputs(),
        firstEntryIndex,
        startNanos,
        wallMillis - TimeUnit.NANOSECONDS.toMillis(beforeNanos + errorNanos - startNanos),
        errorNanos,
        previous.applicationVersion());
  }
}
