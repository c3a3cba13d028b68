package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Reply;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Messages keep their order, and runs stay reproducible, wherever their turns run. */
class ExecutorOrderTest {
  private static final int ACTOR_COUNT = 12;
  private static final long STOP_INTERVAL = 97;

  /** What every actor did, in the order of the simulation. */
  private final List<String> log = new ArrayList<>();

  private final List<String> reorderings = new ArrayList<>();
  private SimulatedCluster cluster;

  private record Numbered(int senderNode, long number) {}

  /** Checks each sender's order, takes a random time, and stops at some messages. */
  private final class Receiver implements Actor<Numbered, Long> {
    private final long[] lastNumbers = new long[4];

    @Override
    public void onMessage(
        ActorContext<Numbered, Long> context, Numbered message, Reply<Long> reply) {
      if (message.number() <= lastNumbers[message.senderNode()]) {
        reorderings.add(
            context.getSelf() + " got " + message + " after " + lastNumbers[message.senderNode()]);
      }
      lastNumbers[message.senderNode()] = message.number();
      log.add(
          context.getNanoTime()
              + " "
              + context.getWallTime()
              + " "
              + context.getSelf()
              + " "
              + message);
      cluster
          .getProcess(cluster.findNode(context.getNodeAddress()))
          .spendCpu(context.getRandom().nextInt(600_000));
      reply.send(message.number());
      if (message.number() % STOP_INTERVAL == 0) {
        context.stop();
      }
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(
          Codecs.STRING,
          Arrays.stream(lastNumbers).mapToObj(Long::toString).collect(Collectors.joining(",")));
    }

    @Override
    public void restoreState(byte[] state) {
      String[] numbers = Codecs.fromBytes(Codecs.STRING, state).split(",");
      Arrays.setAll(lastNumbers, index -> Long.parseLong(numbers[index]));
    }
  }

  /**
   * Sends bursts while actors stop, and while one node drains and another is paused; returns the
   * log.
   */
  private List<String> run(long seed, int threadCount) {
    log.clear();
    ActorKind<Numbered, Long> kind =
        ActorKind.of("receiver", Codecs.forType(Numbered.class), Codecs.LONG, Receiver::new)
            .withActivationOnDemand()
            .withParallelExecution();
    cluster =
        SimulatedCluster.builder(seed, 4)
            .setConfig("node.max_actor_threads", Integer.toString(threadCount))
            .addApplication(builder -> builder.addKind(kind))
            .start();
    for (int node = 0; node < 3; node++) {
      int senderNode = node;
      long[] lastNumber = {0};
      cluster.execute(
          node,
          system ->
              system.scheduleAtFixedRate(
                  Duration.ofMillis(20),
                  (skippedCount, latenessNanos) -> {
                    ActorRef<Numbered, Long> target =
                        kind.getRef("actor-" + system.getRandom().nextInt(ACTOR_COUNT));
                    for (int index = 0; index < 20; index++) {
                      system.tell(target, new Numbered(senderNode, ++lastNumber[0]));
                    }
                  }));
    }
    cluster.runFor(Duration.ofMillis(500)).leave(3).runFor(Duration.ofSeconds(1)).restart(3);
    cluster
        .runFor(Duration.ofSeconds(1))
        .pause(1)
        .runFor(Duration.ofMillis(500))
        .resume(1)
        .runFor(Duration.ofSeconds(1));
    cluster.close();
    return List.copyOf(log);
  }

  @ParameterizedTest(name = "seed={0}, threadCount={1}")
  @CsvSource({"1,1", "2,2", "3,4", "4,16"})
  void keepsEachSendersOrderAndRepeatsExactly(long seed, int threadCount) {
    List<String> first = run(seed, threadCount);

    assertThat(reorderings).isEmpty();
    assertThat(first).hasSizeGreaterThan(10_000).doesNotHaveDuplicates();
    assertThat(run(seed, threadCount)).isEqualTo(first);
  }

  @Test
  void namesAnOwnerOnlyAfterItsStartHasSucceeded() {
    Ledger ledger = new Ledger();
    try (SimulatedCluster ledgerCluster = ledger.createBuilder(1, 1).start()) {
      List<Outcome<Owner>> outcomes = new ArrayList<>();
      ledgerCluster.execute(
          0,
          system -> {
            for (String name : List.of("fails-to-start", "starts")) {
              system.tell(ledger.onDemandKind.getRef(name), new Ledger.Append(1));
              system.lookup(ledger.onDemandKind.getRef(name), outcomes::add);
            }
          });
      ledgerCluster.runFor(Duration.ofSeconds(1));

      assertThat(outcomes)
          .extracting(outcome -> outcome.getClass().getSimpleName())
          .containsExactlyInAnyOrder("Refused", "Ok");
    }
  }

  @Test
  void passesTheRestOfAMailboxToTheSuccessor() {
    Ledger ledger = new Ledger();
    try (SimulatedCluster ledgerCluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Ledger.Command, Long> ref = ledger.onDemandKind.getRef("session");
      getValue(ledgerCluster.ask(0, ref, new Ledger.Append(0)));
      Ledger.Command stop = ledger.createScript(ActorContext::stop);

      ledgerCluster.execute(
          0,
          system -> {
            system.tell(ref, stop);
            LongStream.rangeClosed(1, 3)
                .forEach(value -> system.tell(ref, new Ledger.Append(value)));
          });
      ledgerCluster.runFor(Duration.ofSeconds(1));

      assertThat(ledger.findActors(ref))
          .extracting(actor -> actor.values)
          .containsExactly(List.of(0L), List.of(1L, 2L, 3L));
    }
  }

  @Test
  void holdsMessagesButNotTimersBehindAGateAndReportsTheCauseOfAFailure() {
    Ledger ledger = new Ledger();
    try (SimulatedCluster ledgerCluster = ledger.createBuilder(1, 3).start()) {
      ActorRef<Ledger.Command, Long> ref = ledger.createOn(ledgerCluster, 0, "match-", 1).get(0);
      ledgerCluster.ask(
          1,
          ref,
          ledger.createScript(
              context -> context.schedule(Duration.ofMillis(300), context.holdMessages()::cancel)));
      long startNanos = ledgerCluster.getNowNanos();

      assertThat(getValue(ledgerCluster.ask(1, ref, new Ledger.Append(1)))).isEqualTo(1);
      assertThat(ledgerCluster.getNowNanos() - startNanos).isBetween(290_000_000L, 310_000_000L);
      assertThat(
              ledgerCluster.ask(
                  1,
                  ref,
                  ledger.createScript(
                      context -> {
                        throw new IllegalStateException("balance=-1");
                      })))
          .isEqualTo(new Outcome.Unknown<>("java.lang.IllegalStateException: balance=-1", true));
    }
  }
}
