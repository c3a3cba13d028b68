package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bad argument or any {@code Throwable} fails one actor or one call, and never a node. */
class ApplicationFailureTest {
  private static final Effect<String, String> THROW =
      new Effect<>("throw", Codecs.STRING, Codecs.STRING).withMaxConcurrency(1);

  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException("expected by the test");
    }
  }

  private final Ledger ledger = new Ledger();
  private final SimulatedCluster cluster =
      ledger
          .createBuilder(1, 3)
          .addApplication(
              builder ->
                  builder.addEffect(THROW, type -> type.isEmpty() ? "done" : throwFailure(type)))
          .start();

  @SuppressWarnings("unchecked") // Kotlin and Scala throw a plain Throwable without this cast.
  private static <T extends Throwable> String throwFailure(String type) throws T {
    throw (T)
        (type.equals("throwable")
            ? new Throwable("expected by the test")
            : new UnprintableException());
  }

  private static void misuseContext(ActorContext<Ledger.Command, Long> context, String mistake) {
    switch (mistake) {
      case "watch" -> context.watch(null, () -> {});
      case "lookup" -> context.lookup(null, outcome -> {});
      case "create" -> context.create(null, Placement.LOCAL, outcome -> {});
      case "key" ->
          context.lookup(new ActorRef<>(context.getSelf().kind(), null, 0), outcome -> {});
      case "refusal" -> context.dropMessage(context.getSelf(), new Ledger.Append(1), null, "");
      default -> throwFailure(mistake);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"watch", "lookup", "create", "key", "refusal", "throwable", "unprintable"})
  void failsOnlyTheActor(String mistake) {
    var refs = ledger.createOn(cluster, 0, "actor", 2);

    Outcome<Long> outcome =
        cluster.ask(
            1, refs.get(0), ledger.createScript(context -> misuseContext(context, mistake)));

    assertIsFailure(outcome);
    assertThat(ledger.getLatestActor(refs.get(0)).callbacks).endsWith("stop FAILED");
    assertThat(getValue(cluster.ask(1, refs.get(1), new Ledger.Append(1)))).isOne();
  }

  @Test
  void sendsNoOtherMessagesBytesIfAnEncoderSends() {
    var refs = ledger.createOn(cluster, 0, "actor", 2);
    List<Outcome<String>> outcomes = new ArrayList<>();

    cluster.execute(
        0,
        system -> {
          Codec<String> sendingCodec =
              Codecs.of(
                  (text, writer) -> {
                    writer.writeString(text);
                    system.tell(refs.get(1), new Ledger.Append(1));
                  },
                  reader -> reader.readString());
          system.runEffect(new Effect<>("throw", sendingCodec, Codecs.STRING), "", outcomes::add);
        });
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(outcomes).containsExactly(new Outcome.Refused<>(Refusal.MALFORMED));
    assertThat(ledger.getLatestActor(refs.get(1)).values).isEmpty();
  }

  @Test
  void acceptsExtremeTimeoutsAndTokens() {
    var refs = ledger.createOn(cluster, 0, "actor", 1);
    var target = ledger.createOn(cluster, 1, "target", 1).get(0);
    List<Outcome<Long>> outcomes = new ArrayList<>();

    getValue(
        cluster.ask(
            1,
            refs.get(0),
            ledger.createScript(
                context -> {
                  context.ask(
                      target, new Ledger.Append(1), Duration.ofNanos(1L << 60), outcomes::add);
                  context.ask(target.pinTo(Long.MIN_VALUE), new Ledger.Append(1), outcomes::add);
                  context.placeNear(context.getSelf());
                })));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(outcomes)
        .hasSize(2)
        .contains(new Outcome.Refused<>(Refusal.NOT_FOUND))
        .anyMatch(Outcome.Ok.class::isInstance);
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"throwable", "unprintable"})
  void failsOnlyTheCallOfAnEffect(String type) {
    assertIsFailure(runEffect(type));
    assertThat(getValue(runEffect(""))).isEqualTo("done");
  }

  private Outcome<String> runEffect(String input) {
    return cluster.call(0, (system, callback) -> system.runEffect(THROW, input, callback));
  }

  private static void assertIsFailure(Outcome<?> outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Unknown.class, unknown -> assertThat(unknown.isFailure()).isTrue());
  }
}
