package io.kinetra.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A host name with three addresses, of which the second is that of the tests' servers. */
@Timeout(120)
class HostAddressesTest {
  private static final URI URL = URI.create("ws://game.test:80/v2/websocket");
  private static final String PASSWORD = "password";

  @TempDir Path directory;

  private static HostAddresses createAddresses(HttpClient.Builder builder) {
    return new HostAddresses(JdkSocket.buildHttpClient(builder), HostAddressesTest::resolveName);
  }

  private static InetAddress[] resolveName(String host) throws UnknownHostException {
    return new InetAddress[] {
      InetAddress.getByName("127.0.0.2"),
      InetAddress.getByName("127.0.0.1"),
      InetAddress.getByName("::1")
    };
  }

  private static List<String> listNextHosts(HostAddresses addresses, int count) {
    return Stream.generate(
            () -> addresses.findTarget(URL, addresses.beginAttempt(URL)).url().getHost())
        .limit(count)
        .toList();
  }

  @Test
  void alternatesTheNameWithEachFurtherAddress() {
    HostAddresses addresses = createAddresses(HttpClient.newBuilder());

    assertThat(listNextHosts(addresses, 5))
        .containsExactly("game.test", "127.0.0.1", "game.test", "[0:0:0:0:0:0:0:1]", "game.test");
    addresses.keepAddress(URL, 1);
    assertThat(listNextHosts(addresses, 1)).containsExactly("127.0.0.1");
    addresses.noteRefusal(URL, 1);
    assertThat(listNextHosts(addresses, 1)).containsExactly("game.test");
    addresses.noteRefusal(URL, 2);
    assertThat(listNextHosts(addresses, 1)).containsExactly("game.test");
  }

  @Test
  void keepsAnAddressOnlyAfterAWelcome() throws Exception {
    HostAddresses addresses = createAddresses(HttpClient.newBuilder());
    CompletableFuture<Socket> opening = new CompletableFuture<>();
    JdkSocket.Events events =
        new JdkSocket.Events() {
          @Override
          public void onOpen(Socket socket) {
            opening.complete(socket);
          }

          @Override
          public void onMessage(Socket socket, byte[] message) {}

          @Override
          public void onClose(Socket socket, String cause) {
            opening.completeExceptionally(new IOException(cause));
          }
        };
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      URI url = URI.create("ws://game.test:" + server.getLocalPort() + "/");
      addresses.keepAddress(url, 1);
      Socket socket =
          JdkSocket.openSocket(
              addresses, url, Duration.ofMinutes(2), ForkJoinPool.commonPool(), events);
      try (java.net.Socket connection = server.accept()) {
        acceptUpgrade(connection);
        opening.get();
        assertThat(addresses.beginAttempt(url)).isEqualTo(2);

        socket.noteWelcome();
        assertThat(addresses.beginAttempt(url)).isEqualTo(1);
      } finally {
        socket.abort();
      }
    }
  }

  private static void acceptUpgrade(java.net.Socket connection) throws Exception {
    String prefix = "Sec-WebSocket-Key: ";
    String key =
        new BufferedReader(new InputStreamReader(connection.getInputStream(), US_ASCII))
            .lines()
            .filter(line -> line.startsWith(prefix))
            .findFirst()
            .orElseThrow()
            .substring(prefix.length());
    byte[] hash =
        MessageDigest.getInstance("SHA-1")
            .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(US_ASCII));
    String response =
        "HTTP/1.1 101 \r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "
            + Base64.getEncoder().encodeToString(hash)
            + "\r\n\r\n";
    connection.getOutputStream().write(response.getBytes(US_ASCII));
  }

  @Test
  void leavesTheNameToAProxy() {
    ProxySelector proxy = ProxySelector.of(new InetSocketAddress("127.0.0.1", 1));

    assertThat(listNextHosts(createAddresses(HttpClient.newBuilder().proxy(proxy)), 4))
        .containsOnly("game.test");
  }

  @Test
  void requestsAndAcceptsTheNamesCertificateAtAFurtherAddress() throws Exception {
    List<Object> serverNames = new ArrayList<>();

    assertThat(runHandshake("dns:game.test", serverNames))
        .isInstanceOf(WebSocketHandshakeException.class);
    assertThat(serverNames).containsExactly(new SNIHostName("game.test"));
  }

  /** Whoever forges a lookup can have a certificate for their own address. */
  @Test
  void refusesACertificateForTheAddress() throws Exception {
    assertThat(runHandshake("ip:127.0.0.1", new ArrayList<>()))
        .isInstanceOf(SSLHandshakeException.class)
        .hasMessageContaining("game.test");
  }

  /** Returns the client's failure at a server that refuses every upgrade. */
  private Throwable runHandshake(String certifiedName, List<Object> serverNames) throws Exception {
    SSLContext context = createContext(certifiedName);
    try (ServerSocket server =
        context
            .getServerSocketFactory()
            .createServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      HostAddresses.Target target =
          createAddresses(HttpClient.newBuilder().sslContext(context))
              .findTarget(URI.create("wss://game.test:" + server.getLocalPort() + "/"), 1);
      var result =
          target
              .client()
              .newWebSocketBuilder()
              .buildAsync(target.url(), new WebSocket.Listener() {});
      try (SSLSocket socket = (SSLSocket) server.accept()) {
        if (socket.getInputStream().read() == 'G') {
          serverNames.addAll(((ExtendedSSLSession) socket.getSession()).getRequestedServerNames());
          socket
              .getOutputStream()
              .write("HTTP/1.1 404 \r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));
        }
        return result.handle((unused, failure) -> failure.getCause()).join();
      } catch (IOException e) {
        return result.handle((unused, failure) -> failure.getCause()).join();
      }
    }
  }

  private SSLContext createContext(String certifiedName) throws Exception {
    Path file = directory.resolve("keys.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=test"));
    command.addAll(List.of("-ext", "san=" + certifiedName, "-storepass", PASSWORD));
    command.addAll(List.of("-keystore", file.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
