package io.kinetra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.FreePorts;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replicated counters on three processes, through the loss of one and then of all. */
@Timeout(300)
class ReplicatedClusterTest {
  private static final List<String> NAMES =
      IntStream.range(0, 12).mapToObj(index -> "c" + index).sorted().toList();

  private static final String ACCEPTING_NAME = "c9";

  private static final String COPY_SUMMARY =
      "Replicated actors: 12, of which 0 lack a copy; acks come from another machine";

  /** Each message is added to the state. */
  private static final ActorKind<Long, Long> KIND =
      DurableKind.<Long, Long, Long>of(
              "counter", Codecs.LONG, () -> 0L, Codecs.LONG, Codecs.LONG, Counter::new)
          .withReplication()
          .toKind();

  private static final class Counter implements DurableActor<Long, Long, Long> {
    @Override
    public void onMessage(
        DurableContext<Long, Long, Long> context, Long amount, Reply<Long> reply) {
      if (context.getSelf().getName().equals(ACCEPTING_NAME)) {
        context.persist(context.getState() + amount);
      } else {
        context.replicate(context.getState() + amount);
      }
      reply.send(context.getState());
    }

    @Override
    public Optional<Long> onStateLoss(ActorRef<Long, Long> self, Long newestState) {
      return Optional.of(newestState).filter(unused -> self.getName().equals(ACCEPTING_NAME));
    }
  }

  /** The application of the three processes. */
  public static final class Release implements Application {
    @Override
    public void configure(ApplicationBuilder builder) {
      JdbcCheckpointStore.openDefault().configure(builder);
      builder.addKind(KIND);
    }
  }

  @TempDir Path directory;

  private String runCommand(int expectedStatus, String commandLine) {
    return ClusterCommandTest.runCommand(
        expectedStatus, ("cluster " + commandLine + " --dir=" + directory).split(" "));
  }

  /** Returns the status once no actor lacks a copy. */
  private String awaitCopies() throws InterruptedException {
    String status = runCommand(ExitStatus.SUCCESS, "status");
    while (status.contains("lack a copy") && !status.contains("of which 0 ")) {
      Thread.sleep(50);
      status = runCommand(ExitStatus.SUCCESS, "status");
    }
    return status;
  }

  private KinetraNode startClient() throws Exception {
    List<String> seeds =
        new ObjectMapper()
            .readTree(runCommand(ExitStatus.SUCCESS, "status --json"))
            .path("members")
            .findValuesAsText("address");
    return KinetraNode.builder()
        .bind("127.0.0.1:" + FreePorts.findNodePorts(1).get(0))
        .keyFile(directory.resolve("cluster.key"))
        .seeds(seeds)
        .start();
  }

  /** Repeats a request that is refused as unavailable, and a read of any outcome. */
  private static Object add(KinetraNode client, String name, long amount) throws Exception {
    while (true) {
      Outcome<Long> outcome = client.ask(KIND.getRef(name), amount).get(30, TimeUnit.SECONDS);
      if (outcome instanceof Outcome.Ok<Long> ok) {
        return ok.value();
      } else if (outcome instanceof Outcome.Refused<Long> refused) {
        if (refused.reason() == Refusal.STATE_LOST) {
          return refused.reason();
        }
      } else if (amount != 0) {
        return add(client, name, 0);
      }
      Thread.sleep(50);
    }
  }

  private static List<Object> addToAll(KinetraNode client, long amount) throws Exception {
    List<Object> results = new ArrayList<>();
    for (String name : NAMES) {
      results.add(add(client, name, amount));
    }
    return results;
  }

  @Test
  void survivesOneProcessAndReportsTheLossOfAll() throws Exception {
    try {
      runCommand(
          ExitStatus.SUCCESS,
          "up --base-port=0 --app=" + WalletReleases.writeRelease(directory, Release.class));
      try (KinetraNode client = startClient()) {
        assertThat(addToAll(client, 1)).containsOnly(1L);
        assertThat(addToAll(client, 1)).containsOnly(2L);
        assertThat(awaitCopies()).contains(COPY_SUMMARY);
        runCommand(ExitStatus.SUCCESS, "kill 1");
        assertThat(addToAll(client, 0)).containsOnly(2L);
        assertThat(runCommand(ExitStatus.SUCCESS, "lost")).isBlank();
      }
      runCommand(ExitStatus.SUCCESS, "kill 0");
      runCommand(ExitStatus.SUCCESS, "kill 2");
      runCommand(ExitStatus.SUCCESS, "up");
      try (KinetraNode client = startClient()) {
        assertThat(add(client, "c0", 0)).isEqualTo(Refusal.STATE_LOST);
        assertThat(runCommand(ExitStatus.SUCCESS, "lost").lines())
            .isEqualTo(NAMES.stream().map(name -> "counter/" + name).toList());

        assertThat(runCommand(ExitStatus.SUCCESS, "lost --end counter/c0")).contains("ended");
        runCommand(ExitStatus.SUCCESS, "lost --accept --all");

        assertThat(add(client, "c0", 0)).isEqualTo(0L);
        assertThat(addToAll(client, 0)).doesNotContain(Refusal.STATE_LOST);
        assertThat(runCommand(ExitStatus.FAILURE, "lost --end counter/c1")).contains("unchanged");
      }
      runCommand(ExitStatus.SUCCESS, "down");
      runCommand(ExitStatus.SUCCESS, "up");
      try (KinetraNode client = startClient()) {
        assertThat(addToAll(client, 1)).doesNotContain(Refusal.STATE_LOST);
      }
      IntStream.range(0, 3).forEach(node -> runCommand(ExitStatus.SUCCESS, "kill " + node));
      runCommand(ExitStatus.SUCCESS, "up");
      try (KinetraNode client = startClient()) {
        assertThat(add(client, "c0", 0)).isEqualTo(Refusal.STATE_LOST);

        assertThat(runCommand(ExitStatus.FAILURE, "lost --end --all"))
            .contains("counter/c9: unchanged, because its actor has not refused");

        assertThat(addToAll(client, 0)).containsOnly(0L, 3L).containsOnlyOnce(3L).endsWith(3L);
      }
    } finally {
      runCommand(ExitStatus.SUCCESS, "down");
    }
  }
}
