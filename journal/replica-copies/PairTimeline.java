import io.kinetra.core.model.View;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.report.Report;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Prints the pairs of each view of a scenario: {@code java -cp 'JARS/*' PairTimeline.java FILE}. */
public final class PairTimeline {
  public static void main(String[] arguments) throws Exception {
    Set<Long> viewIds = new HashSet<>();
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText(Files.readString(Path.of(arguments[0]))),
            SimulationOptions.DEFAULT.withThreadCount(1),
            (timeNanos, node, view) -> {
              if (viewIds.add(view.getId())) {
                printView(timeNanos, view);
              }
            });
    System.out.println(report.violations() + " " + report.refusals() + " " + report.requests());
  }

  private static void printView(long timeNanos, View view) {
    int[] hostCounts = new int[view.getSlotCount()];
    int brokenCount = 0;
    int oneZoneCount = 0;
    for (int slot : view.listSlots(any -> true)) {
      var holders = view.getPair(slot).holders();
      holders.stream().filter(holder -> holder.isIn(view)).forEach(holder -> hostCounts[holder.slot()]++);
      if (!view.getPair(slot).isWholeIn(view)) {
        brokenCount++;
      } else if (holders.size() < 2 || !view.isOtherZone(holders.get(0).slot(), holders.get(1).slot())) {
        oneZoneCount++;
      }
    }
    System.out.printf(
        "time_s=%.2f view=%d members=%d without_whole_pair=%d in_one_zone=%d max_hosts=%d%n",
        timeNanos / 1e9,
        view.getNumber(),
        view.getMemberCount(),
        brokenCount,
        oneZoneCount,
        IntStream.of(hostCounts).max().orElse(0));
  }
}
