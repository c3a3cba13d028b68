package io.kinetra.harness;

import io.kinetra.harness.child.DatagramDetail;
import io.kinetra.harness.child.NodeExtension;
import io.kinetra.harness.hosts.HostList;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options of a socket run.
 *
 * @param dataRoot where the nodes write their data and recordings; null for the output directory
 * @param hosts null for a run on loopback with free ports
 * @param keyFile null for a generated key, which only a run without {@code hosts} can use
 * @param startTime the wall-clock time of scenario time 0; null for as soon as possible
 * @param gatherHost the index of the host that fetches all output, or {@link #NO_GATHERING}
 * @param startupTimeout the limit on each step before the load starts
 */
public record SocketSettings(
    Path outputDirectory,
    @Nullable Path dataRoot,
    @Nullable HostList hosts,
    @Nullable Path keyFile,
    @Nullable Instant startTime,
    int gatherHost,
    Duration startupTimeout,
    DatagramDetail datagramDetail,
    List<Path> applicationJars,
    List<String> jvmOptions,
    @Nullable Class<? extends NodeExtension> extension) {
  public static final int NO_GATHERING = -1;

  /** Returns the settings of a run on this machine alone. */
  public static SocketSettings forLocalRun(
      Path outputDirectory,
      List<String> jvmOptions,
      @Nullable Class<? extends NodeExtension> extension) {
    return new SocketSettings(
        outputDirectory,
        null,
        null,
        null,
        null,
        NO_GATHERING,
        Duration.ofMinutes(2),
        DatagramDetail.CONTROL,
        List.of(),
        jvmOptions,
        extension);
  }
}
