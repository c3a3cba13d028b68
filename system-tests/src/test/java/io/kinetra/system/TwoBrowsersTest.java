package io.kinetra.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.system.Browser.SeenFrame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two browsers play one replicated match, with PostgreSQL, while its hosts fail one after another.
 */
class TwoBrowsersTest {
  private static final String MATCH = "final";

  @TempDir Path directory;

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void agreeOnEveryTickThroughAFreezeACrashAndASplit() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        MatchCluster cluster = new MatchCluster(directory, postgres.getUrl());
        Browser first = openBrowser(cluster, 0);
        Browser second = openBrowser(cluster, 1)) {
      List<Browser> browsers = List.of(first, second);
      SeenFrame frame = waitForProgress(browsers, 0);

      int frozen = cluster.findHost(MATCH);
      cluster.send(frozen, "hold save");
      assertThat(cluster.readLine(frozen)).isEqualTo("save held");
      cluster.sendSignal(frozen, "STOP");
      frame = waitForProgress(browsers, frame.token());
      cluster.sendSignal(frozen, "CONT");
      cluster.send(frozen, "release save");
      assertThat(cluster.readLine(frozen)).isEqualTo("save rejected");
      cluster.awaitReady(frozen);

      int crashed = cluster.findHost(MATCH);
      cluster.kill(crashed);
      frame = waitForProgress(browsers, frame.token());
      cluster.start(crashed);
      cluster.awaitReady(crashed);

      int isolated = cluster.findHost(MATCH);
      cluster.send(isolated, "isolate");
      frame = waitForProgress(browsers, frame.token());
      cluster.send(isolated, "heal");
      cluster.awaitReady(isolated);
      int lastTick = frame.tick();
      first.waitForFrame("progress after the heal", seen -> seen.tick() > lastTick + 60);

      checkHistories(first.getFrames(), second.getFrames());
    }
  }

  private Browser openBrowser(MatchCluster cluster, int node) throws IOException {
    String gateways =
        IntStream.range(0, MatchCluster.NODE_COUNT)
            .mapToObj(i -> cluster.getGatewayUrl((node + i) % MatchCluster.NODE_COUNT))
            .collect(Collectors.joining(","));
    return new Browser(
        directory.resolve("profile-" + node),
        cluster.getGatewayUrl(node)
            + "/observed.html?match="
            + MATCH
            + "&player=player-"
            + node
            + "&gateways="
            + gateways);
  }

  /** Waits until both players see a newer activation, and that activation has run for a second. */
  private static SeenFrame waitForProgress(List<Browser> browsers, long previousToken)
      throws InterruptedException {
    SeenFrame frame = null;
    for (Browser browser : browsers) {
      int startTick =
          browser
              .waitForFrame(
                  "a token above " + previousToken,
                  seen -> seen.token() > previousToken && seen.playerCount() == 2)
              .tick();
      frame =
          browser.waitForFrame(
              "a second after tick " + startTick, seen -> seen.tick() > startTick + 30);
    }
    return frame;
  }

  private static void checkHistories(List<SeenFrame> first, List<SeenFrame> second) {
    for (List<SeenFrame> frames : List.of(first, second)) {
      assertThat(frames)
          .isSortedAccordingTo(
              Comparator.comparingLong(SeenFrame::token).thenComparingLong(SeenFrame::sequence));
      assertThat(frames.stream().map(SeenFrame::tick).toList()).as("ticks").isSorted();
      assertThat(frames.stream().map(SeenFrame::token).distinct()).hasSize(4);
    }
    List<SeenFrame> all = new ArrayList<>(first);
    all.addAll(second);
    Map<Integer, Set<Integer>> digests =
        all.stream()
            .collect(
                Collectors.groupingBy(
                    SeenFrame::tick, Collectors.mapping(SeenFrame::digest, Collectors.toSet())));
    assertThat(digests)
        .hasSizeGreaterThan(120)
        .allSatisfy((tick, seen) -> assertThat(seen).hasSize(1));
    // Each activation has continued from every tick that its predecessors had shown.
    for (SeenFrame later : all) {
      assertThat(all)
          .noneMatch(shown -> shown.token() < later.token() && shown.tick() > later.startTick());
    }
  }
}
