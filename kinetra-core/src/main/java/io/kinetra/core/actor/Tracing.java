package io.kinetra.core.actor;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Service;
import io.kinetra.api.Tracer;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.TraceParent;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows a sampled trace through messages, calls and their callbacks. The trace of the running
 * code is in its {@link ActorExecutor}. A trace changes no output but the stamp, so a replay needs
 * no {@link Tracer}.
 */
public final class Tracing {
  /** Ends the trace of a loop of calls. */
  private static final int MAX_DEPTH = 64;

  private Tracing() {}

  /** Returns the tracer among {@code services}, or null. */
  public static @Nullable Tracer findTracer(List<Service> services) {
    return services.stream()
        .filter(Tracer.class::isInstance)
        .map(Tracer.class::cast)
        .findFirst()
        .orElse(null);
  }

  /** Returns the trace of the running callback of {@code system}, or null. */
  public static @Nullable TraceParent getTrace(ActorSystem system) {
    return system instanceof Scope scope ? scope.executor.trace : null;
  }

  /** Runs {@code task} as part of {@code trace}, or of none. */
  public static void runInTrace(ActorSystem system, @Nullable TraceParent trace, Runnable task) {
    if (!(system instanceof Scope scope) || scope.executor.environment.tracer() == null) {
      task.run();
      return;
    }
    ActorExecutor executor = scope.executor;
    TraceParent outer = executor.trace;
    executor.trace = trace == null || trace.depth() >= MAX_DEPTH ? null : trace;
    try {
      task.run();
    } finally {
      executor.trace = outer;
    }
  }

  /**
   * Starts a span of the running callback's trace, and returns what ends it with a failure or null.
   * Returns null if there is no span.
   */
  public static @Nullable Consumer<@Nullable String> startWait(
      ActorContext<?, ?> context, String operation) {
    if (!(context instanceof Activation<?, ?> activation)) {
      return null;
    }
    Tracer.Span span =
        startSpan(
            activation,
            activation.executor.trace,
            Tracer.SpanType.WAIT,
            operation,
            activation.getSelf(),
            readNanos(activation));
    return span == null ? null : failure -> endSpan(activation, span, failure);
  }

  /** Gives {@code call} a span, and lets its callback continue the running trace. */
  static <T> void traceCall(Scope scope, Call<T> call, TraceParent parent) {
    boolean isEffect = call.type == Call.Type.EFFECT;
    Tracer.Span span =
        isEffect
            ? Objects.requireNonNull(scope.executor.environment.tracer())
                .startSpan(
                    parent,
                    Tracer.SpanType.CALL,
                    "effect " + call.getEffect().name(),
                    "",
                    toEpochNanos(scope, readNanos(scope)))
            : startSpan(
                scope,
                parent,
                Tracer.SpanType.CALL,
                call.type.name().toLowerCase(Locale.ROOT),
                call.getTarget(),
                readNanos(scope));
    if (span == null) {
      return;
    }
    if (call.type == Call.Type.ASK) {
      call.stamp = StreamStamp.addTrace(call.stamp, parent.advanceTo(span.getId()));
    }
    call.wrapCallback(
        callback ->
            outcome -> {
              endSpan(scope, span, outcome instanceof Outcome.Ok ? null : outcome.toString());
              runInTrace(scope, parent.advanceTo(parent.spanId()), () -> callback.accept(outcome));
            });
  }

  /**
   * Runs {@code handler} for a message of the trace {@code parent}, with spans for its wait and for
   * itself.
   */
  static void runHandler(
      Activation<?, ?> activation, Input.Message message, TraceParent parent, Runnable handler) {
    long startNanos = activation.getNanoTime();
    Tracer.Span wait =
        startSpan(
            activation,
            parent,
            Tracer.SpanType.WAIT,
            "mailbox",
            activation.getSelf(),
            Math.min(message.queuedNanos, startNanos));
    if (wait != null) {
      wait.end(toEpochNanos(activation, startNanos), null);
    }
    Tracer.Span span =
        startSpan(
            activation,
            parent,
            Tracer.SpanType.HANDLER,
            "handle",
            activation.getSelf(),
            startNanos);
    if (span == null) {
      handler.run();
      return;
    }
    String failure = "the handler threw";
    try {
      runInTrace(activation, parent.advanceTo(span.getId()), handler);
      failure = null;
    } finally {
      endSpan(activation, span, failure);
    }
  }

  private static Tracer.@Nullable Span startSpan(
      Scope scope,
      @Nullable TraceParent parent,
      Tracer.SpanType type,
      String operation,
      ActorRef<?, ?> actor,
      long nanos) {
    Tracer tracer = scope.executor.environment.tracer();
    return tracer == null || parent == null
        ? null
        : tracer.startSpan(
            parent,
            type,
            operation + " " + actor.kind().name(),
            actor.getName(),
            toEpochNanos(scope, nanos));
  }

  private static void endSpan(Scope scope, Tracer.Span span, @Nullable String failure) {
    span.end(toEpochNanos(scope, readNanos(scope)), failure);
  }

  private static long readNanos(Scope scope) {
    return scope.executor.environment.clock().readNanos();
  }

  private static long toEpochNanos(Scope scope, long nanos) {
    return nanos + scope.executor.getWallNanos() - scope.executor.nowNanos;
  }
}
