package io.kinetra.opentelemetry;

import io.kinetra.api.Tracer;
import io.kinetra.core.codec.TraceParent;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceId;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes a node's spans to an SDK, which samples and exports them. Each span has a remote parent.
 * Spans end on the threads of actors, so the SDK must use a {@code BatchSpanProcessor}.
 */
public final class OpenTelemetryTracer implements Tracer {
  private static final AttributeKey<String> ACTOR_NAME =
      AttributeKey.stringKey("kinetra.actor.name");

  private record RecordedSpan(io.opentelemetry.api.trace.Span span) implements Tracer.Span {
    @Override
    public long getId() {
      return HexFormat.fromHexDigitsToLong(span.getSpanContext().getSpanId());
    }

    @Override
    public void end(long epochNanos, @Nullable String failure) {
      if (failure != null) {
        span.setStatus(StatusCode.ERROR, failure);
      }
      span.end(epochNanos, TimeUnit.NANOSECONDS);
    }
  }

  private final io.opentelemetry.api.trace.Tracer tracer;

  public OpenTelemetryTracer(OpenTelemetry openTelemetry) {
    tracer = openTelemetry.getTracer("io.kinetra");
  }

  @Override
  public Tracer.@Nullable Span startSpan(
      TraceParent parent,
      Tracer.SpanType type,
      String spanName,
      String actorName,
      long epochNanos) {
    SpanContext context =
        SpanContext.createFromRemoteParent(
            TraceId.fromLongs(parent.traceIdHigh(), parent.traceIdLow()),
            SpanId.fromLong(parent.spanId()),
            TraceFlags.getSampled(),
            TraceState.getDefault());
    SpanBuilder builder =
        tracer
            .spanBuilder(spanName)
            .setParent(Context.root().with(io.opentelemetry.api.trace.Span.wrap(context)))
            .setStartTimestamp(epochNanos, TimeUnit.NANOSECONDS)
            .setSpanKind(
                switch (type) {
                  case CALL -> SpanKind.CLIENT;
                  case HANDLER -> SpanKind.SERVER;
                  case WAIT -> SpanKind.INTERNAL;
                });
    var span =
        (actorName.isEmpty() ? builder : builder.setAttribute(ACTOR_NAME, actorName)).startSpan();
    return span.isRecording() ? new RecordedSpan(span) : null;
  }

  @Override
  public @Nullable TraceParent findCurrentParent() {
    SpanContext context = io.opentelemetry.api.trace.Span.current().getSpanContext();
    return context.isSampled()
        ? TraceParent.parse("00-" + context.getTraceId() + "-" + context.getSpanId() + "-01")
        : null;
  }
}
