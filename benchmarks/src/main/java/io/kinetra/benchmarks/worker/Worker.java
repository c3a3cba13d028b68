package io.kinetra.benchmarks.worker;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.benchmarks.worker.WorkerSettings.Role;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import io.kinetra.node.process.ClassArchive;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;

/**
 * One node of a benchmark cluster. It exchanges lines of JSON with its parent: it reads {@link
 * WorkerSettings} and then {@link Step}s, and answers each line with a {@link Measurement}. A null
 * step closes its node, and new settings follow.
 */
public final class Worker {
  /** The mapper of both ends. */
  public static final ObjectMapper JSON =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY);

  /** Starts each answer, since JVM options may print to the same stream. */
  public static final String ANSWER_PREFIX = "measurement ";

  private Worker() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, failure) -> {
              thread.getThreadGroup().uncaughtException(thread, failure);
              Runtime.getRuntime().halt(1);
            });
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      runNode(JSON.readValue(line, WorkerSettings.class), input);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void runNode(WorkerSettings settings, BufferedReader input)
      throws IOException, InterruptedException {
    if (settings.role() == Role.HOST) {
      ClassArchive.scheduleCreation();
    }
    Session session = new Session(settings.index());
    LoadGenerator generator =
        new LoadGenerator(
            /* checksOrder= */ settings.system() != SystemName.HAZELCAST
                && settings.role() != Role.FLEET_PEERS);
    Backend backend = createBackend(settings, session, generator);
    backend.awaitCluster();
    writeAnswer(new Measurement());
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Step step = JSON.readValue(line, Step.class);
      if (step == null) {
        ((KinetraBackend) backend).getNode().close();
        writeAnswer(new Measurement());
        return;
      }
      session.applyLoad(step.load());
      Measurement result =
          step.operation() == null
              ? generator.run(backend, step)
              : new OperationRun(((KinetraBackend) backend).getNode(), step.operation()).run(step);
      result.heapBytes = step.isHeapMeasured() ? ProcessMeter.measureLiveHeapBytes() : 0;
      writeAnswer(result);
    }
  }

  private static Backend createBackend(
      WorkerSettings settings, Session session, LoadGenerator generator) throws IOException {
    if (settings.system() == SystemName.HAZELCAST) {
      return new HazelcastBackend(settings, session, generator);
    }
    if (settings.system().isPekko()) {
      return new PekkoBackend(settings, session, generator);
    }
    return switch (settings.role()) {
      case HOST, CALLER -> new KinetraBackend(settings, session, generator);
      case FLEET_MEMBER -> new FleetMemberBackend(settings, session, generator);
      case FLEET_PEERS -> new PeerBackend(settings, session, generator);
    };
  }

  private static void writeAnswer(Measurement result) throws IOException {
    System.out.println(ANSWER_PREFIX + JSON.writeValueAsString(result));
  }
}
