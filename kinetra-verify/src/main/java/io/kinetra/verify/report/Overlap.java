package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Two activations of one name that ran at once.
 *
 * @param timeNanos when the second began to run
 * @param node the host of the second
 */
public record Overlap(@JsonProperty("time_ns") long timeNanos, String name, int node) {}
