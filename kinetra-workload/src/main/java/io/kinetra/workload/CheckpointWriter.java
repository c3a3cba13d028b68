package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Codecs;
import io.kinetra.store.Checkpoints;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.StateChange;

/**
 * Restores the checkpoint of one activation, and then saves a higher version after its messages.
 */
final class CheckpointWriter {
  private final ActorContext<?, ?> context;
  private final NodeTrace trace;
  private final Checkpoints<Long> checkpoints;
  private long version;
  private boolean isRestored;

  CheckpointWriter(ActorContext<?, ?> context, NodeTrace trace) {
    this.context = context;
    this.trace = trace;
    checkpoints = new Checkpoints<>(context, Codecs.LONG);
  }

  void restore() {
    long startNanos = context.getNanoTime();
    checkpoints.restore(
        stored -> {
          isRestored = true;
          version = stored.orElse(0L);
          record(StateChange.Step.RESTORED, version, startNanos);
        });
  }

  void save() {
    if (isRestored) {
      long startNanos = context.getNanoTime();
      long savedVersion = ++version;
      checkpoints.save(
          savedVersion,
          isDurable -> {
            if (isDurable) {
              record(StateChange.Step.SAVED, savedVersion, startNanos);
            }
          });
    }
  }

  private void record(StateChange.Step step, long recordedVersion, long startNanos) {
    trace.recordState(
        context.getNanoTime(), step, context.getFencingToken(), recordedVersion, startNanos);
  }
}
