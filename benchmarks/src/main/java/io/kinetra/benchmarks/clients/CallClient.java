package io.kinetra.benchmarks.clients;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;

/** Keeps a fixed number of calls with distinct 100-byte texts in flight, and checks every reply. */
final class CallClient implements Clients.Client {
  private static final int PAYLOAD_LENGTH = 100;

  private final String actor;
  private final String token;
  private final boolean isWebSocket;
  private final int windowSize;
  private final LongAdder replyCount;
  private boolean isHelloPending;
  private long sentCount;
  private long receivedCount;

  CallClient(
      String actor, String token, boolean isWebSocket, int windowSize, LongAdder replyCount) {
    this.actor = actor;
    this.token = token;
    this.isWebSocket = isWebSocket;
    this.windowSize = windowSize;
    this.replyCount = replyCount;
  }

  @Override
  public void start(Channel channel) {
    if (isWebSocket) {
      isHelloPending = true;
      Clients.writeFrame(channel, "{'id':0,'op':'hello','token':'" + token + "'}");
    }
    for (int i = 0; i < windowSize; i++) {
      sendCall(channel);
    }
  }

  @Override
  public void handleText(Channel channel, String text) throws IOException {
    if (isHelloPending) {
      isHelloPending = false;
      return;
    }
    String expected = createPayload(++receivedCount);
    if (!text.contains(expected)) {
      throw new IOException("expected a reply with " + expected + ", but received " + text);
    }
    replyCount.increment();
    sendCall(channel);
  }

  private String createPayload(long number) {
    String prefix = actor + " " + number + " ";
    return '"' + prefix + "x".repeat(PAYLOAD_LENGTH - prefix.length()) + '"';
  }

  private void sendCall(Channel channel) {
    String payload = createPayload(++sentCount);
    if (isWebSocket) {
      Clients.writeFrame(
          channel,
          "{'id':"
              + sentCount
              + ",'op':'call','actor':'"
              + actor
              + "','method':'echo','body':"
              + payload
              + "}");
      return;
    }
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            "/v1/actors/" + actor + "/echo",
            ByteBufUtil.writeAscii(channel.alloc(), payload));
    request
        .headers()
        .add(HttpHeaderNames.HOST, "127.0.0.1")
        .add(HttpHeaderNames.AUTHORIZATION, "Bearer " + token)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, payload.length());
    var unused = channel.write(request, channel.voidPromise());
  }
}
