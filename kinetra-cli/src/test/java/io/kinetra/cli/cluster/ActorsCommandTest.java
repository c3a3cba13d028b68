package io.kinetra.cli.cluster;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorDirectory;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.cli.KinetraCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.RunningActors;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.security.KeyRing;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class ActorsCommandTest {
  enum Rarity {
    RARE
  }

  sealed interface Badge {}

  record Medal(int rank) implements Badge {}

  record Profile(
      String title,
      Map<Rarity, int[]> levels,
      Map<Medal, Boolean> medals,
      List<Badge> badges,
      Optional<Instant> banTime,
      LocalDate birthday) {}

  private static final Profile PROFILE =
      new Profile(
          null,
          Map.of(Rarity.RARE, new int[] {1, 2}),
          Map.of(new Medal(2), true),
          List.of(new Medal(1)),
          Optional.of(Instant.EPOCH),
          LocalDate.of(2001, 2, 3));

  private static final ActorKind<String, Boolean> KIND =
      DurableKind.<Profile, String, Boolean>of(
              "profile",
              Codecs.forType(Profile.class),
              () -> PROFILE,
              Codecs.STRING,
              Codecs.BOOLEAN,
              () ->
                  (context, message, reply) -> {
                    if (message.equals("delete")) {
                      context.deleteState();
                    } else {
                      context.persist(PROFILE);
                      context.setReminder("renew", Instant.parse("2999-01-01T00:00:00Z"));
                    }
                    reply.send(true);
                    if (!message.equals("run")) {
                      context.stop();
                    }
                  })
          .toKind();

  /** In the order of their UTF-8 bytes, which differs from that of strings in the last two. */
  private static final List<String> NAMES =
      List.of(
          "a",
          "b",
          "b\0",
          "b\u001b[2J",
          "b" + "x".repeat(30),
          "b" + "x".repeat(30) + "y",
          "c\uFFFD",
          "c\uD83D\uDE00");

  @TempDir Path directory;

  private static String runActors(KinetraNode node, int expectedStatus, String... options) {
    StringWriter out = new StringWriter();
    String[] arguments =
        Stream.concat(
                Stream.of("cluster", "actors", "--seeds=" + node.getAddress()), Stream.of(options))
            .toArray(String[]::new);
    assertThat(KinetraCommand.execute(new PrintWriter(out), new PrintWriter(out), arguments))
        .as("%s", out)
        .isEqualTo(expectedStatus);
    return out.toString();
  }

  private static List<String> listAllPages(ActorDirectory actors, boolean isStored, String prefix)
      throws IOException {
    List<String> names = new ArrayList<>();
    for (var query = new ActorDirectory.Query(KIND, prefix, 2); ; ) {
      ActorDirectory.Page page = isStored ? actors.listStored(query) : actors.listRunning(query);
      page.entries().forEach(entry -> names.add(entry.name()));
      if (!page.hasMore()) {
        return names;
      }
      query = query.continueAfter(page);
    }
  }

  @Test
  void listsRunningAndStoredActorsAndNamesAMemberThatIsDown() throws Exception {
    try (JdbcCheckpointStore store =
            JdbcCheckpointStore.openEmbedded(directory.resolve("store.db"));
        EmbeddedCluster cluster =
            new EmbeddedCluster(3, builder -> store.configure(builder.addKind(KIND)))) {
      List<KinetraNode> nodes = cluster.startAll(builder -> builder);
      KinetraNode node = nodes.get(0);
      for (int index = 0; index < NAMES.size(); index++) {
        ActorRef<String, Boolean> ref = KIND.getRef(NAMES.get(index));
        KinetraNode host = nodes.get(index % 3);
        waitUntil(() -> host.create(ref, Placement.LOCAL).join() instanceof Outcome.Ok);
        waitUntil(() -> node.ask(ref, "run").join() instanceof Outcome.Ok);
      }
      for (String message : List.of("delete", "stop")) {
        waitUntil(
            () -> node.askOnce(KIND.getRef(message), "key", message).join() instanceof Outcome.Ok);
        waitUntil(() -> node.lookup(KIND.getRef(message)).join() instanceof Outcome.Refused);
      }
      ActorDirectory actors = node.getActorDirectory();

      assertThat(listAllPages(actors, false, "")).isEqualTo(NAMES);
      assertThat(listAllPages(actors, true, ""))
          .containsSequence(NAMES)
          .endsWith("stop")
          .hasSize(9);
      assertThat(listAllPages(actors, false, "b")).isEqualTo(NAMES.subList(1, 6));
      assertThat(listAllPages(actors, true, "b")).isEqualTo(NAMES.subList(1, 6));
      assertThat(runActors(node, 0, "profile", "--limit=4"))
          .contains("  a", "more actors follow")
          .doesNotContain("\u001b");
      assertThat(runActors(node, 0, "profile", "--stored", "--after=d", "--json"))
          .contains("{\"entries\":[{\"name\":\"stop\",\"host\":\"\"}],\"has_more\":false");
      assertThat(runActors(node, 0, "profile", "--state=stop").replace('"', '\''))
          .isEqualToIgnoringWhitespace(
              """
          {'state': {'title': null, 'levels': {'RARE': [1, 2]}, 'medals': [[{'rank': 2}, true]],
            'badges': [{'Medal': {'rank': 1}}], 'banTime': '1970-01-01T00:00:00Z', 'birthday': {'LocalDate': '2001-02-03'}},
           'reminders': {'renew': '2999-01-01T00:00:00Z'}, 'undelivered': {}}
          """);
      assertThat(runActors(node, 1, "profile", "--state=delete")).contains("no stored state");
      assertThat(runActors(node, ExitStatus.FAILURE, "profiles"))
          .contains("no member runs kind 'profiles'");

      List<NodeAddress> members = nodes.stream().map(KinetraNode::getAddress).toList();
      nodes.get(2).abort();
      ActorDirectory.Page page =
          RunningActors.collect(
              new AdminClient(KeyRing.LOOPBACK), members, new ActorDirectory.Query(KIND, "", 100));
      assertThat(page.failures()).singleElement().asString().startsWith(members.get(2) + ": ");
      assertThat(page.entries()).isNotEmpty();
    }
  }
}
