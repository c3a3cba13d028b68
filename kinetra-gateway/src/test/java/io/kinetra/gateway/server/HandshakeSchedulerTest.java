package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real TLS handshakes in memory, with one worker whose tasks the test runs. */
class HandshakeSchedulerTest {
  private static final int MAX_ACTIVE_COUNT = 2;

  private final X509Bundle bundle =
      new CertificateBuilder().subject("CN=test").setIsCertificateAuthority(true).buildSelfSigned();
  private final SslContext serverTls =
      SslContextBuilder.forServer(bundle.toKeyManagerFactory()).build();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final HandshakeScheduler scheduler = new HandshakeScheduler(tasks::add, MAX_ACTIVE_COUNT);
  private final List<Link> links = new ArrayList<>();
  private SslContext clientTls = createClientTls("TLSv1.3");

  private record Link(EmbeddedChannel client, EmbeddedChannel server) {
    boolean isEstablished() {
      SslHandler tls = server.pipeline().get(SslHandler.class);
      return tls != null && tls.handshakeFuture().isSuccess();
    }

    void exchangeBytes() {
      transferBytes(server, client);
      transferBytes(client, server);
    }

    private static void transferBytes(EmbeddedChannel source, EmbeddedChannel destination) {
      source.runPendingTasks();
      while (destination.isOpen() && !source.outboundMessages().isEmpty()) {
        destination.writeInbound(source.<Object>readOutbound());
      }
    }
  }

  HandshakeSchedulerTest() throws Exception {}

  @AfterEach
  void closeLinks() {
    for (Link link : links) {
      for (EmbeddedChannel channel : List.of(link.client(), link.server())) {
        channel.pipeline().close();
        channel.runPendingTasks();
        channel.releaseOutbound();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void completesTheNewestHandshakeBeforeABacklog(String protocol) throws Exception {
    clientTls = createClientTls(protocol);
    openLinks(30);
    Link newest = openLinks(1).get(0);

    int taskCount = 0;
    for (; !newest.isEstablished(); taskCount++) {
      runNextTask();
    }

    assertThat(taskCount).isLessThan(15);
    runAllTasks();
    assertThat(links).allMatch(Link::isEstablished);
  }

  /** Clients arrive at twice the rate of the tasks, and each closes after 10 tasks. */
  @Test
  void keepsCompletingHandshakesWhileClientsTimeOut() {
    int stepCount = 60;
    for (int step = 0; step < stepCount; step++) {
      openLinks(2);
      runNextTask();
      links.subList(0, Math.max(0, links.size() - 20)).stream()
          .filter(link -> !link.isEstablished())
          .forEach(link -> link.server().close());
    }

    // A handshake of TLS 1.3 takes one task.
    assertThat(links.stream().filter(Link::isEstablished).count())
        .isGreaterThanOrEqualTo(stepCount - MAX_ACTIVE_COUNT);
  }

  @Test
  void computesNothingForAClosedConnection() {
    openLinks(MAX_ACTIVE_COUNT);
    openLinks(10).forEach(link -> link.server().close());

    assertThat(runAllTasks()).isEqualTo(MAX_ACTIVE_COUNT);
    openLinks(MAX_ACTIVE_COUNT);
    assertThat(tasks).as("no slot has leaked").hasSize(MAX_ACTIVE_COUNT);
  }

  @Test
  void reservesNoSlotForAnIncompleteClientHello() {
    for (int count = 0; count < 2 * MAX_ACTIVE_COUNT; count++) {
      createServer().writeInbound(Unpooled.wrappedBuffer(new byte[] {22, 3, 1, 1, 0, 1}));
    }

    openLinks(MAX_ACTIVE_COUNT);

    assertThat(tasks).hasSize(MAX_ACTIVE_COUNT);
  }

  @Test
  void passesNoPlainTextOnAndFreesItsSlot() {
    openLinks(MAX_ACTIVE_COUNT);
    EmbeddedChannel server = createServer();
    server.writeInbound(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", StandardCharsets.UTF_8));

    runAllTasks();

    assertThat(server.isOpen()).isFalse();
    assertThat(server.inboundMessages()).isEmpty();
    openLinks(MAX_ACTIVE_COUNT);
    assertThat(tasks).hasSize(MAX_ACTIVE_COUNT);
  }

  @Test
  void boundsTheInputOfAWaitingConnection() {
    EmbeddedChannel server = openLinks(MAX_ACTIVE_COUNT + 1).get(MAX_ACTIVE_COUNT).server();

    assertThatThrownBy(
            () ->
                server.writeInbound(
                    Unpooled.wrappedBuffer(new byte[HandshakeGate.MAX_BUFFERED_LENGTH])))
        .isInstanceOf(TooLongFrameException.class);
  }

  private SslContext createClientTls(String protocol) throws Exception {
    return SslContextBuilder.forClient()
        .protocols(protocol)
        .trustManager(bundle.toTrustManagerFactory())
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /** Its clock is frozen, so that no handshake times out on a slow machine. */
  private EmbeddedChannel createServer() {
    EmbeddedChannel server = new EmbeddedChannel(new HandshakeGate(serverTls, scheduler));
    server.freezeTime();
    return server;
  }

  private List<Link> openLinks(int count) {
    for (int index = 0; index < count; index++) {
      SslHandler tls = clientTls.newHandler(ByteBufAllocator.DEFAULT);
      tls.setHandshakeTimeoutMillis(0);
      Link link = new Link(new EmbeddedChannel(tls), createServer());
      links.add(link);
      link.exchangeBytes();
    }
    return List.copyOf(links.subList(links.size() - count, links.size()));
  }

  private void runNextTask() {
    tasks.remove().run();
    links.forEach(Link::exchangeBytes);
  }

  /** Returns their number. */
  private int runAllTasks() {
    int taskCount = 0;
    for (; !tasks.isEmpty(); taskCount++) {
      runNextTask();
    }
    return taskCount;
  }
}
