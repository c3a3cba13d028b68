import io.kinetra.core.data.replica.CopyStatus;
import io.kinetra.core.model.View;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.sim.ViewObserver;
import io.kinetra.sim.fabric.ProcessObserver;
import io.kinetra.sim.fabric.SimulatedNode;
import io.kinetra.verify.report.Report;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/**
 * Prints the records and copies of all members twice a second, from the first view of the load:
 * {@code java -cp 'JARS/*' CopyTimeline.java FILE}.
 */
public final class CopyTimeline implements ViewObserver {
  private static final long INTERVAL_NANOS = 500_000_000;

  private final Map<Integer, SimulatedNode> nodes = new TreeMap<>();
  private boolean isSampling;

  public static void main(String[] arguments) throws Exception {
    CopyTimeline timeline = new CopyTimeline();
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText(Files.readString(Path.of(arguments[0]))),
            SimulationOptions.DEFAULT.withThreadCount(1),
            timeline,
            process -> {
              timeline.nodes.put(process.getNode().getIndex(), process.getNode());
              return ProcessObserver.NONE;
            });
    System.out.println(
        report.verdict()
            + " "
            + report.violations()
            + " "
            + report.refusals()
            + " "
            + report.requests());
  }

  @Override
  public void onView(long timeNanos, int node, View view) {
    if (timeNanos >= 0 && !isSampling) {
      isSampling = true;
      printSample(nodes.get(node), timeNanos);
    }
  }

  private void printSample(SimulatedNode timerNode, long timeNanos) {
    long recordCount = 0;
    long uncopiedCount = 0;
    long heldCount = 0;
    for (SimulatedNode node : nodes.values()) {
      if (node.getProcess() != null) {
        CopyStatus status = node.getProcess().getDataLoop().getCopies().getStatus();
        recordCount += status.recordCount();
        uncopiedCount += status.uncopiedCount();
        heldCount += status.heldCount();
      }
    }
    System.out.printf(
        "time_s=%.2f records=%d uncopied=%d held_copies=%d%n",
        timeNanos / 1e9, recordCount, uncopiedCount, heldCount);
    timerNode.schedule(
        timerNode.getNowNanos() + INTERVAL_NANOS,
        () -> printSample(timerNode, timeNanos + INTERVAL_NANOS));
  }
}
