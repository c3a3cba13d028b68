package io.kinetra.cli.run;

import static io.kinetra.cli.trace.Commands.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Application;
import io.kinetra.cli.trace.Commands.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A result depends on the scenario and the jars alone, not on earlier runs or on threads. */
class ApplicationIsolationTest {
  private static final String SOURCE =
      """
      import io.kinetra.api.*;
      import io.kinetra.store.InMemoryCheckpointStore;
      import java.util.Set;
      import java.util.concurrent.ConcurrentHashMap;

      public class Stateful implements Application {
        private static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();
        private static int configureCount;
        private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();

        public void configure(ApplicationBuilder builder) {
          if (++configureCount > 5) {
            throw new IllegalStateException("the state of an earlier run is visible");
          }
          store.configure(builder);
          builder.addStartTask(system -> {
            THREADS.add(Thread.currentThread());
            System.setProperty("stateful.thread_count", "" + THREADS.size());
          });
        }
      }
      """;

  private final ClassLoader testLoader = Thread.currentThread().getContextClassLoader();
  @TempDir Path directory;
  private Path scenario;

  @BeforeEach
  void compileApplication() throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("META-INF/services"))
            .resolve(Application.class.getName()),
        "Stateful");
    compileSource(SOURCE);
    scenario =
        Files.writeString(
            directory.resolve("pause.yaml"),
            "{duration: 20s, cluster: {nodes: 4, machines: 4}, faults: [{at: 15s, type: pause, nodes: [2], length: 2s}, {at: 1s, for: 2s, type: duplicate, rate: 0.1}]}");
  }

  private void compileSource(String source) throws IOException {
    Path file = Files.writeString(directory.resolve("Stateful.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", file.toString()))
        .isZero();
  }

  @AfterEach
  void restoreClassLoader() {
    Thread.currentThread().setContextClassLoader(testLoader);
  }

  @Test
  void searchLoadsTheApplicationForEachRun() {
    Result search =
        execute(
            "search",
            scenario,
            "--app",
            directory,
            "--own-faults",
            "--seeds",
            "1..3",
            "--threads",
            1);
    assertThat(search.status()).as("%s", search).isZero();
  }

  @Test
  void shrinkLoadsTheApplicationForEachRun() {
    Result shrink =
        execute(
            "shrink",
            scenario,
            "--app",
            directory,
            "--own-faults",
            "--threads",
            2,
            "--set",
            "config.view.eviction_timeout=500ms");
    assertThat(shrink.out()).startsWith("# S2").doesNotContain("duplicate");
  }

  @Test
  void nodesThatShareAStoreRunOnOneThread() {
    assertThat(execute("run", scenario, "--app", directory, "--threads", 4).status()).isZero();
    assertThat(System.clearProperty("stateful.thread_count")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"run, --seed=1", "search, --seeds=1..2", "shrink, --seed=1"})
  void kindOfTheWorkloadIsBadInput(String command, String seedOption) throws IOException {
    compileSource(
        SOURCE.replace(
            "store.configure(builder);",
            "configureCount = 0; builder.addKind(ActorKind.<Long, Long>of(\"session\", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {}));"));
    Result result = execute(command, scenario, "--app", directory, seedOption);
    assertThat(result.status()).as("%s", result).isEqualTo(2);
    assertThat(result.err()).contains("kind 'session' has the name of a kind of the scenario's");
  }
}
