package io.kinetra.core.data;

import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.View;

/**
 * Asks for a starting member's next share of shards once it has kept up with the present one. The
 * leader collects such requests for seconds, so a member that falls behind withdraws its own.
 */
public final class SlowStart extends DataComponent {
  private static final long SAMPLE_INTERVAL_NANOS = 100_000_000;

  /** The consecutive samples without shedding that each step needs. */
  private static final int REQUIRED_SAMPLE_COUNT = 15;

  private final DataPathProber prober;
  private boolean isScheduled;
  private int shardStep;
  private int sampleCount;

  public SlowStart(DataContext context, DataPathProber prober) {
    super(context);
    this.prober = prober;
  }

  /** Begins to sample if the current view withholds shards from this node. */
  public void scheduleSample() {
    if (!isScheduled && cluster.getView().isStarting(cluster.getSelfSlot())) {
      isScheduled = true;
      time.scheduleAfter(SAMPLE_INTERVAL_NANOS, this::takeSample);
    }
  }

  private void takeSample() {
    isScheduled = false;
    View view = cluster.getView();
    int slot = cluster.getSelfSlot();
    if (view.isStarting(slot)) {
      boolean hasKeptUp =
          shardStep == view.getShardStep(slot)
              && cluster.isLeased()
              && !cluster.isShedding(slot)
              && !prober.hasFailed();
      shardStep = view.getShardStep(slot);
      boolean hasRequested = sampleCount >= REQUIRED_SAMPLE_COUNT;
      sampleCount = hasKeptUp ? sampleCount + 1 : 0;
      if (hasRequested || sampleCount >= REQUIRED_SAMPLE_COUNT) {
        output.sendCommand(
            new ControlCommand.RequestShards(
                cluster.getState().generation(), hasKeptUp ? shardStep + 1 : 0));
      }
      scheduleSample();
    }
  }
}
