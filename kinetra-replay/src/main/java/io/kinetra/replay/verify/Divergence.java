package io.kinetra.replay.verify;

import io.kinetra.core.transport.Channel;
import io.kinetra.replay.source.RecordedProcess;

/**
 * The first difference between a loop's recorded and re-executed outputs since its last snapshot.
 *
 * @param localNanos the time on the process's own clock
 * @param entryIndex the position of the recorded entry among all entries of that loop
 * @param input the last input before the difference
 */
public record Divergence(
    RecordedProcess process,
    Channel channel,
    long localNanos,
    long entryIndex,
    String input,
    String expected,
    String actual) {}
