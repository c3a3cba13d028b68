package io.kinetra.sim;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.core.random.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Open-loop or closed-loop calls from the first eight of 16 nodes to the actors of chosen nodes.
 */
final class SlowMachineLoad {
  static final int NODE_COUNT = 16;
  private static final ActorKind<byte[], Long> KIND = createKind(false, () -> {});

  private static final int CALLER_COUNT = 8;
  private static final int ACTORS_PER_NODE = 50;

  private final SimulatedCluster cluster;
  private final List<ActorRef<byte[], Long>> targets = new ArrayList<>();
  private final SeededRandom random = new SeededRandom(1);
  private final byte[] payload;
  private double ratePerSecond;
  private boolean isClosedLoop;
  private long answeredCount;
  private long failedCount;

  /** The counts of the outcomes within one period. */
  record Sample(double answeredPerSecond, double answeredShare) {}

  SlowMachineLoad(SimulatedCluster cluster, int payloadLength, int... hosts) {
    this.cluster = cluster;
    payload = new byte[payloadLength];
    for (int host : hosts) {
      for (int index = 0; index < ACTORS_PER_NODE; index++) {
        ActorRef<byte[], Long> target = KIND.getRef(payloadLength + "-" + host + "-" + index);
        if (!(cluster.create(host, target, Placement.LOCAL) instanceof Outcome.Ok<Owner>)) {
          throw new IllegalStateException("target=" + target + " was not created");
        }
        targets.add(target);
        IntStream.range(0, CALLER_COUNT).forEach(caller -> cluster.lookup(caller, target));
      }
    }
    for (int caller = 0; caller < CALLER_COUNT; caller++) {
      cluster.execute(
          caller,
          system ->
              system.scheduleAtFixedRate(
                  Duration.ofMillis(1), (index, lateness) -> sendDue(system)));
    }
  }

  static ActorKind<byte[], Long> createKind(boolean isMovable, Runnable handlerWork) {
    return ActorKind.of(
        "echo",
        Codecs.BYTES,
        Codecs.LONG,
        () ->
            new Actor<>() {
              @Override
              public void onMessage(
                  ActorContext<byte[], Long> context, byte[] message, Reply<Long> reply) {
                handlerWork.run();
                reply.send((long) message.length);
              }

              @Override
              public byte[] saveState() {
                return isMovable ? new byte[0] : null;
              }
            });
  }

  void setRate(double callsPerSecond) {
    ratePerSecond = callsPerSecond;
  }

  /** Returns the calls per second that are answered while {@code callCount} are always pending. */
  double measureCapacity(int callCount) {
    isClosedLoop = true;
    for (int index = 0; index < callCount; index++) {
      cluster.execute(index % CALLER_COUNT, this::sendCall);
    }
    cluster.runFor(Duration.ofSeconds(1));
    double capacity = measure(Duration.ofSeconds(3)).answeredPerSecond();
    isClosedLoop = false;
    cluster.runFor(Duration.ofSeconds(5));
    return capacity;
  }

  Sample measure(Duration period) {
    resetCounts();
    cluster.runFor(period);
    return new Sample(answeredCount * 1e9 / period.toNanos(), getAnsweredShare());
  }

  void resetCounts() {
    answeredCount = 0;
    failedCount = 0;
  }

  double getAnsweredShare() {
    return (double) answeredCount / (answeredCount + failedCount);
  }

  private void sendDue(ActorSystem system) {
    int count = (int) (ratePerSecond / 1_000 / CALLER_COUNT + random.nextDouble());
    for (; count > 0; count--) {
      sendCall(system);
    }
  }

  private void sendCall(ActorSystem system) {
    system.ask(
        targets.get(random.nextInt(targets.size())),
        payload,
        outcome -> {
          answeredCount += outcome instanceof Outcome.Ok ? 1 : 0;
          failedCount += outcome instanceof Outcome.Ok ? 0 : 1;
          if (isClosedLoop) {
            sendCall(system);
          }
        });
  }
}
