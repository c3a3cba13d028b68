package io.kinetra.gateway.server;

import io.kinetra.gateway.auth.Authenticator;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.RateLimiter;
import io.kinetra.gateway.auth.Tokens;
import io.kinetra.gateway.protocol.ClientMessage;
import io.kinetra.gateway.protocol.Json;
import io.kinetra.gateway.protocol.MessageWriter;
import io.kinetra.node.security.KeyRing;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Exercises the libraries of a client's first request before the port opens. During a deploy, a new
 * gateway's first clients are in the middle of their matches.
 */
public final class GatewayWarmUp {
  private static final int MAX_MESSAGE_SIZE = 1_024;
  private static final int MAX_ROUND_TRIP_COUNT = 8;

  record Sample(int number, List<String> texts) {}

  private GatewayWarmUp() {}

  /** Throws if the TLS handshake fails, as with the key of another certificate. */
  public static void run(@Nullable SslContext tls, boolean requiresTokens) throws SSLException {
    ClientMessage message = new ClientMessage();
    message.read(
        "{\"id\":1,\"body\":{\"number\":1,\"texts\":[\"a\"]}}".getBytes(StandardCharsets.UTF_8));
    MessageWriter.tryWriteUpdate(
        "a", 1, 1, message.getBody().read(Json.MAPPER.readerFor(Sample.class)), MAX_MESSAGE_SIZE);
    new RateLimiter(1).getAdmission("a").run();
    if (requiresTokens) {
      KeyRing keys = KeyRing.generate();
      Caller caller =
          new Caller(
              "a", Caller.Role.PLAYER, Set.of("a"), Set.of(), Instant.now().plusSeconds(3_600));
      new Authenticator(() -> keys, null, /* isAnonymousAdmin= */ false)
          .authenticate(Tokens.issueToken(keys, caller), "");
    }
    exchangeFrame(tls);
  }

  /**
   * Connects two channels in memory; nothing reaches a socket, so the client trusts any
   * certificate.
   */
  static void exchangeFrame(@Nullable SslContext tls) throws SSLException {
    SslContext clientTls =
        tls == null
            ? null
            : SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
    EmbeddedChannel server =
        createChannel(tls, new HttpServerCodec(), new WebSocketServerProtocolHandler("/"));
    EmbeddedChannel client =
        createChannel(
            clientTls,
            new HttpClientCodec(),
            new WebSocketClientProtocolHandler(
                WebSocketClientProtocolConfig.newBuilder()
                    .webSocketUri("ws://localhost/")
                    .build()));
    try {
      relayMessages(client, server);
      client.writeOutbound(new TextWebSocketFrame("a"));
      server.writeOutbound(new TextWebSocketFrame("a"));
      relayMessages(client, server);
    } catch (Exception e) {
      // The channels rethrow checked exceptions without declaring them.
      throw new SSLException(
          "a test connection failed; check that the TLS key belongs to the certificate: "
              + e.getMessage(),
          e);
    }
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
  }

  private static EmbeddedChannel createChannel(
      @Nullable SslContext tls, ChannelHandler codec, ChannelHandler webSocket) {
    ChannelHandler first =
        tls == null ? new ChannelInboundHandlerAdapter() : tls.newHandler(ByteBufAllocator.DEFAULT);
    return new EmbeddedChannel(first, codec, new HttpObjectAggregator(MAX_MESSAGE_SIZE), webSocket);
  }

  private static void relayMessages(EmbeddedChannel client, EmbeddedChannel server) {
    for (int roundTrip = 0; roundTrip < MAX_ROUND_TRIP_COUNT; roundTrip++) {
      transferMessages(client, server);
      transferMessages(server, client);
    }
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel destination) {
    for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      destination.writeInbound(bytes);
    }
  }
}
