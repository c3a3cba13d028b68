package io.kinetra.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.core.codec.WireReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A context or a reply that is used on another thread throws, and changes nothing. */
@Timeout(120)
class ForeignThreadTest {
  private final List<Consumer<ActorContext<String, String>>> operations =
      List.of(
          context -> context.tell(context.getSelf(), "private"),
          context -> context.tellOrDrop(context.getSelf(), "private"),
          context -> context.ask(context.getSelf(), "private", outcome -> {}),
          context ->
              context.runEffect(
                  new Effect<>("io", Codecs.STRING, Codecs.STRING), "private", outcome -> {}),
          context -> context.publish("private"),
          context -> context.lookup(context.getSelf(), outcome -> {}),
          context -> context.watch(context.getSelf(), () -> {}),
          context -> context.schedule(0, () -> {}),
          context -> context.placeNear(context.getSelf()),
          ActorContext::holdMessages,
          ActorContext::stop);

  private final Queue<Runnable> foreignCalls = new ConcurrentLinkedQueue<>();
  private final List<Throwable> failures = Collections.synchronizedList(new ArrayList<>());

  /** Runs the foreign calls while the executor's buffer holds an encoded reply. */
  private final Codec<String> replyCodec =
      Codecs.of(
          (value, writer) -> {
            writer.writeString(value);
            while (value.equals("public") && !foreignCalls.isEmpty()) {
              Runnable call = foreignCalls.remove();
              failures.add(
                  CompletableFuture.supplyAsync(
                          () -> catchThrowable(call::run), task -> new Thread(task).start())
                      .join());
            }
          },
          WireReader::readString);

  private void handleMessage(
      ActorContext<String, String> context, String message, Reply<String> reply) {
    if (message.contains("leak")) {
      operations.forEach(operation -> foreignCalls.add(() -> operation.accept(context)));
      foreignCalls.add(() -> reply.send("private"));
      foreignCalls.add(() -> reply.fail("private"));
      foreignCalls.add(context.schedule(Duration.ofHours(1), () -> {})::cancel);
    }
    if (message.contains("reply")) {
      reply.send("public");
    }
  }

  @ParameterizedTest(name = "isParallel={0}, isDuringOwnTurn={1}")
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void leavesTheReplyThatIsBeingEncodedIntact(boolean isParallel, boolean isDuringOwnTurn)
      throws Exception {
    ActorKind<String, String> serialKind =
        ActorKind.<String, String>of("leaker", Codecs.STRING, replyCodec, () -> this::handleMessage)
            .withActivationOnDemand();
    ActorKind<String, String> kind = isParallel ? serialKind.withParallelExecution() : serialKind;
    int callCount = operations.size() + 3;
    Duration timeout = Duration.ofSeconds(30);
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, builder -> builder.addKind(kind))) {
      KinetraNode node = cluster.startAll(builder -> builder).get(0);
      EmbeddedCluster.waitUntil(
          () -> node.ask(kind.getRef("first"), "reply").join() instanceof Outcome.Ok);
      if (!isDuringOwnTurn) {
        node.ask(kind.getRef("second"), "leak", timeout);
        EmbeddedCluster.waitUntil(() -> foreignCalls.size() == callCount);
      }

      Outcome<String> outcome =
          node.ask(kind.getRef("first"), isDuringOwnTurn ? "leak, reply" : "reply", timeout).join();

      assertThat(outcome)
          .isInstanceOfSatisfying(
              Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo("public"));
      assertThat(failures).hasSize(callCount).allMatch(IllegalStateException.class::isInstance);
    }
  }
}
