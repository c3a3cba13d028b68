package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Frame;
import io.kinetra.protocol.FrameInput;
import io.kinetra.protocol.FrameOutput;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A socket of the binary protocol that reads only when asked. */
final class TestBinarySocket implements WebSocket.Listener {
  /** The end of the socket, as a frame type that no gateway sends. */
  private static final byte[] END = {0x7F, 0};

  /** A message holds frames of one part's length in total, or one frame with such a body. */
  private static final int MAX_FRAME_OVERHEAD = 128;

  private final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
  private final Queue<GatewayFrame> frames = new ArrayDeque<>();
  private final List<GatewayFrame> skippedFrames = new ArrayList<>();
  private final ByteArrayOutputStream partialMessage = new ByteArrayOutputStream();
  private final WebSocket socket;
  private long nextId;

  /** Suspends the PONGs of {@link #startPongs}. */
  volatile boolean isSilent;

  TestBinarySocket(TestGateway gateway) {
    socket =
        TestGateway.CLIENT
            .newWebSocketBuilder()
            .buildAsync(gateway.getUri("ws", "/v2/websocket"), this)
            .join();
  }

  /** Opens a socket whose hello has been accepted; {@code identity} is a token or a player. */
  static TestBinarySocket open(TestGateway gateway, String identity, int epoch)
      throws InterruptedException {
    TestBinarySocket socket = new TestBinarySocket(gateway);
    socket.send(createHello(identity, epoch));
    socket.takeFrame(GatewayFrame.Welcome.class);
    socket.send(
        new ClientFrame.Pong(socket.takeFrame(GatewayFrame.Ping.class).pingId(), getMillis()));
    return socket;
  }

  /** Sends a PONG every 100 ms, as a client that reads would after each PING, until it fails. */
  TestBinarySocket startPongs() {
    Thread thread =
        new Thread(
            () -> {
              try {
                while (true) {
                  if (!isSilent) {
                    send(new ClientFrame.Pong(0, getMillis()));
                  }
                  Thread.sleep(100);
                }
              } catch (CompletionException | InterruptedException e) {
                // The socket has ended.
              }
            });
    thread.setDaemon(true);
    thread.start();
    return this;
  }

  static ClientFrame.Hello createHello(String identity, int epoch) {
    return createHello(identity, epoch, /* ticket= */ 0);
  }

  static ClientFrame.Hello createHello(String identity, int epoch, long ticket) {
    return new ClientFrame.Hello(Frame.VERSION, new byte[16], epoch, identity, identity, ticket);
  }

  static long getMillis() {
    return ManagementFactory.getRuntimeMXBean().getUptime();
  }

  static byte[] toBytes(String text) {
    return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  static String toText(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8).replace('"', '\'');
  }

  void send(ClientFrame... sentFrames) {
    sendBytes(FrameOutput.encodeFrames(sentFrames));
  }

  synchronized void sendBytes(byte[] message) {
    socket.sendBinary(ByteBuffer.wrap(message), true).join();
  }

  /** Sends each byte of {@code message} in a WebSocket frame of its own. */
  void sendFragments(byte[] message) {
    for (int offset = 0; offset < message.length; offset++) {
      socket.sendBinary(ByteBuffer.wrap(message, offset, 1), offset == message.length - 1).join();
    }
  }

  void sendText(String message) {
    socket.sendText(message, true).join();
  }

  GatewayFrame.Result call(String actor, String method, String body) throws InterruptedException {
    return request(ClientFrame.Operation.CALL, actor, method, body);
  }

  GatewayFrame.Result request(
      ClientFrame.Operation operation, String actor, String method, String body)
      throws InterruptedException {
    send(new ClientFrame.Request(++nextId, operation, actor, method, toBytes(body)));
    GatewayFrame.Result result = takeFrame(GatewayFrame.Result.class);
    assertThat(result.id()).isEqualTo(nextId);
    return result;
  }

  /** Returns the earliest frame of {@code type} that has not been taken. */
  <T extends GatewayFrame> T takeFrame(Class<T> type) throws InterruptedException {
    return type.cast(takeFrame(type::isInstance));
  }

  GatewayFrame takeFrame(Predicate<GatewayFrame> filter) throws InterruptedException {
    for (int index = 0; ; index++) {
      if (index == skippedFrames.size()) {
        skippedFrames.add(readFrame());
      }
      if (filter.test(skippedFrames.get(index))) {
        return skippedFrames.remove(index);
      }
    }
  }

  /** Returns the frames that were read but not taken. */
  List<GatewayFrame> getSkippedFrames() {
    return skippedFrames;
  }

  void expectGoodbye(Status status, GatewayFrame.Action action) throws InterruptedException {
    assertThat(takeFrame(GatewayFrame.Goodbye.class))
        .returns(status, GatewayFrame.Goodbye::status)
        .returns(action, GatewayFrame.Goodbye::action);
  }

  private GatewayFrame readFrame() throws InterruptedException {
    while (frames.isEmpty()) {
      socket.request(1);
      byte[] message = messages.take();
      assertThat(message)
          .as("a message after %s", skippedFrames)
          .isNotSameAs(END)
          .hasSizeLessThan(Frame.MAX_PART_LENGTH + MAX_FRAME_OVERHEAD);
      for (FrameInput input = new FrameInput(message); input.hasFrame(); ) {
        frames.add(input.readGatewayFrame());
      }
    }
    return frames.remove();
  }

  void sendClose() {
    socket.sendClose(WebSocket.NORMAL_CLOSURE, "").join();
  }

  void abort() {
    socket.abort();
  }

  @Override
  public void onOpen(WebSocket webSocket) {}

  @Override
  public @Nullable CompletionStage<?> onBinary(
      WebSocket webSocket, ByteBuffer data, boolean isLast) {
    byte[] bytes = new byte[data.remaining()];
    data.get(bytes);
    partialMessage.writeBytes(bytes);
    if (isLast) {
      messages.add(partialMessage.toByteArray());
      partialMessage.reset();
    } else {
      webSocket.request(1);
    }
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket webSocket, int code, String reason) {
    messages.add(END);
    return null;
  }

  @Override
  public void onError(WebSocket webSocket, Throwable failure) {
    messages.add(END);
  }
}
