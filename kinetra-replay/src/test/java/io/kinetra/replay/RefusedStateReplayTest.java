package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays an actor whose wrapped state moves in a drain. */
class RefusedStateReplayTest {
  record Wallet(long coins, long gems) {}

  record ReorderedWallet(long gems, long coins) {}

  /** Restores its state as {@code restoredType}, which stands for the next host's release. */
  private record WalletActor(Class<?> restoredType) implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long amount, Reply<Long> reply) {
      reply.send(amount);
    }

    @Override
    public byte[] saveState() {
      return Base64.getEncoder()
          .encode(Codecs.toBytes(Codecs.forType(Wallet.class), new Wallet(5, 9)));
    }

    @Override
    public void restoreState(byte[] bytes) {
      if (bytes.length > 0) {
        Codecs.fromBytes(Codecs.forType(restoredType), Base64.getDecoder().decode(bytes));
      }
    }
  }

  @TempDir Path directory;

  private void assertReplayPasses(Class<?> restoredType) throws IOException {
    ActorKind<Long, Long> kind =
        ActorKind.<Long, Long>of(
                "wallet", Codecs.LONG, Codecs.LONG, () -> new WalletActor(restoredType))
            .withActivationOnDemand();
    Application application =
        builder ->
            builder
                .addKind(kind)
                .addStartTask(
                    system ->
                        system.scheduleAtFixedRate(
                            Duration.ofMillis(500),
                            (skippedCount, latenessNanos) ->
                                system.ask(kind.getRef("ada"), 1L, outcome -> {})));
    Recordings.record(
        directory,
        "{duration: 14s, cluster: {nodes: 3}, config: {recording.actor_kinds: wallet}, faults: [{at: 4s, type: leave, nodes: [0]}, {at: 8s, type: leave, nodes: [1]}]}",
        application);

    ActorReport report =
        new ActorReplay(List.of(application), new ActorSelector("ada"))
            .run(List.of(directory), Period.WHOLE);
    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
  }

  @Test
  void replaysAStartThatAcceptedTheState() throws IOException {
    assertReplayPasses(Wallet.class);
  }

  @Test
  void replaysAStartThatRefusedTheState() throws IOException {
    assertReplayPasses(ReorderedWallet.class);
  }
}
