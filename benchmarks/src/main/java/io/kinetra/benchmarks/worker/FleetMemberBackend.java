package io.kinetra.benchmarks.worker;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.core.LoopObserver;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.loop.ChannelHooks;
import io.kinetra.node.loop.ChannelStack;
import io.kinetra.node.loop.CoreGroup;
import io.kinetra.node.loop.DataDriver;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.LinuxUdpSocket;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The data plane of one member among 1,200 that each have a machine, with its real socket, cipher
 * and thread. The view is fixed, so there is no control loop and no recording.
 */
final class FleetMemberBackend extends LoopBackend implements DataDriver.Owner {
  private static final int PEER_COUNT = 1_200;
  private static final int FIRST_ADDRESS = 0x7F01_0001;

  private final ActorKind<Request, Response> kind;
  private final Consumer<Outcome<Response>> callback;
  private final DataDriver driver;
  private final View view;

  FleetMemberBackend(WorkerSettings settings, Session session, LoadGenerator generator)
      throws IOException {
    callback = KinetraBackend.createCallback(generator);
    kind = KinetraBackend.createKind(session, /* isTuned= */ false);
    ApplicationCatalog catalog = ApplicationCatalog.of(List.of(builder -> builder.addKind(kind)));
    view = createView(settings, catalog);
    Config config = KinetraBackend.createConfig(settings);
    NodeAddress address = view.getAddress(0);
    ChannelStack stack =
        new ChannelStack(
            address,
            Channel.DATA,
            new LinuxUdpSocket(
                address, Channel.DATA, Math.toIntExact(config.get(NodeConfig.SOCKET_BUFFER_SIZE))),
            () -> KeyRing.LOOPBACK,
            System::nanoTime,
            config,
            new ChannelHooks(
                List.of(), LoopObserver.NONE, UnaryOperator.identity(), UnaryOperator.identity()));
    driver =
        new DataDriver(
            stack,
            createIdentity(view, 0),
            config,
            catalog,
            ActivationObserver.Factory.NONE,
            new CoreGroup(1, Executors.newCachedThreadPool()),
            this,
            System::currentTimeMillis,
            System.nanoTime());
  }

  static View createView(WorkerSettings settings, ApplicationCatalog catalog) {
    MemberProfile profile = catalog.createProfile(MemberProfile.DEFAULT_ROLES);
    int port = settings.ports().get(0);
    List<Member> members =
        IntStream.rangeClosed(0, PEER_COUNT)
            .mapToObj(
                slot ->
                    new Member(
                        slot,
                        NodeAddress.ofIpv4(FIRST_ADDRESS + slot, port),
                        1,
                        slot + 1,
                        false,
                        profile))
            .toList();
    return new View(1, 1, members.size(), members);
  }

  static NodeIdentity createIdentity(View view, int slot) {
    return new NodeIdentity(view.getAddress(slot), view.getMachineId(slot), List.of(), false, slot)
        .withProfile(view.getProfile(slot));
  }

  static ClusterState createState(View view, int slot) {
    ClusterState none = ClusterState.INITIAL;
    return new ClusterState(
        1,
        view,
        slot,
        1,
        0,
        Long.MAX_VALUE / 4,
        view.getNumber(),
        ClusterState.NO_FENCE,
        0,
        none.deadRefutations(),
        none.deadSlots(),
        none.fullSlots(),
        SurvivorList.EMPTY,
        none.canFork());
  }

  @Override
  public void awaitCluster() {
    driver.submitClusterState(createState(view, 0));
    driver.start();
  }

  @Override
  boolean offerTask(Consumer<ActorSystem> task) {
    return driver.offerTask(task);
  }

  @Override
  public void send(int lane, Request request) {
    getSystem().ask(kind.getRef(Session.formatName(request.nameIndex())), request, callback);
  }

  @Override
  public void submitCommands(List<ControlCommand> commands) {}

  @Override
  public void fail(Throwable failure) {
    throw new IllegalStateException("the data loop failed", failure);
  }

  @Override
  public void drainAndFail(Throwable failure) {
    fail(failure);
  }
}
