package io.kinetra.benchmarks.worker;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a worker is started with; it listens on {@code ports.get(index)}. */
public record WorkerSettings(
    SystemName system,
    int index,
    List<Integer> ports,
    String dataDirectory,
    Role role,
    boolean hasOwnHost,
    @Nullable StateSettings state,
    Map<String, String> kinetraConfig) {
  /** What a worker does in its cluster. */
  public enum Role {
    HOST,
    CALLER,
    FLEET_MEMBER,
    FLEET_PEERS
  }

  /** Nodes with one IP address would take their host to be crowded, and lengthen their batches. */
  String getAddress(int workerIndex) {
    return "127.0.0." + (hasOwnHost ? workerIndex + 1 : 1) + ":" + ports.get(workerIndex);
  }

  boolean isHost() {
    return role != Role.CALLER;
  }

  /** The systems under test: with ordinary code, and with hand-written codecs and cached names. */
  public enum SystemName {
    PEKKO,
    HAZELCAST,
    KINETRA,
    PEKKO_TUNED,
    KINETRA_TUNED;

    public boolean isPekko() {
      return this == PEKKO || this == PEKKO_TUNED;
    }

    public boolean isKinetra() {
      return this == KINETRA || this == KINETRA_TUNED;
    }

    public boolean isTuned() {
      return this == PEKKO_TUNED || this == KINETRA_TUNED;
    }
  }
}
