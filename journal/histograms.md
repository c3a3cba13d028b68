# Latency histograms

The metrics had only means. The budget for histograms was 2% of the profile.

Micrometer's timers update atomic counters for each value, and sampling would lose the rare slow events that a histogram is for. The data loop
has one thread and already reads the clock after each handler, so a plain array with power-of-two buckets takes one leading-zero count and two
additions for each value, with no further clock reading. Nothing is sampled.

A turn's mean handler time would spread one slow handler over up to 64 messages, so a turn keeps the reading before each input.

In `benchmarks/run saturated --systems kinetra` under async-profiler on JDK 17, the histogram code had 62 of 27,613 samples (0.2%), and 0.4% of the
data loops' samples. That leaves out one inlined array store for each input. The machine was busy, so no throughput ratio was measured.
