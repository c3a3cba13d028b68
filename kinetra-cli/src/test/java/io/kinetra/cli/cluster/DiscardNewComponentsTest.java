package io.kinetra.cli.cluster;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.FreePorts;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rolls three processes back past a list element's component that only a stopped actor has set. */
@Timeout(300)
class DiscardNewComponentsTest {
  record OldPlayer(String name) {}

  record NewPlayer(String name, int level) {}

  record OldMatch(List<OldPlayer> players) {}

  record NewMatch(List<NewPlayer> players) {}

  /** Each message replaces the state, and stops the actor, so that no canary can show it. */
  private static <S> ActorKind<String, String> createKind(
      Class<S> type, Function<String, S> factory) {
    return DurableKind.<S, String, String>of(
            "match",
            Codecs.forType(type),
            () -> factory.apply(""),
            Codecs.STRING,
            Codecs.STRING,
            () ->
                (context, name, reply) -> {
                  reply.send(context.getState().toString());
                  context.persist(factory.apply(name));
                  context.stop();
                })
        .toKind();
  }

  private static final ActorKind<String, String> OLD_KIND =
      createKind(OldMatch.class, name -> new OldMatch(List.of(new OldPlayer(name))));

  /** Does not know {@code level}. */
  public static final class OldRelease implements Application {
    @Override
    public void configure(ApplicationBuilder builder) {
      JdbcCheckpointStore.openDefault().configure(builder);
      builder.addKind(OLD_KIND);
    }
  }

  /** Sets {@code level}. */
  public static final class NewRelease implements Application {
    @Override
    public void configure(ApplicationBuilder builder) {
      JdbcCheckpointStore.openDefault().configure(builder);
      builder.addKind(
          createKind(NewMatch.class, name -> new NewMatch(List.of(new NewPlayer(name, 90)))));
    }
  }

  @TempDir Path directory;

  private String runCommand(int expectedStatus, String commandLine) {
    return ClusterCommandTest.runCommand(
        expectedStatus, ("cluster " + commandLine + " --dir=" + directory).split(" "));
  }

  private static String replaceState(KinetraNode client, String name) throws Exception {
    Object[] last = new Object[1];
    waitUntil(
        () ->
            !((last[0] = client.ask(OLD_KIND.getRef("m"), name).join())
                instanceof Outcome.Refused));
    return last[0].toString();
  }

  @Test
  void stopsAtTheFirstNodeUnlessTheComponentMayBeDiscarded() throws Exception {
    String rollback =
        "restart --watch=1s --app=" + WalletReleases.writeRelease(directory, OldRelease.class);
    try {
      runCommand(
          ExitStatus.SUCCESS,
          "up --base-port=0 --app=" + WalletReleases.writeRelease(directory, NewRelease.class));
      String seed =
          new ObjectMapper()
              .readTree(runCommand(ExitStatus.SUCCESS, "status --json"))
              .at("/members/0/address")
              .asText();
      try (KinetraNode client =
          KinetraNode.builder()
              .bind("127.0.0.1:" + FreePorts.findNodePorts(1).get(0))
              .keyFile(directory.resolve("cluster.key"))
              .seeds(List.of(seed))
              .start()) {
        assertThat(replaceState(client, "ada")).startsWith("Ok");

        assertThat(runCommand(ExitStatus.FAILURE, rollback))
            .contains("match/m", "state.players[].level", "stopped after 1 node.");
        runCommand(ExitStatus.SUCCESS, rollback + " --discard-new-components");

        assertThat(replaceState(client, "bob")).contains("OldPlayer[name=ada]");
        assertThat(replaceState(client, "eve")).contains("OldPlayer[name=bob]");
      }
    } finally {
      runCommand(ExitStatus.SUCCESS, "down");
    }
  }
}
