package io.kinetra.node;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.node.process.JvmLauncher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A node process whose actors do what their messages say. Arguments: address, seeds. */
final class HarmfulNode {
  static final ActorKind<String, String> SERIAL =
      ActorKind.of("serial", Codecs.STRING, Codecs.STRING, HarmfulActor::new)
          .withActivationOnDemand();
  static final ActorKind<String, String> PARALLEL =
      ActorKind.of("parallel", Codecs.STRING, Codecs.STRING, HarmfulActor::new)
          .withActivationOnDemand()
          .withParallelExecution();

  private static final Effect<byte[], Long> HANG = new Effect<>("hang", Codecs.BYTES, Codecs.LONG);
  private static final Effect<byte[], Long> MEASURE =
      new Effect<>("measure", Codecs.BYTES, Codecs.LONG);

  /** Has the name and the concurrency of the checkpoint store's load. */
  private static final Effect<Long, byte[]> LOAD =
      new Effect<>("kinetra.checkpoint.load", Codecs.LONG, Codecs.BYTES).withMaxConcurrency(2);

  static final int RESTORE_COUNT = 2_000;

  private static final Queue<byte[]> SHARED = new ConcurrentLinkedQueue<>();

  private HarmfulNode() {}

  private static final class HarmfulActor implements Actor<String, String> {
    private final List<byte[]> leaked = new ArrayList<>();
    private Object[] chain;

    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      switch (message.strip()) {
        case "hang" -> sleepForever();
        case "leak" -> leaked.add(new byte[256 << 10]);
        case "leak shared" -> SHARED.add(new byte[128 << 10]);
        case "allocate" -> leaked.add(new byte[1 << 30]);
        case "fill" -> {
          while (true) {
            leaked.add(new byte[8 << 20]);
          }
        }
        case "fill slowly" -> {
          while (true) {
            IntStream.range(0, 1_000).forEach(index -> leaked.add(new byte[200]));
            LockSupport.parkNanos(5_000_000);
          }
        }
        case "fill and retry" -> {
          while (true) {
            try {
              chain = new Object[] {chain, new byte[200]};
            } catch (OutOfMemoryError expected) {
              // The retries make it certain that one of the node's own threads runs out of memory
              // too.
            }
          }
        }
        case "hold" -> leaked.add(new byte[32 << 10]);
        case "restore all" ->
            IntStream.range(0, RESTORE_COUNT)
                .forEach(index -> context.tell(SERIAL.getRef("saved-" + index), "restore"));
        case "restore" -> restoreState(context);
        case "churn" ->
            context.scheduleAtFixedRate(
                Duration.ofMillis(10),
                (skippedCount, latenessNanos) -> {
                  leaked.clear();
                  leaked.add(new byte[256 << 10]);
                });
        case "recurse" -> tellRecursively(context);
        case "interrupt" -> {
          reply.send(Boolean.toString(Thread.currentThread().isInterrupted()));
          Thread.currentThread().interrupt();
        }
        case "sleep" -> LockSupport.parkNanos(1_000_000);
        case "flood" -> {
          // 200 MB in all, to twenty actors that handle a thousand messages a second each.
          String padded = "sleep" + " ".repeat(4_096);
          repeat(
              context,
              250,
              200,
              index -> context.tell(context.getSelf().kind().getRef("sink-" + index % 20), padded));
        }
        case "save" ->
            repeat(
                context,
                250,
                20,
                index -> context.runEffect(HANG, new byte[64 << 10], outcome -> {}));
        case "effect" -> {
          context.runEffect(
              MEASURE, new byte[3], outcome -> reply.send(outcome.getClass().getSimpleName()));
          return;
        }
        default -> {}
      }
      reply.send(Thread.currentThread().getName());
    }

    private void restoreState(ActorSystem system) {
      system.runEffect(
          LOAD,
          0L,
          outcome -> {
            if (outcome instanceof Outcome.Ok<byte[]> ok) {
              leaked.add(ok.value());
            } else {
              system.schedule(Duration.ofMillis(500), () -> restoreState(system));
            }
          });
    }

    private static void tellRecursively(ActorSystem system) {
      system.tell(SERIAL.getRef("sink"), "ping");
      tellRecursively(system);
    }

    private static void repeat(
        ActorSystem system, int roundCount, int countPerRound, IntConsumer action) {
      IntStream.range(0, countPerRound).forEach(action);
      if (roundCount > 1) {
        system.schedule(
            Duration.ofMillis(2), () -> repeat(system, roundCount - 1, countPerRound, action));
      }
    }
  }

  private static Long sleepForever() {
    while (true) {
      Thread.interrupted();
      LockSupport.park();
    }
  }

  public static void main(String[] arguments) throws Exception {
    JvmLauncher.exitWithParent();
    KinetraNode node =
        KinetraNode.builder()
            .bind(arguments[0])
            .machine(arguments[0])
            .seeds(List.of(arguments[1].split(",")))
            .addApplication(
                builder ->
                    builder
                        .addKind(SERIAL)
                        .addKind(PARALLEL)
                        .addBatchEffect(
                            LOAD, inputs -> Collections.nCopies(inputs.size(), new byte[200_000]))
                        .addEffect(HANG, input -> sleepForever())
                        .addEffect(MEASURE, input -> (long) input.length))
            .start();
    System.exit(node.getTermination().handle((result, failure) -> failure == null ? 0 : 1).join());
  }
}
