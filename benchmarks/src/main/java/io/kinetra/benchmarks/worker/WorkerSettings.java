package io.kinetra.benchmarks.worker;

import java.util.List;
import java.util.Map;

/** What a worker is started with; it listens on {@code ports.get(index)}. */
public record WorkerSettings(
    SystemName system,
    int index,
    List<Integer> ports,
    String dataDirectory,
    Map<String, String> kinetraConfig) {
  /** The systems under test. */
  public enum SystemName {
    PEKKO,
    KINETRA
  }
}
