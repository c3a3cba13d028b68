package io.kinetra.benchmarks.worker;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;

/**
 * One node of a benchmark cluster. It exchanges lines of JSON with its parent: it reads {@link
 * WorkerSettings} and then {@link Step}s, and answers each line with a {@link Measurement}.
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
    WorkerSettings settings = JSON.readValue(input.readLine(), WorkerSettings.class);
    Session session = new Session(settings.index());
    boolean isHazelcast = settings.system() == WorkerSettings.SystemName.HAZELCAST;
    LoadGenerator generator = new LoadGenerator(/* checksOrder= */ !isHazelcast);
    Backend backend;
    if (isHazelcast) {
      backend = new HazelcastBackend(settings, session, generator);
    } else if (settings.system().isPekko()) {
      backend = new PekkoBackend(settings, session, generator);
    } else {
      backend = new KinetraBackend(settings, session, generator);
    }
    backend.awaitCluster();
    writeAnswer(new Measurement());
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Step step = JSON.readValue(line, Step.class);
      session.applyLoad(step.load());
      Measurement result =
          step.operation() == null
              ? generator.run(backend, step)
              : new OperationRun(((KinetraBackend) backend).getNode(), step.operation()).run(step);
      result.heapBytes = step.isHeapMeasured() ? ProcessMeter.measureLiveHeapBytes() : 0;
      writeAnswer(result);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void writeAnswer(Measurement result) throws IOException {
    System.out.println(ANSWER_PREFIX + JSON.writeValueAsString(result));
  }
}
