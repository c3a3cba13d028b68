package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.model.Member;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.RelaySpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.store.DurableKind;
import io.kinetra.trace.Records;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.function.LongConsumer;

/** What the relays of one process share. Relays {@code 2n} and {@code 2n + 1} are a pair. */
final class Relays implements EventSink {
  private static final String KIND_NAME = "relay";
  private static final String NAME_PREFIX = KIND_NAME + "-";

  /** Above the default {@code actor.slow_handler_threshold}, so that a worker runs the handler. */
  private static final long SLOW_HANDLER_NANOS = 300_000;

  private final RelaySpec spec;
  private final int node;
  private final LedgerWriter ledger;
  private final LocalChecks checks;
  private final LongConsumer cpuSpender;
  private final boolean allowsDuplicates;
  private final ActorKind<RelayMessage, Long> kind;

  /** The activations that have left with a timer or a watch, until their move's cause is known. */
  private final LongOpenHashSet interruptedTokens = new LongOpenHashSet();

  Relays(Scenario scenario, RelaySpec spec, Sessions sessions, LongConsumer cpuSpender) {
    this.spec = spec;
    this.cpuSpender = cpuSpender;
    node = sessions.getInstruments().trace().getNode();
    ledger = sessions.getLedger();
    checks = sessions.getInstruments().checks();
    allowsDuplicates = scenario.config().get(ControlConfig.POLICY) == OwnershipPolicy.AVAILABLE;
    ActorKind<RelayMessage, Long> serialKind =
        spec.isDurable()
            ? DurableKind.<Long, RelayMessage, Long>of(
                    KIND_NAME,
                    Codecs.LONG,
                    () -> 0L,
                    RelayMessage.CODEC,
                    Codecs.LONG,
                    () -> new Relay.Durable(this))
                .withIdleTimeout(Duration.ofNanos(spec.idleTimeoutNanos()))
                .toKind()
            : ActorKind.<RelayMessage, Long>of(
                    KIND_NAME, RelayMessage.CODEC, Codecs.LONG, () -> new Relay(this))
                .withActivationOnDemand();
    kind = spec.isParallel() ? serialKind.withParallelExecution() : serialKind;
    ledger.addKind(kind);
  }

  static int parseIndex(String name) {
    return Integer.parseInt(name.substring(NAME_PREFIX.length()));
  }

  RelaySpec getSpec() {
    return spec;
  }

  ActorKind<RelayMessage, Long> getKind() {
    return kind;
  }

  ActorRef<RelayMessage, Long> getRef(int index) {
    return kind.getRef(NAME_PREFIX + index);
  }

  /** The choice is skewed, so that some pairs are busy enough to move while others are idle. */
  void sendToRandomPair(ActorSystem system, SeededRandom random) {
    double fraction = random.nextDouble();
    sendMessage(system, 2 * (int) (fraction * fraction * spec.pairCount()), 0);
  }

  void sendMessage(ActorSystem system, int targetIndex, long fencingToken) {
    long nowNanos = system.getNanoTime();
    ActorRef<RelayMessage, Long> target = getRef(targetIndex);
    ledger.sendMessage(
        system,
        nowNanos,
        target,
        new RelayMessage(node, ledger.createMessageId(nowNanos, target), fencingToken));
  }

  void countHandled(ActorContext<?, ?> context, int index, RelayMessage message) {
    ledger.countHandled(context, context.getNanoTime(), message);
    if (spec.isParallel() && Integer.bitCount(index) % 2 == 0) {
      cpuSpender.accept(SLOW_HANDLER_NANOS);
    }
  }

  void checkSenderToken(ActorContext<?, ?> context, long token, long highestToken) {
    if (token < highestToken && !allowsDuplicates) {
      checks.report(
          context.getNanoTime(),
          "S1",
          context.getSelf().getName(),
          "handled a message of fencing_token="
              + token
              + " after one of fencing_token="
              + highestToken);
    }
  }

  void noteEndedTimerOrWatch(long fencingToken) {
    interruptedTokens.add(fencingToken);
  }

  @Override
  public void onMove(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      Member target,
      MoveCause cause,
      long pauseNanos) {
    if (interruptedTokens.remove(fencingToken) && cause != MoveCause.DRAIN) {
      checks.report(
          nowNanos,
          "S6",
          key.getName(),
          "a move with cause="
              + Records.formatConstant(cause)
              + " ended a timer or a watch that a handler had started");
    }
  }
}
