# Tracing

## Problem

A slow trade could be found only by a recording that was on beforehand, and by knowing the actor's name.

## Decision

A sampled `TraceParent` travels in a message's `StreamStamp`, so routing, moves and the envelope needed no change, and an unsampled message has no new byte. The running trace is a field of
the executor. A traced call wraps its callback, so `Call` has no new field either. Without a trace, a send costs one test of that field.

| Question | Choice | Rejected |
|---|---|---|
| Who makes spans | The application's SDK, behind `Tracer` | An own OTLP exporter, which would repeat sampling, batching and retries |
| A write | A span for each traced callback, until its version is durable | The write's effect as a span. One write serves many callbacks, and the next would inherit the trace of the first |
| Held outputs | Each keeps the trace of its callback | The trace of the callback that releases them |
| Timers | Not followed, except for the backoff of `retry`, which first lost its trace there | A timer that schedules itself would put a whole match into one trace |
| Loops of calls | The trace ends after 64 steps | |

A tracer draws no random number of an actor and adds no output, so a replay needs none.

## Figures

`ApiBenchmarks calls` without a trace, against the build before this change. Both ran at once, with their data loops on one core of a loaded machine. Four runs gave 0.80, 1.01, 0.99 and 0.97 of the former
rate. That spread is too wide to confirm the target of 2%.

A second measurement loaded two builds into one JVM: one with a tracer, and one without it whose `Scope` lacked the tests of the trace. They alternated in slices of 30,000 calls between actors of one node, and each JVM gave the median ratio
of the data loops' CPU time. The compiler's choices still spread 40 JVMs from 0.90 to 1.10. Their mean is 1.009, with a 95% interval of 0.996 to 1.022. So the cost is about 1%, and the interval just includes the target.
Durable actors, whose outputs each keep a trace, were not measured.

## Not built

Only a call of the JavaScript and Java clients carries a `traceparent` over a WebSocket, in a `TRACE` frame. Inputs and tells have none, and `tracestate` is dropped. The wait in an effect's queue is part of its span. The test exports with the real SDK over OTLP, but to its own
receiver with the protocol's message classes; none of the collectors that were looked for could be installed: OpenTelemetry's, Zipkin's module, and a Jaeger that is new enough for OTLP.
