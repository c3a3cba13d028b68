package io.kinetra.gateway;

import static io.kinetra.gateway.TestBinarySocket.toBytes;
import static io.kinetra.gateway.TestBinarySocket.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Numbered inputs on {@code /v2/websocket}. */
class InputTest {
  private static final byte[] NO_SESSION = {};

  private final EmbeddedCluster cluster = new EmbeddedCluster(2, new TestApplication());
  private final List<KinetraNode> nodes = cluster.startAll(builder -> builder);
  private final TestGateway host = new TestGateway(nodes.get(0), Gateway.builder());
  private final TestGateway gateway = new TestGateway(nodes.get(1), Gateway.builder());
  private final TestBinarySocket socket;
  private final byte[] session;

  InputTest() throws Exception {
    host.createRoom("a");
    socket = TestBinarySocket.open(gateway, "ann", 0);
    countUpdates();
    socket.send(new ClientFrame.Begin(1, "room/a", NO_SESSION, 1, 1));
    session = socket.takeFrame(GatewayFrame.Session.class).session();
  }

  @AfterEach
  void closeCluster() {
    socket.abort();
    cluster.close();
  }

  private static ClientFrame createInput(
      long sequence, boolean isReplyExpected, String method, String body) {
    return new ClientFrame.Input(
        1,
        sequence,
        sequence - 1,
        isReplyExpected,
        ClientFrame.Input.NO_EXPIRY,
        method,
        toBytes(body));
  }

  private static ClientFrame createExpiringInput(long sequence, long expiryMillis) {
    return new ClientFrame.Input(1, sequence, 0, true, expiryMillis, "say", toBytes("'timely'"));
  }

  private static ClientFrame[] createInputs(int count, String body) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(sequence -> createInput(sequence, false, "say", body))
        .toArray(ClientFrame[]::new);
  }

  /**
   * Returns the outcomes up to {@code lastSequence}, other than the confirmations without a reply.
   */
  private static List<String> takeOutcomes(TestBinarySocket client, long lastSequence)
      throws InterruptedException {
    List<String> outcomes = new ArrayList<>();
    for (long sequence = 0; sequence < lastSequence; ) {
      GatewayFrame.Outcome outcome = client.takeFrame(GatewayFrame.Outcome.class);
      assertThat(outcome.sequence()).isGreaterThan(sequence);
      sequence = outcome.sequence();
      if (outcome.status() != Status.OK || outcome.body().length > 0) {
        outcomes.add(
            sequence
                + " "
                + (outcome.status() == Status.OK ? toText(outcome.body()) : outcome.status()));
      }
    }
    return outcomes;
  }

  /** The room counts its updates from its first watch on, and each watch causes one. */
  private long countUpdates() throws InterruptedException {
    socket.send(new ClientFrame.Watch(2, "room/a", 0, 0));
    long sequence = socket.takeFrame(GatewayFrame.State.class).sequence();
    socket.send(new ClientFrame.Close(2));
    return sequence;
  }

  @Test
  void resumesOnAnotherGatewayWithTheSameOutcomes() throws Exception {
    ClientFrame[] inputs = {
      createInput(1, false, "say", "'a'"), createInput(2, false, "say", "1"),
          createInput(3, true, "missing", ""),
      createInput(4, true, "refuse", ""), createInput(5, true, "say", "'b'"),
          createInput(6, false, "say", "'c'")
    };
    List<String> expected = List.of("2 MALFORMED", "3 UNKNOWN_METHOD", "4 UNAVAILABLE", "5 ':b'");
    socket.send(inputs);
    assertThat(takeOutcomes(socket, 6)).isEqualTo(expected);

    TestBinarySocket next = TestBinarySocket.open(host, "ann", 1);
    next.send(new ClientFrame.Begin(1, "room/a", session, 1, 7));
    next.send(inputs);

    assertThat(takeOutcomes(next, 6)).isEqualTo(expected);
    assertThat(countUpdates()).isEqualTo(2 + 3);
    next.abort();
  }

  @Test
  void givesASessionToNoOtherCallerAndEndsItAtAClose() throws Exception {
    TestBinarySocket other = TestBinarySocket.open(gateway, "bob", 0);
    other.send(
        new ClientFrame.Begin(1, "room/a", session, 1, 1), createInput(1, false, "say", "'a'"));
    assertThat(other.takeFrame(GatewayFrame.Closed.class).status()).isEqualTo(Status.SESSION_ENDED);
    other.abort();

    socket.send(
        new ClientFrame.Close(1),
        new ClientFrame.Begin(1, "room/a", session, 1, 1),
        createInput(1, false, "say", "'a'"));

    assertThat(socket.takeFrame(GatewayFrame.Closed.class))
        .returns(Status.SESSION_ENDED, GatewayFrame.Closed::status)
        .returns(1L, GatewayFrame.Closed::firstUnapplied);
  }

  @Test
  void refusesAnInputThatHasExpiredOnTheClientsClock() throws Exception {
    long nowMillis = TestBinarySocket.getMillis();

    socket.send(
        createExpiringInput(1, nowMillis - 5),
        createExpiringInput(2, nowMillis + 60_000),
        createExpiringInput(3, io.kinetra.protocol.Frame.MAX_UINT));

    assertThat(takeOutcomes(socket, 3)).containsExactly("1 EXPIRED", "2 ':timely'", "3 ':timely'");
  }

  @Test
  void closesTheChannelOfAnActorThatHasFailedOrIsNotExposed() throws Exception {
    socket.send(createInput(1, false, "say", "'a'"), createInput(2, false, "throw", ""));

    assertThat(socket.takeFrame(GatewayFrame.Closed.class))
        .returns(Status.NOT_FOUND, GatewayFrame.Closed::status)
        .returns(3L, GatewayFrame.Closed::firstUnapplied);
    assertThat(takeOutcomes(socket, 1)).isEmpty();
    socket.send(new ClientFrame.Begin(1, "hidden/a", NO_SESSION, 3, 3));
    assertThat(socket.takeFrame(GatewayFrame.Closed.class).status()).isEqualTo(Status.UNKNOWN_KIND);
  }

  @Test
  void delaysTheInputsBeyondTheRateAndAppliesThemAll() throws Exception {
    long startNanos = System.nanoTime();

    socket.send(createInputs(600, "'a'"));

    assertThat(takeOutcomes(socket, 600)).isEmpty();
    assertThat(System.nanoTime() - startNanos).isGreaterThan(900_000_000);
    assertThat(countUpdates()).isEqualTo(2 + 600);
  }

  @Test
  void endsAConnectionThatSkipsASequenceOrExceedsItsWindow() throws Exception {
    TestBinarySocket skipping = TestBinarySocket.open(gateway, "bob", 0);
    skipping.send(
        new ClientFrame.Begin(1, "room/a", session, 1, 1), createInput(2, false, "say", "'a'"));
    skipping.expectGoodbye(Status.MALFORMED, GatewayFrame.Action.STOP);
    skipping.abort();

    socket.send(createInputs(1_025, "'a'"));

    socket.expectGoodbye(Status.MALFORMED, GatewayFrame.Action.STOP);
  }

  @Test
  void tellsALeavingClientWhichInputsNoActorHasHad() throws Exception {
    socket.send(createInput(1, false, "say", "'a'"), new ClientFrame.Leave());

    socket.expectGoodbye(Status.UNAVAILABLE, GatewayFrame.Action.RECONNECT);
    assertThat(socket.getSkippedFrames())
        .filteredOn(GatewayFrame.Closed.class::isInstance)
        .extracting(
            frame ->
                ((GatewayFrame.Closed) frame).status()
                    + " "
                    + ((GatewayFrame.Closed) frame).firstUnapplied())
        .containsExactly("SESSION_ENDED 2");
    assertThat(takeOutcomes(socket, 1)).isEmpty();
  }
}
