package io.kinetra.testkit;

import static io.kinetra.testkit.ScriptedCluster.CREDIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delivery failures of a large outbox share their encodings of the checkpoint. */
class RefusedFanOutTest {
  private static final int RECEIVER_COUNT = 1_000;

  private final ScriptedCluster actors = new ScriptedCluster();
  private int senderEncodingCount;
  private int callbackCount;

  /** Sends one message to each receiver, which refuses it. The sender's balance starts at 1. */
  private void startFanOut(boolean isReplicated) {
    Codec<long[]> plainCodec = Codecs.forType(long[].class);
    actors.setStateCodec(
        Codecs.of(
            (state, writer) -> {
              senderEncodingCount += state[0] > 0 ? 1 : 0;
              plainCodec.encode(state, writer);
            },
            plainCodec::decode));
    actors.definition = isReplicated ? actors.definition.withReplication() : actors.definition;
    actors.start(SimulatedCluster.builder(1, 3));
    actors.runSeconds(3);
    long message =
        actors.createMessage(context -> actors.takeReply().refuse(Refusal.NOT_FOUND, ""));
    actors.ask(
        "shop",
        context -> {
          CREDIT.accept(context);
          IntStream.range(0, RECEIVER_COUNT)
              .forEach(index -> context.tellDurably(actors.kind.getRef("wallet" + index), message));
        });
  }

  @AfterEach
  void closeCluster() {
    actors.cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refundsEachMessageOnceWithFewEncodings(boolean isReplicated) {
    actors.deliveryFailureScript = CREDIT;

    startFanOut(isReplicated);
    actors.runSeconds(10);

    assertThat(actors.readBalance("shop")).isEqualTo(1 + RECEIVER_COUNT);
    assertThat(actors.deadLetters).hasSize(RECEIVER_COUNT);
    assertThat(senderEncodingCount).isLessThan(RECEIVER_COUNT / 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refundsEachMessageOnceAlthoughSomeCallbacksThrow(boolean isReplicated) {
    actors.deliveryFailureScript =
        context -> {
          CREDIT.accept(context);
          if (++callbackCount % 200 == 0) {
            throw new IllegalStateException("planted");
          }
        };

    startFanOut(isReplicated);
    actors.runSeconds(60);

    assertThat(actors.readBalance("shop")).isEqualTo(1 + RECEIVER_COUNT);
    assertThat(actors.deadLetters).hasSize(RECEIVER_COUNT);
  }
}
