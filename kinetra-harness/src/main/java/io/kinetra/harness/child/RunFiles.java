package io.kinetra.harness.child;

import java.nio.file.Path;
import java.util.Locale;

/**
 * The paths that a socket run uses besides its trace.
 *
 * @param dataRoot holds what the nodes themselves write: their data directories and recordings
 */
public record RunFiles(Path outputDirectory, Path dataRoot, Path keyFile) {
  /** The name of the directory of recordings, in the output directory and in the data root. */
  public static final String RECORDINGS = "recordings";

  /** The name of the directory of the nodes' data directories, in the data root. */
  public static final String NODES = "nodes";

  /** The name of the directory of the nodes' logs, in the output directory. */
  public static final String LOGS = "logs";

  /**
   * The name of the directory of the run's other parts: other hosts, and this one before a restart.
   */
  public static final String HOSTS = "hosts";

  /** The name of the directory, among the data directories, that the nodes of a host share. */
  public static final String SHARED = "shared";

  public static final String MANIFEST = "manifest.json";
  public static final String TRACE = "trace";

  public Path getDataDirectory(int node) {
    return dataRoot.resolve(NODES).resolve(formatNodeName(node));
  }

  /** Returns where the node's data directory is copied when the load starts. */
  public Path getStaleCopy(int node) {
    return dataRoot.resolve(NODES).resolve(formatNodeName(node) + ".stale");
  }

  /** Returns a directory outside the data directory, so that a disk fault leaves the recordings. */
  public Path getRecordingDirectory(int node) {
    return dataRoot.resolve(RECORDINGS).resolve(formatNodeName(node));
  }

  /** Returns the embedded store of the workload's checkpoints. */
  public Path getStoreFile() {
    return dataRoot.resolve(NODES).resolve(SHARED).resolve("workload.db");
  }

  public Path getLogFile(int node) {
    return outputDirectory.resolve(LOGS).resolve(formatNodeName(node) + ".log");
  }

  /** Returns the file through which the processes share their machines' bandwidth queues. */
  public Path getBandwidthFile() {
    return outputDirectory.resolve("bandwidth.shared");
  }

  static String formatNodeName(int node) {
    return String.format(Locale.ROOT, "node-%04d", node);
  }
}
