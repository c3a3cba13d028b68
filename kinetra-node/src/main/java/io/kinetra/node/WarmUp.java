package io.kinetra.node;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.core.DataLoop;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.PreparedExitNotice;
import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.core.control.lifecycle.ControlOutput;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.data.migration.DrainListener;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Runs a rolling restart and a kill in a throwaway cluster under load, in memory and on a virtual
 * clock, before a process joins the real one. That loads and compiles the code of a view change,
 * and enters its branches into the JVM's profiles. Otherwise the first deploy deoptimizes the
 * message path of every node at once; journal/rolling-restart.md has the measurements.
 */
final class WarmUp {
  private static final long STEP_NANOS = 5_000_000;
  private static final int MAX_STEP_COUNT = 4_000;
  private static final int ACTOR_COUNT = 400;

  /**
   * Few enough that the optimizing compiler does not specialize the message path for this actor.
   */
  private static final int REQUESTS_PER_STEP = 3;

  private static final List<NodeAddress> ADDRESSES =
      IntStream.rangeClosed(1, 3).mapToObj(host -> NodeAddress.ofIpv4(host, 1)).toList();
  private static final ActorKind<String, String> KIND =
      ActorKind.of("warm-up", Codecs.STRING, Codecs.STRING, Echo::new).withActivationOnDemand();

  private static final ActorKind<String, String> PARALLEL_KIND =
      ActorKind.of("warm-up-parallel", Codecs.STRING, Codecs.STRING, Echo::new)
          .withActivationOnDemand()
          .withParallelExecution();

  private static boolean hasRun;

  private final Queue<Runnable> inputs = new ArrayDeque<>();
  private final List<Node> nodes = new ArrayList<>();
  private final SeededRandom random = new SeededRandom(1);
  private long nowNanos = 1;
  private int replyCount;

  WarmUp() {
    ADDRESSES.forEach(address -> nodes.add(new Node(address)));
  }

  static synchronized void runOncePerProcess() {
    if (!hasRun) {
      hasRun = true;
      boolean unused = new WarmUp().run();
    }
  }

  /** Founds the cluster and restarts each node; returns whether every step completed. */
  boolean run() {
    nodes.get(0).sendCommand(new ControlCommand.Initialize());
    boolean isComplete = runUntil(this::isSettled);
    for (int index = 0; index < nodes.size() && isComplete; index++) {
      Node node = nodes.get(index);
      node.data.execute(nowNanos, this::createAndWatch);
      node.data.startDrain(nowNanos, /* isForced= */ true, new DrainListener() {});
      isComplete = runUntil(() -> node.hasLeft);
      nodes.set(index, new Node(ADDRESSES.get(index)));
      isComplete &= runUntil(this::isSettled);
    }
    return isComplete && killLeader() && replyCount > 0;
  }

  private boolean killLeader() {
    Node leader = nodes.get(0);
    leader.isKilled = true;
    PreparedExitNotice notice = PreparedExitNotice.of(List.of(leader.state));
    byte[] datagram = notice.encode();
    Transport witness = createTransport(ADDRESSES.get(0), node -> node.control);
    notice.recipients().forEach(recipient -> witness.send(recipient, datagram, 0, datagram.length));
    return runUntil(this::isSettled);
  }

  private boolean isSettled() {
    List<Node> running = nodes.stream().filter(node -> !node.isKilled).toList();
    return running.stream()
        .map(node -> node.state)
        .allMatch(
            state ->
                state.isLeased(nowNanos)
                    && state.view().getMemberCount() == running.size()
                    && state.settledViewNumber() == state.view().getNumber());
  }

  private void createAndWatch(ActorSystem system) {
    ActorRef<String, String> target = KIND.getRef("local-" + nowNanos);
    system.create(target, Placement.LOCAL, outcome -> system.watch(target, () -> {}));
    system.tell(target, Echo.TICK);
  }

  private void sendRequests(ActorSystem system) {
    for (int i = 0; i < REQUESTS_PER_STEP; i++) {
      system.ask(drawTarget(), "", this::countReply);
    }
    if (random.nextInt(REQUESTS_PER_STEP) == 0) {
      system.tell(drawTarget(), "");
      system.lookup(drawTarget(), outcome -> {});
    }
  }

  private ActorRef<String, String> drawTarget() {
    int index = random.nextInt(ACTOR_COUNT);
    return (index % 2 == 0 ? KIND : PARALLEL_KIND).getRef(Integer.toString(index));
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
        if (!node.isKilled) {
          node.data.execute(nowNanos, this::sendRequests);
          node.control.poll(nowNanos);
          node.data.poll(nowNanos);
        }
      }
    }
    return condition.getAsBoolean();
  }

  private final class Node implements ControlOutput, DataOutput {
    final ControlLoop control;
    final DataLoop data;
    ClusterState state = ClusterState.INITIAL;
    boolean hasLeft;
    boolean isKilled;
    long hintCount;

    Node(NodeAddress address) {
      ApplicationCatalog catalog =
          ApplicationCatalog.of(List.of(builder -> builder.addKind(KIND).addKind(PARALLEL_KIND)));
      NodeIdentity identity =
          new NodeIdentity(address, address.getIpv4(), ADDRESSES, false, random.nextLong())
              .withProfile(catalog.createProfile(MemberProfile.DEFAULT_ROLES));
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
              catalog,
              createTransport(address, node -> node.data),
              this,
              EventSink.NONE,
              () -> nowNanos,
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
    public void storeHint(byte[] hint) {
      sendCommand(new ControlCommand.ConfirmHints(++hintCount));
    }

    @Override
    public void startEffect(long effectId, String effectName, byte[] input) {}
  }

  private Transport createTransport(NodeAddress source, Function<Node, Loop> channel) {
    return (destination, buffer, offset, length) -> {
      byte[] datagram = Arrays.copyOfRange(buffer, offset, offset + length);
      inputs.add(
          () -> {
            Node receiver = nodes.get(ADDRESSES.indexOf(destination));
            if (!receiver.isKilled) {
              channel.apply(receiver).handleDatagram(nowNanos, source, datagram, 0, length);
            }
          });
    };
  }

  private static final class Echo implements Actor<String, String> {
    static final String TICK = "tick";

    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      if (message.equals(TICK)) {
        context.scheduleAtFixedRate(
            STEP_NANOS, (skippedCount, latenessNanos) -> context.publish(message));
      }
      reply.send(message);
    }

    @Override
    public byte[] saveState() {
      return new byte[0];
    }
  }
}
