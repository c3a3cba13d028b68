package io.kinetra.api;

import io.kinetra.core.codec.TraceParent;
import org.jspecify.annotations.Nullable;

/**
 * Records the spans of sampled traces. Add one to every node with {@link
 * ApplicationBuilder#addService}; the module {@code kinetra-opentelemetry} has an implementation.
 * Its methods run on any thread that runs actors, and must neither block nor throw.
 */
public interface Tracer extends Service {
  /** What a span measures. */
  enum SpanType {
    /** A request, a creation, a lookup or an effect, until its caller gets the outcome. */
    CALL,
    /** An actor's handler. */
    HANDLER,
    /** A wait in a mailbox, or for a write. */
    WAIT
  }

  /** A span that has begun. It never ends if its actor ends first. */
  interface Span {
    long getId();

    /** {@code failure} is null for a success. */
    void end(long epochNanos, @Nullable String failure);
  }

  /**
   * Returns null if the span is not sampled, which ends this branch of the trace. {@code actorName}
   * is empty for an effect.
   */
  @Nullable Span startSpan(
      TraceParent parent, SpanType type, String spanName, String actorName, long epochNanos);

  /**
   * Returns the calling thread's sampled span, which an embedded node's call continues, or null.
   */
  @Nullable TraceParent findCurrentParent();
}
