package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.Measurement;
import io.kinetra.benchmarks.worker.Operation;
import io.kinetra.benchmarks.worker.Operation.Kind;
import io.kinetra.benchmarks.worker.Step;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** The CPU time of each call of Kinetra's API, over all nodes. */
final class OperationCases {
  private static final List<Integer> PAYLOAD_LENGTHS = List.of(32, 1 << 10, 32 << 10, 1 << 20);
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** No earlier operation compiles the creation path, and its compilation takes about 4 s. */
  private static final int MAX_CREATE_ATTEMPT_COUNT = 12;

  private OperationCases() {}

  static void measureOperations(Trial trial) throws IOException {
    // The JDK uses AES instructions only in fully compiled code.
    runOperation(trial, new Operation(Kind.ASK, true, 1 << 10), 4);
    for (Kind kind : Kind.values()) {
      boolean hasPayload = !List.of(Kind.LOOKUP, Kind.CREATE, Kind.TIMER).contains(kind);
      for (boolean isRemote : kind == Kind.TIMER ? List.of(false) : List.of(false, true)) {

        for (int length : hasPayload ? PAYLOAD_LENGTHS : List.of(32)) {
          Operation operation = new Operation(kind, isRemote, length);
          Measurement result =
              Trial.runUntilCompiled(
                  kind == Kind.CREATE ? MAX_CREATE_ATTEMPT_COUNT : MAX_ATTEMPT_COUNT,
                  () -> runOperation(trial, operation, 0.4));
          String name =
              String.format(
                  Locale.ROOT,
                  "%s, %s%s: CPU microseconds",
                  kind.name().toLowerCase(Locale.ROOT),
                  isRemote ? "remote" : "local",
                  hasPayload ? ", " + length + " B" : "");
          trial.report(name, 1e6 / result.getRepliesPerCpuSecond());
        }
      }
    }
  }

  private static Measurement runOperation(Trial trial, Operation operation, double seconds)
      throws IOException {
    return trial.cluster.runSteps(
        (index, startNanos) ->
            new Step(startNanos, Load.createIdle(seconds), index == 0 ? operation : null, false));
  }
}
