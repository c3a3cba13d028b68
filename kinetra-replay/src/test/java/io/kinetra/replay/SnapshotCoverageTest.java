package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Cancellable;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.recording.OutputEncoder;
import io.kinetra.recording.SnapshotCodec;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.fabric.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails when the control plane starts to hold an object that a snapshot cannot carry. */
class SnapshotCoverageTest {
  /** Writing checks every class, and restoring is far slower, so only some are restored. */
  private static final int RESTORE_INTERVAL = 25;

  private final SnapshotCodec codec = SnapshotCodec.createWarm();

  private void runWithSnapshots(SimulatedCluster cluster, int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      // The step is no multiple of any timer, so snapshots catch every phase of a round.
      cluster.runFor(Duration.ofMillis(97));
      for (SimulatedProcess process : cluster.getProcesses()) {
        ControlLoop loop = process.getControlLoop();
        byte[] snapshot = codec.write(loop);
        if (step % RESTORE_INTERVAL != 0) {
          continue;
        }
        ControlLoop restored =
            SnapshotCodec.read(
                new WireReader().wrap(snapshot), new OutputEncoder((type, payload) -> {}));
        assertThat(restored.getNextDeadlineNanos()).isEqualTo(loop.getNextDeadlineNanos());
        assertThat(restored.getStatus(0).members()).isEqualTo(loop.getStatus(0).members());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"exclusive", "available"})
  void restoresTheControlLoopThroughSplitsDrainsAndRecovery(String policy) {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 5).setConfig("ownership.policy", policy).start()) {
      cluster.inject(new FaultEffect.Delay(40_000_000, 40_000_000, Selection.ALL, Selection.ALL));
      Cancellable split = cluster.partition(new int[] {0, 1}, new int[] {2, 3, 4});
      runWithSnapshots(cluster, 7);
      split.cancel();
      runWithSnapshots(cluster, 4);
      runWithSnapshots(cluster.leave(4), 2);
      runWithSnapshots(cluster.restart(4).crash(0, 1, 2).restart(0, 1, 2), 10);
    }
  }
}
