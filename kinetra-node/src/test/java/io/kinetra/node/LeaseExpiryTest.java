package io.kinetra.node;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A step of the node's clock inside a handler stands for a SIGSTOP that outlasts the lease. */
@Timeout(120)
class LeaseExpiryTest {
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(12);
  private static final Effect<String, String> WRITE =
      new Effect<>("write", Codecs.STRING, Codecs.STRING);

  private final AtomicLong clockOffsetNanos = new AtomicLong(1 - System.nanoTime());
  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final List<Long> callbackNanos = new CopyOnWriteArrayList<>();
  private final ActorKind<String, String> kind =
      ActorKind.of("pausing", Codecs.STRING, Codecs.STRING, PausingActor::new);

  private final class PausingActor implements Actor<String, String> {
    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      calls.add(message);
      callbackNanos.add(context.getNanoTime());
      if (message.equals("pause")) {
        clockOffsetNanos.addAndGet(PAUSE_NANOS);
        context.tell(context.getSelf(), "local output");
        context.runEffect(WRITE, "", outcome -> {});
      }
      reply.send(message);
    }

    @Override
    public void onSuspend(ActorContext<String, String> context) {
      calls.add("suspend");
      callbackNanos.add(context.getNanoTime());
    }
  }

  @Test
  void runsNoHandlerAndReleasesNoOutputAfterTheLeaseExpiresInsideAHandler() throws Exception {
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            1,
            builder -> builder.addKind(kind).addEffect(WRITE, input -> "" + calls.add("effect")))) {
      KinetraNode node =
          cluster
              .startAll(builder -> builder.clock(() -> System.nanoTime() + clockOffsetNanos.get()))
              .get(0);
      ActorRef<String, String> target = kind.getRef("match");
      waitUntil(() -> node.create(target).join() instanceof Outcome.Ok);

      node.execute(
          system -> {
            for (int index = 0; index <= 20; index++) {
              system.ask(
                  target,
                  index == 0 ? "pause" : "queued",
                  outcome -> {
                    if (outcome instanceof Outcome.Ok) {
                      calls.add("reply");
                    }
                  });
            }
          });
      waitUntil(() -> calls.contains("suspend"));

      assertThat(calls).startsWith("pause", "suspend");
      assertThat(callbackNanos.get(1) - callbackNanos.get(0)).isGreaterThanOrEqualTo(PAUSE_NANOS);
    }
  }
}
