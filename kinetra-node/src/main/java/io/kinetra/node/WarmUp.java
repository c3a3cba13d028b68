package io.kinetra.node;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.core.ControlLoop;
import io.kinetra.core.DataLoop;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.cluster.ClusterState;
import io.kinetra.core.cluster.ControlCommand;
import io.kinetra.core.cluster.ControlOutput;
import io.kinetra.core.cluster.DataOutput;
import io.kinetra.core.cluster.NodeIdentity;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Runs a throwaway cluster of two nodes in memory, on a virtual clock, before a process joins the
 * real one. Otherwise the first actors that move to a new process wait while its loops load classes
 * and build tables; journal/node-footprint.md has the measurements.
 */
final class WarmUp {
  private static final long STEP_NANOS = 10_000_000;
  private static final int MAX_STEP_COUNT = 2_000;
  private static final List<Long> ADDRESSES = List.of(1L, 2L);
  private static final ActorKind<String, String> KIND =
      ActorKind.of("warm-up", Codecs.STRING, Codecs.STRING, Echo::new);

  private static boolean hasRun;

  private final Queue<Runnable> inputs = new ArrayDeque<>();
  private final List<Node> nodes;
  private long nowNanos = 1;
  private int replyCount;

  WarmUp() {
    nodes = ADDRESSES.stream().map(Node::new).toList();
  }

  static synchronized void runOncePerProcess() {
    if (!hasRun) {
      hasRun = true;
      boolean unused = new WarmUp().run();
    }
  }

  /** Joins, creates, calls, watches and migrates; returns whether every step completed. */
  boolean run() {
    Node host = nodes.get(0);
    Node caller = nodes.get(1);
    host.sendCommand(new ControlCommand.Initialize());
    if (!runUntil(() -> caller.state.isLeased(nowNanos) && host.state.isLeased(nowNanos))) {
      return false;
    }
    ActorRef<String, String> target = KIND.getRef("a");
    host.data.execute(nowNanos, system -> system.create(target, Placement.LOCAL, this::countReply));
    if (!runUntil(() -> replyCount == 1)) {
      return false;
    }
    caller.data.execute(
        nowNanos,
        system -> {
          system.watch(target, () -> {});
          system.ask(target, "", this::countReply);
        });
    host.sendCommand(new ControlCommand.Drain());
    return runUntil(() -> replyCount == 2 && host.hasLeft);
  }

  private void countReply(Outcome<?> outcome) {
    replyCount += outcome instanceof Outcome.Ok ? 1 : 0;
  }

  private boolean runUntil(BooleanSupplier condition) {
    for (int step = 0; step < MAX_STEP_COUNT && !condition.getAsBoolean(); step++) {
      nowNanos += STEP_NANOS;
      while (!inputs.isEmpty()) {
        inputs.remove().run();
      }
      for (Node node : nodes) {
        node.control.poll(nowNanos);
        node.data.poll(nowNanos);
      }
    }
    return condition.getAsBoolean();
  }

  private final class Node implements ControlOutput, DataOutput {
    final ControlLoop control;
    final DataLoop data;
    ClusterState state = ClusterState.INITIAL;
    boolean hasLeft;

    Node(long address) {
      NodeIdentity identity = new NodeIdentity(address, (int) address, ADDRESSES, false, address);
      control =
          new ControlLoop(
              identity,
              Config.DEFAULT,
              new byte[0],
              createTransport(address, node -> node.control),
              this,
              EventSink.NONE,
              nowNanos);
      data =
          new DataLoop(
              identity,
              Config.DEFAULT,
              ApplicationCatalog.of(List.of(builder -> builder.addKind(KIND))),
              createTransport(address, node -> node.data),
              this,
              EventSink.NONE,
              nowNanos);
    }

    @Override
    public void publish(ClusterState published) {
      state = published;
      inputs.add(() -> data.handleClusterState(nowNanos, published));
    }

    @Override
    public void sendCommand(ControlCommand command) {
      inputs.add(() -> control.handleCommand(nowNanos, command));
    }

    @Override
    public void onLeft() {
      hasLeft = true;
    }

    @Override
    public void storeHint(byte[] hint) {}

    @Override
    public void startEffect(long effectId, String effectName, byte[] input) {}
  }

  private Transport createTransport(long source, Function<Node, Loop> channel) {
    return (destination, buffer, offset, length) -> {
      byte[] datagram = Arrays.copyOfRange(buffer, offset, offset + length);
      inputs.add(
          () ->
              channel
                  .apply(nodes.get(ADDRESSES.indexOf(destination)))
                  .handleDatagram(nowNanos, source, datagram, 0, length));
    };
  }

  private static final class Echo implements Actor<String, String> {
    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      context.scheduleAtFixedRate(
          STEP_NANOS, (skippedCount, latenessNanos) -> context.publish(message));
      reply.send(message);
    }

    @Override
    public byte[] saveState() {
      return new byte[0];
    }
  }
}
