package io.kinetra.core;

import java.util.List;
import java.util.Map;

/**
 * A decoded datagram, for traces.
 *
 * @param generation the sender's generation, or 0 if the header is unreadable
 * @param messages one map of fields for each message, each with a {@code type}
 */
public record DatagramDescription(
    int generation, int refutation, List<Map<String, Object>> messages) {}
