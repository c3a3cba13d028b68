package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * One breach of a promise.
 *
 * @param invariant {@code P2} to {@code P5}, {@code S1} to {@code S7}, or {@code run} if the run
 *     itself failed
 * @param timeNanos the run time of the breach
 * @param node the node at which it showed, or -1
 * @param name the actor that it concerns, if any
 */
public record Violation(
    String invariant,
    @JsonProperty("time_ns") long timeNanos,
    String message,
    int node,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String name) {}
