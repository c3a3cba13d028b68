package io.kinetra.cli.replay;

import static io.kinetra.cli.trace.Commands.execute;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.StackFrame;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.event.ExceptionEvent;
import com.sun.jdi.request.ExceptionRequest;
import io.kinetra.api.Application;
import io.kinetra.cli.KinetraCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.cli.trace.Commands.Result;
import io.kinetra.core.config.Config;
import io.kinetra.gateway.Gateway;
import io.kinetra.node.ApplicationLoader;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.recording.RecordingConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The second part of the tutorial: an actor throws on a real node whose ring has wrapped. */
@Timeout(120)
class ActorDebuggingTest {
  private static final Path SOURCE = Path.of("../examples/levels/Levels.java");
  private static final int REQUEST_COUNT = 600;

  /** A long name fills the ring with few requests. */
  private static final String PLAYER = "ada".repeat(80);

  @TempDir static Path directory;
  private static Path faulty;
  private static Path recordings;

  @BeforeAll
  static void recordTheFailure() throws Exception {
    faulty = compile("faulty", Files.readString(SOURCE));
    recordings = directory.resolve("recordings");
    ClassLoader testLoader = Thread.currentThread().getContextClassLoader();
    Application application = ApplicationLoader.loadApplications(List.of(faulty)).get(0);
    Thread.currentThread().setContextClassLoader(testLoader);
    int port = FreePorts.findNodePorts(1).get(0);
    String address = "127.0.0.1:" + port;
    Config config =
        Config.DEFAULT
            .with(RecordingConfig.ACTOR_KINDS, "guild")
            .with(RecordingConfig.MAX_SIZE, "64KiB");
    try (KinetraNode node =
        KinetraNode.builder()
            .bind(address)
            .seeds(List.of(address))
            .config(config)
            .dataDirectory(directory.resolve("data"))
            .addApplication(application)
            .start()) {
      node.initialize();
      node.awaitReady(Duration.ofSeconds(30));
      Gateway.builder().bind("127.0.0.1:" + (port + 2)).addApplication(application).start(node);
      sendAwards(URI.create("http://127.0.0.1:" + (port + 2) + "/v1/actors/guild/owls/award"));
      // Entries reach the files within a flush interval.
      do {
        execute(
            "recordings",
            "collect",
            "--from",
            Instant.now().minusSeconds(600),
            "--output",
            recordings,
            "--seeds",
            address);
      } while (!replay(faulty).out().matches("(?s).*(PASS|FAIL): [^\n]* 1 exceptions.*"));
    }
  }

  /** Pauses now and then, because a segment ends only after a flush. */
  private static void sendAwards(URI uri) throws IOException, InterruptedException {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Kinetra-Player", PLAYER)
            .POST(HttpRequest.BodyPublishers.ofString("{\"amount\": 5}"))
            .build();
    for (int count = 1; count <= REQUEST_COUNT; count++) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode() == 200).as(response.body()).isEqualTo(count < REQUEST_COUNT);
      Thread.sleep(count % 100 == 0 ? 250 : 0);
    }
  }

  private static Path compile(String name, String source) throws IOException {
    Path classes = directory.resolve(name);
    Files.writeString(
        Files.createDirectories(classes.resolve("META-INF/services"))
            .resolve(Application.class.getName()),
        "Levels");
    Path file = Files.writeString(classes.resolve("Levels.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-g",
                    "-proc:none",
                    "-d",
                    classes.toString(),
                    file.toString()))
        .isZero();
    return classes;
  }

  private static Result replay(Path application) {
    return execute("replay", recordings, "--actor", "guild/owls", "--app", application);
  }

  @Test
  void showsTheMessageTheStateAndTheLine() {
    Result result = replay(faulty);

    assertThat(result.status()).isZero();
    assertThat(result.out())
        .containsSubsequence(
            "restored from a snapshot",
            "#600 ask Award(player=\"ada",
            "total: 2995 -> 3000",
            "Levels$Guild.onMessage(Levels.java:")
        .doesNotContain("#0 start");
  }

  @Test
  void provesTheFix() throws IOException {
    Result result =
        replay(
            compile(
                "fixed",
                Files.readString(SOURCE)
                    .replace(
                        "total / POINTS_PER_LEVEL",
                        "Math.min(total / POINTS_PER_LEVEL, LEVELS.length - 1)")));

    assertThat(result.status()).isEqualTo(ExitStatus.VIOLATION);
    assertThat(result.out())
        .containsSubsequence(
            "#600",
            "FIRST DIFFERENCE",
            "recorded: throw",
            "replayed: reply Standing(total=3000, level=\"gold\")");
  }

  @Test
  void namesThePlayerAndTheStackTraceWithoutTheJar() {
    Path output = directory.resolve("replay");
    execute("replay", recordings, "--output", output);

    assertThat(execute("trace", "explain", output, "--actor", "guild/owls").out())
        .contains("it failed", "players: " + PLAYER, "Levels.java:");
    assertThat(
            execute("trace", "export", output, "--actor", "owls", "--types", "caller")
                .out()
                .lines())
        .singleElement()
        .asString()
        .contains("wall_time");
  }

  @Test
  void stopsADebuggerAtTheException() throws Exception {
    List<String> command =
        new ArrayList<>(JvmLauncher.buildJavaCommand(KinetraCommand.class, List.of()));
    command.addAll(
        List.of(
            "replay",
            recordings.toString(),
            "--actor",
            "owls",
            "--app",
            faulty.toString(),
            "--debug",
            "0"));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try {
      VirtualMachine machine =
          attach(process.inputReader(StandardCharsets.UTF_8).readLine().replaceAll("\\D", ""));
      ExceptionRequest request =
          machine.eventRequestManager().createExceptionRequest(null, true, true);
      request.addClassFilter("Levels*");
      request.enable();

      StackFrame frame = waitForException(machine).thread().frame(0);

      assertThat(frame.location().method().name()).isEqualTo("onMessage");
      assertThat(frame.getValue(frame.visibleVariableByName("levelIndex"))).hasToString("3");
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  private static VirtualMachine attach(String port) throws Exception {
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.name().endsWith("SocketAttach"))
            .findFirst()
            .orElseThrow();
    Map<String, Connector.Argument> arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(port);
    return connector.attach(arguments);
  }

  private static ExceptionEvent waitForException(VirtualMachine machine)
      throws InterruptedException {
    while (true) {
      EventSet events = machine.eventQueue().remove();
      for (Event event : events) {
        if (event instanceof ExceptionEvent exception) {
          return exception;
        }
      }
      events.resume();
    }
  }
}
