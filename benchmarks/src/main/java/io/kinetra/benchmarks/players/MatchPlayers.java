package io.kinetra.benchmarks.players;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.codec.DeltaCodec;
import io.kinetra.gateway.protocol.Json;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.HdrHistogram.Recorder;

/** The players of one server's matches. Each gets 30 ticks and sends 10 inputs a second. */
final class MatchPlayers {
  private static final long INPUT_INTERVAL_NANOS = 100_000_000;
  private static final int CONNECT_RATE = 200;
  private static final int MAX_STEP = 9;

  /** The nanoseconds between two ticks at one player. */
  final Recorder intervals = new Recorder(3);

  /** The bytes of all WebSocket messages, without their headers. */
  final LongAdder byteCount = new LongAdder();

  private final Servers.Product product;
  private final Servers servers;
  private final Sockets sockets;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private int playerCount;

  MatchPlayers(Servers.Product product, Servers servers, Sockets sockets) {
    this.product = product;
    this.servers = servers;
    this.sockets = sockets;
  }

  int getCount() {
    return playerCount;
  }

  void addMatches(int matchCount) {
    sockets.runAtRate(
        matchCount * PlayerApplication.PLAYERS_PER_MATCH, CONNECT_RATE, unused -> addPlayer());
  }

  private void addPlayer() {
    int index = playerCount++;
    Seat seat = new Seat(index % PlayerApplication.PLAYERS_PER_MATCH);
    int port = servers.getPort(0);
    switch (product) {
      case KINETRA ->
          new KinetraPlayer(
                  servers.issueToken("player-" + index),
                  "match/" + index / PlayerApplication.PLAYERS_PER_MATCH,
                  seat)
              .connect(sockets, port);
      case NETTY -> sockets.connect(port, BareServer.PATH, new BarePlayer(seat));
      case COLYSEUS -> sockets.connect(port, reserveColyseusSeat(port), new ColyseusPlayer(seat));
    }
  }

  /** Returns the path of the WebSocket. */
  private String reserveColyseusSeat(int port) {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + "/matchmake/joinOrCreate/match"))
            .header("content-type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{}"))
            .build();
    try {
      JsonNode seat =
          Json.MAPPER.readTree(
              http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body());
      return String.format(
          Locale.ROOT,
          "/%s/%s?sessionId=%s",
          seat.required("processId").asText(),
          seat.required("roomId").asText(),
          seat.required("sessionId").asText());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What the players of all three servers share. */
  private final class Seat {
    private final int index;
    private long tickNanos;

    Seat(int index) {
      this.index = index;
    }

    void startInputs(Channel channel, Consumer<PlayerApplication.Move> sender) {
      var unused =
          channel
              .eventLoop()
              .scheduleAtFixedRate(
                  () -> sender.accept(new PlayerApplication.Move(index, drawStep(), drawStep())),
                  ThreadLocalRandom.current().nextLong(INPUT_INTERVAL_NANOS),
                  INPUT_INTERVAL_NANOS,
                  TimeUnit.NANOSECONDS);
    }

    void countTick() {
      long nowNanos = System.nanoTime();
      if (tickNanos != 0) {
        intervals.recordValue(nowNanos - tickNanos);
      }
      tickNanos = nowNanos;
    }
  }

  /** Returns a step other than 0, so that every coordinate changes in every tick. */
  private static int drawStep() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return random.nextInt(1, MAX_STEP + 1) * (random.nextBoolean() ? 1 : -1);
  }

  private final class KinetraPlayer extends InputClient {
    private static final int TICK_OFFSET = "{\"tick\":".length();

    private final Seat seat;
    private byte[] body = {};
    private int tick;

    KinetraPlayer(String token, String actor, Seat seat) {
      super(token, actor);
      this.seat = seat;
    }

    @Override
    void handleSession(Channel channel) {
      sendFrames(channel, new ClientFrame.Watch(2, actor, 0, 0));
      seat.startInputs(
          channel,
          move -> {
            String json =
                "{\"seat\":" + move.seat() + ",\"dx\":" + move.dx() + ",\"dy\":" + move.dy() + "}";
            sendInput(channel, "move", json.getBytes(StandardCharsets.UTF_8));
          });
    }

    @Override
    public void handleMessage(Channel channel, byte[] message) {
      byteCount.add(message.length);
      super.handleMessage(channel, message);
    }

    @Override
    void handleFrame(Channel channel, GatewayFrame frame) {
      if (frame instanceof GatewayFrame.State state) {
        handleBody(state.body());
      } else if (frame instanceof GatewayFrame.Delta delta) {
        handleBody(DeltaCodec.apply(body, delta.edits(), Sockets.MAX_MESSAGE_SIZE));
      } else {
        super.handleFrame(channel, frame);
      }
    }

    private void handleBody(byte[] newBody) {
      int newTick = 0;
      for (int index = TICK_OFFSET; newBody[index] != ','; index++) {
        newTick = 10 * newTick + newBody[index] - '0';
      }
      if (newTick <= tick) {
        throw new IllegalStateException("tick=" + newTick + " follows tick=" + tick);
      }
      tick = newTick;
      body = newBody;
      seat.countTick();
    }
  }

  private final class BarePlayer implements Sockets.Client {
    private final Seat seat;

    BarePlayer(Seat seat) {
      this.seat = seat;
    }

    @Override
    public void handleOpen(Channel channel) {
      seat.startInputs(
          channel,
          move ->
              Sockets.sendMessage(
                  channel, new byte[] {(byte) move.seat(), (byte) move.dx(), (byte) move.dy()}));
    }

    @Override
    public void handleMessage(Channel channel, byte[] message) {
      byteCount.add(message.length);
      seat.countTick();
    }
  }

  /** It counts the patches without decoding them. */
  private final class ColyseusPlayer implements Sockets.Client {
    private static final int CODE_MASK = 0x1F;
    private static final int JOIN_ROOM = 10;
    private static final int ROOM_STATE_PATCH = 15;

    /** ROOM_DATA, then in MessagePack "move" and a map whose values are at the marks. */
    private static final String INPUT = "\15\244move\203\244seat?\242dx?\242dy?";

    private final Seat seat;

    ColyseusPlayer(Seat seat) {
      this.seat = seat;
    }

    @Override
    public void handleOpen(Channel channel) {}

    @Override
    public void handleMessage(Channel channel, byte[] message) {
      byteCount.add(message.length);
      if ((message[0] & CODE_MASK) == ROOM_STATE_PATCH) {
        seat.countTick();
      } else if (message[0] == JOIN_ROOM) {
        Sockets.sendMessage(channel, new byte[] {JOIN_ROOM});
        seat.startInputs(channel, move -> Sockets.sendMessage(channel, encodeInput(move)));
      }
    }

    private static byte[] encodeInput(PlayerApplication.Move move) {
      byte[] input = INPUT.getBytes(StandardCharsets.ISO_8859_1);
      input[INPUT.indexOf("seat?") + "seat".length()] = (byte) move.seat();
      input[INPUT.indexOf("dx?") + "dx".length()] = (byte) move.dx();
      input[INPUT.indexOf("dy?") + "dy".length()] = (byte) move.dy();
      return input;
    }
  }
}
