package io.kinetra.recording;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentSelectionTest {
  private static final NodeAddress ADDRESS = NodeAddress.ofIpv4(0, 1);
  @TempDir Path directory;
  private long nowSeconds = 1_000_000;
  private long wallErrorSeconds;

  private Recorder startProcess() {
    long startSeconds = nowSeconds;
    Recorder recorder =
        new Recorder(
            directory,
            Config.DEFAULT,
            () -> TimeUnit.SECONDS.toNanos(nowSeconds - startSeconds),
            () -> TimeUnit.SECONDS.toMillis(nowSeconds + wallErrorSeconds),
            SystemClock.UNKNOWN,
            Runnable::run);
    recorder
        .attach(Channel.DATA)
        .observer()
        .onStart(
            0,
            new NodeIdentity(ADDRESS, 2, List.of(ADDRESS), true, startSeconds),
            Config.DEFAULT,
            new byte[0]);
    recorder.close();
    return recorder;
  }

  private static List<Path> selectByAge(Recorder recorder, long fromSeconds, long toSeconds)
      throws IOException {
    return recorder.selectSegments(
        new SegmentQuery(
                new SegmentQuery.Limit(-TimeUnit.SECONDS.toNanos(fromSeconds), true),
                new SegmentQuery.Limit(-TimeUnit.SECONDS.toNanos(toSeconds), true))
            .format());
  }

  @ParameterizedTest
  @CsvSource({"600, 600", "-600, -600", "600, 0", "0, 0"})
  void selectsThePeriodAfterTheWallClockWasCorrected(
      long firstErrorSeconds, long secondErrorSeconds) throws IOException {
    wallErrorSeconds = firstErrorSeconds;
    startProcess();
    nowSeconds += 100;
    wallErrorSeconds = secondErrorSeconds;
    Recorder recorder = startProcess();
    nowSeconds += 100;
    wallErrorSeconds = 0;
    Path first = directory.resolve("0000000000-data.krec");
    Path second = directory.resolve("0000000001-data.krec");

    assertThat(selectByAge(recorder, 150, 0)).containsExactly(first, second);
    assertThat(selectByAge(recorder, 180, 150)).contains(first);
    assertThat(selectByAge(recorder, 50, 0))
        .isEqualTo(
            firstErrorSeconds == secondErrorSeconds ? List.of(second) : List.of(first, second));
  }
}
