package io.kinetra.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.FrameOutput;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The core in virtual time, against a gateway that the test plays. */
class ClientCoreTest implements ClientCore.Environment, ClientListener {
  private static final GatewayFrame WELCOME =
      new GatewayFrame.Welcome("ann", "", 1_000, 100, 3, 4, 200, 0);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<List<RawOutcome>> outcomesByMessage = new ArrayList<>();
  private final List<URI> openedUrls = new ArrayList<>();
  private ClientCore core = createCore("https://a.example");
  private FakeSocket socket = new FakeSocket();
  private long nowMillis;
  private long wallLeadMillis;
  private final DeviceClock clock =
      new DeviceClock(() -> nowMillis, () -> nowMillis + wallLeadMillis);

  private static final class FakeSocket implements Socket {
    final List<ClientFrame> frames = new ArrayList<>();
    long queuedSize;
    boolean isAborted;
    boolean isWelcomed;

    @Override
    public void noteWelcome() {
      isWelcomed = true;
    }

    @Override
    public void sendFrame(ClientFrame frame) {
      assertThat(isAborted).isFalse();
      frames.add(frame);
      queuedSize += FrameOutput.encodeFrames(frame).length;
    }

    @Override
    public long getQueuedSize() {
      return queuedSize;
    }

    @Override
    public void abort() {
      isAborted = true;
    }
  }

  @Override
  public long getMillis() {
    return clock.getMillis();
  }

  @Override
  public long getSuspendedMillis() {
    return clock.getSuspendedMillis();
  }

  @Override
  public Socket openSocket(URI url, long timeoutMillis) {
    openedUrls.add(url);
    socket = new FakeSocket();
    return socket;
  }

  @Override
  public CompletableFuture<String> requestToken() {
    return CompletableFuture.completedFuture("token-" + nowMillis);
  }

  @Override
  public void onRefused(Outcome.Refused<?> refusal) {
    assertThat(refusal.reason().isRefusal()).isTrue();
  }

  private ClientCore createCore(String url) {
    return new ClientCore(
        new ClientCore.Options(List.of(url), "", true, 5_000, 3_000), this, this, random);
  }

  private void advanceTime(long millis, boolean isBacklogged) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += 50) {
      core.poll(isBacklogged);
    }
  }

  private void acceptConnection() {
    advanceTime(200, false);
    core.handleOpen(socket);
    core.handleMessage(socket, FrameOutput.encodeFrames(WELCOME, new GatewayFrame.Ping(0)));
  }

  private Consumer<RawOutcome> addMessage() {
    List<RawOutcome> outcomes = new ArrayList<>();
    outcomesByMessage.add(outcomes);
    return outcomes::add;
  }

  private void sendCall(String actor) {
    core.sendRequest(
        new Requests.Request(
            ClientFrame.Operation.CALL, actor, "m", new byte[0], null, addMessage()));
  }

  @Test
  void notesAWelcomeButNoUpgrade() {
    advanceTime(200, false);
    core.handleOpen(socket);
    assertThat(socket.isWelcomed).isFalse();

    core.handleMessage(socket, FrameOutput.encodeFrames(WELCOME));
    assertThat(socket.isWelcomed).isTrue();
  }

  @Test
  void blamesNoGatewayForItsOwnPauses() {
    acceptConnection();
    nowMillis += 60_000;
    advanceTime(100, false);
    assertThat(core.isConnected()).isTrue();

    advanceTime(3_100, false);
    assertThat(core.isConnected()).isFalse();
  }

  @Test
  void countsASuspensionInALifetimeAndSendsNoTimeOfTheWallClock() {
    nowMillis = 100_000;
    acceptConnection();
    sendExpiringInput("match/a");
    sendExpiringInput("match/b");

    wallLeadMillis += 20_000;
    sendExpiringInput("match/a");
    socket.frames.clear();
    core.handleMessage(
        socket,
        FrameOutput.encodeFrames(
            new GatewayFrame.Ping(7), new GatewayFrame.Session(1, new byte[8])));
    core.poll(false);

    assertThat(socket.frames.remove(0)).isEqualTo(new ClientFrame.Pong(7, nowMillis));
    assertThat(socket.frames)
        .extracting(frame -> ((ClientFrame.Input) frame).expiryMillis() - nowMillis)
        .containsExactly(-19_000L, 1_000L);
    assertThat(outcomesByMessage.get(1))
        .extracting(RawOutcome::status)
        .containsExactly(Status.EXPIRED);
  }

  private void sendExpiringInput(String actor) {
    core.getChannels()
        .addInput(
            actor,
            new InputChannel.Input("m", new byte[0], false, getMillis() + 1_000, addMessage()));
  }

  @Test
  void staysDisconnectedWhileItsListenersAreBehind() {
    acceptConnection();
    advanceTime(60_000, true);
    assertThat(socket.isAborted).isTrue();
    assertThat(openedUrls).hasSize(1);

    acceptConnection();
    assertThat(core.isConnected()).isTrue();
  }

  @Test
  void followsNoAdviceFromTlsToPlainText() {
    acceptConnection();
    List<String> urls = List.of("http://b.example", "HTTPS://c.example:443/game/");
    core.handleMessage(socket, FrameOutput.encodeFrames(new GatewayFrame.Gateways(urls)));
    assertThat(core.tryMoveTo("http://b.example")).isFalse();

    advanceTime(20_000, false);
    assertThat(openedUrls.stream().map(URI::toString).distinct())
        .containsExactly("wss://a.example/v2/websocket", "wss://c.example/game/v2/websocket");
  }

  @Test
  void boundsTheRequestsThatWait() {
    for (int index = 0; index <= Requests.MAX_WAITING_COUNT; index++) {
      sendCall("a/a");
    }
    acceptConnection();
    socket.queuedSize = Requests.MAX_QUEUED_SIZE + 1;
    sendCall("a/a");
    sendCall("a/\ud83d");

    assertThat(outcomesByMessage.stream().flatMap(List::stream).map(RawOutcome::status))
        .containsExactly(Status.UNAVAILABLE, Status.OVERLOADED, Status.MALFORMED);
  }

  @Test
  void endsEachMessageOnceWhateverTheGatewaySends() {
    for (int run = 0; run < 3_000; run++) {
      core = createCore("https://a.example");
      for (int step = 0; step < 60; step++) {
        runRandomStep();
      }
      core.stop(RawOutcome.createRefusal(Status.UNAVAILABLE, "closed"));
      advanceTime(5_100, false);
      assertThat(core.isStopped()).as("run=%d", run).isTrue();
    }
    assertThat(outcomesByMessage).allMatch(outcomes -> outcomes.size() == 1);
    assertThat(outcomesByMessage.stream().map(outcomes -> outcomes.get(0).status()).distinct())
        .contains(Status.OK, Status.OK_WITHOUT_REPLY, Status.UNKNOWN, Status.EXPIRED);
  }

  private void runRandomStep() {
    String actor = "a/" + random.nextInt(3);
    switch (core.isConnected() ? random.nextInt(10) : -random.nextInt(2)) {
      case -1 -> acceptConnection();
      case 0, 1 ->
          core.getChannels()
              .addInput(
                  actor,
                  new InputChannel.Input(
                      "m", new byte[random.nextInt(110)], true, nowMillis + 300, addMessage()));
      case 2 -> sendCall(actor);
      case 3 ->
          core.getChannels().addReceiver(number -> new WatchChannel(number, actor, new Ignorer()));
      default -> {
        byte[] message = FrameOutput.encodeFrames(createRandomFrame());
        if (random.nextInt(8) == 0) {
          message[random.nextInt(message.length)] = (byte) random.nextInt(256);
        }
        core.handleMessage(socket, message);
      }
    }
  }

  private GatewayFrame createRandomFrame() {
    long channel = random.nextInt(4);
    long sequence = random.nextInt(4);
    Status status = Status.values()[random.nextInt(6)];
    byte[] body = {(byte) random.nextInt(3), (byte) random.nextInt(3)};
    return switch (random.nextInt(8)) {
      case 0 -> new GatewayFrame.Result(sequence, status, 1, body);
      case 1 -> new GatewayFrame.State(channel, 1, sequence, body);
      case 2 -> new GatewayFrame.Delta(channel, sequence, body);
      case 3 -> new GatewayFrame.Session(channel, body);
      case 4 -> new GatewayFrame.Outcome(channel, sequence, status, body);
      case 5 -> new GatewayFrame.Closed(channel, status, sequence, "closed");
      case 6 -> new GatewayFrame.Part(channel, body);
      default -> new GatewayFrame.Renew();
    };
  }

  private static final class Ignorer implements WatchListener<byte[]> {
    @Override
    public void onUpdate(Update<byte[]> update) {}

    @Override
    public void onRefused(Outcome.Refused<?> refusal) {}
  }
}
