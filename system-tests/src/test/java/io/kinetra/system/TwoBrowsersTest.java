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

/** Two browsers play one match, saved in PostgreSQL, while its hosts fail one after another. */
class TwoBrowsersTest {
  private static final String MATCH = "final";

  @TempDir Path directory;

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void agreeOnEverySavedTickThroughAFreezeACrashAndASplit() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        MatchCluster cluster = new MatchCluster(directory, postgres.getUrl());
        Browser first = openBrowser(cluster, 0);
        Browser second = openBrowser(cluster, 1)) {
      List<Browser> browsers = List.of(first, second);
      SeenFrame frame = waitForSavedProgress(browsers, 0);

      int frozen = cluster.findHost(MATCH);
      cluster.send(frozen, "hold save");
      assertThat(cluster.readLine(frozen)).isEqualTo("save held");
      cluster.sendSignal(frozen, "STOP");
      frame = waitForSavedProgress(browsers, frame.token());
      cluster.sendSignal(frozen, "CONT");
      cluster.send(frozen, "release save");
      assertThat(cluster.readLine(frozen)).isEqualTo("save rejected");
      cluster.awaitReady(frozen);

      int crashed = cluster.findHost(MATCH);
      cluster.kill(crashed);
      frame = waitForSavedProgress(browsers, frame.token());
      cluster.start(crashed);
      cluster.awaitReady(crashed);

      int isolated = cluster.findHost(MATCH);
      cluster.send(isolated, "isolate");
      frame = waitForSavedProgress(browsers, frame.token());
      cluster.send(isolated, "heal");
      cluster.awaitReady(isolated);
      int lastSavedTick = frame.savedTick();
      first.waitForFrame("progress after the heal", seen -> seen.savedTick() > lastSavedTick + 60);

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

  /** Waits until both players see a newer activation, and that activation confirms a checkpoint. */
  private static SeenFrame waitForSavedProgress(List<Browser> browsers, long previousToken)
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
              "a saved tick above " + startTick, seen -> seen.savedTick() > startTick);
    }
    return frame;
  }

  private static void checkHistories(List<SeenFrame> first, List<SeenFrame> second) {
    for (List<SeenFrame> frames : List.of(first, second)) {
      assertThat(frames)
          .isSortedAccordingTo(
              Comparator.comparingLong(SeenFrame::token).thenComparingLong(SeenFrame::sequence));
      assertThat(frames.stream().map(SeenFrame::savedTick).toList()).as("saved ticks").isSorted();
      assertThat(frames.stream().map(SeenFrame::token).distinct()).hasSize(4);
    }
    List<SeenFrame> all = new ArrayList<>(first);
    all.addAll(second);
    Map<Integer, Set<Integer>> savedDigests =
        all.stream()
            .collect(
                Collectors.groupingBy(
                    SeenFrame::savedTick,
                    Collectors.mapping(SeenFrame::savedDigest, Collectors.toSet())));
    assertThat(savedDigests)
        .hasSizeGreaterThan(6)
        .allSatisfy((tick, digests) -> assertThat(digests).hasSize(1));
    // What an activation showed at a tick is what it later confirmed for that tick.
    for (SeenFrame confirming : all) {
      assertThat(
              all.stream()
                  .filter(
                      shown ->
                          shown.token() == confirming.token()
                              && shown.tick() == confirming.savedTick()))
          .allSatisfy(shown -> assertThat(shown.digest()).isEqualTo(confirming.savedDigest()));
    }
  }
}
