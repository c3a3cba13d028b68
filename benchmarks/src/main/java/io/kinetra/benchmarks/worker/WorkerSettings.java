package io.kinetra.benchmarks.worker;

import java.util.List;

/** What a worker is started with; it listens on {@code ports.get(index)}. */
public record WorkerSettings(
    SystemName system, int index, List<Integer> ports, String dataDirectory) {
  /** The systems under test. */
  public enum SystemName {
    PEKKO,
    KINETRA
  }
}
