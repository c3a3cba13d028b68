package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTCreator;
import com.auth0.jwt.algorithms.Algorithm;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.config.Config;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.auth.Tokens;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.security.ClusterKey;
import io.kinetra.node.security.KeyRing;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SecurityTest {
  private static final Instant FAR_FUTURE = Instant.parse("2200-01-01T00:00:00Z");

  private final KeyRing clusterKeys = KeyRing.generate();
  private final KeyRing tokenKeys = KeyRing.generate();
  private final EmbeddedCluster cluster = new EmbeddedCluster(1, new TestApplication());
  private final KinetraNode node = cluster.startAll(builder -> builder.keyRing(clusterKeys)).get(0);
  private final Path directory;
  private final Path keyFile;
  private final Gateway.Builder builder;

  SecurityTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    keyFile = directory.resolve("token.key");
    tokenKeys.write(keyFile);
    builder =
        Gateway.builder()
            .tokenKeyFile(keyFile)
            .config(Config.DEFAULT.with(NodeConfig.KEY_RELOAD_INTERVAL, "20ms"));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private String issueToken(Caller.Role role, Instant expiry) {
    return Tokens.issueToken(
        tokenKeys, new Caller("ann", role, Set.of("room/a"), Set.of(), expiry));
  }

  private static int getStatus(TestGateway gateway, String requestLine, String token)
      throws Exception {
    return gateway.send(requestLine, "", "Authorization", "bearer " + token).status();
  }

  @Test
  void givesEachRoleOnlyItsOwnReach() throws Exception {
    TestGateway gateway = new TestGateway(node, builder);
    gateway.createRoom("a");
    gateway.createRoom("ab");
    record Row(String requestLine, int player, int monitor, int admin) {}
    for (Row row :
        List.of(
            new Row("POST /v1/actors/room/a/name", 200, 403, 200),
            new Row("POST /v1/actors/room/ab/name", 403, 403, 200),
            new Row("GET /v1/actors/room/a%2F..%2Fab", 403, 403, 404),
            new Row("PUT /v1/actors/room/a", 403, 403, 409),
            new Row("GET /metrics", 403, 200, 200),
            new Row("GET /v1/admin/status", 403, 200, 200),
            new Row("POST /v1/admin/init", 403, 403, 202))) {
      assertThat(gateway.send(row.requestLine(), "", "Kinetra-Player", "ann").status())
          .isEqualTo(401);
      assertThat(
              new Row(
                  row.requestLine(),
                  getStatus(gateway, row.requestLine(), issueToken(Caller.Role.PLAYER, FAR_FUTURE)),
                  getStatus(
                      gateway, row.requestLine(), issueToken(Caller.Role.MONITOR, FAR_FUTURE)),
                  getStatus(gateway, row.requestLine(), issueToken(Caller.Role.ADMIN, FAR_FUTURE))))
          .isEqualTo(row);
    }
    TestWebSocket socket =
        gateway.openWebSocket(
            "'player':'bob','token':'" + issueToken(Caller.Role.PLAYER, FAR_FUTURE) + "'");
    for (String operation : List.of("call", "tell", "create", "lookup", "watch")) {
      assertThat(
              socket
                  .request("'op':'" + operation + "','actor':'room/ab','method':'name'")
                  .path("reason")
                  .asText())
          .isEqualTo("forbidden");
    }
    assertThat(
            socket
                .request(
                    "'op':'call','actor':'room/a','method':'post','body':{'text':'x','repeatCount':1}")
                .path("value")
                .asText())
        .isEqualTo("ann:x");
    assertThat(
            getStatus(gateway, "POST /v1/admin/drain", issueToken(Caller.Role.ADMIN, FAR_FUTURE)))
        .isEqualTo(202);
    // The only member has nowhere to move the room's state, so the accepted drain must fail.
    waitUntil(() -> String.valueOf(node.getStatus().drainFailure()).contains("room/a"));
  }

  @Test
  void renewsATokenWithoutAReconnectAndAppliesItsClaims() throws Exception {
    TestGateway gateway = new TestGateway(node, builder);
    gateway.createRoom("a");
    gateway.createRoom("b");
    String shortToken = issueToken(Caller.Role.PLAYER, Instant.now().plusSeconds(5));
    TestBinarySocket renewing = TestBinarySocket.open(gateway, shortToken, 0);
    TestBinarySocket expiring = TestBinarySocket.open(gateway, shortToken, 0);
    renewing.send(new ClientFrame.Watch(1, "room/a", 0, 0));
    renewing.takeFrame(GatewayFrame.State.class);

    renewing.takeFrame(GatewayFrame.Renew.class);
    renewing.send(
        new ClientFrame.Token(
            Tokens.issueToken(
                tokenKeys,
                new Caller("ann", Caller.Role.PLAYER, Set.of("room/b"), Set.of(), FAR_FUTURE))));

    assertThat(renewing.takeFrame(GatewayFrame.Closed.class).status()).isEqualTo(Status.FORBIDDEN);
    expiring.expectGoodbye(Status.UNAUTHENTICATED, GatewayFrame.Action.RECONNECT_WITH_NEW_TOKEN);
    expiring.abort();
    assertThat(renewing.call("room/a", "name", "").status()).isEqualTo(Status.FORBIDDEN);
    assertThat(renewing.call("room/b", "name", "").status()).isEqualTo(Status.OK);
    renewing.send(new ClientFrame.Token(issueToken(Caller.Role.ADMIN, FAR_FUTURE)));
    renewing.expectGoodbye(Status.UNAUTHENTICATED, GatewayFrame.Action.RECONNECT_WITH_NEW_TOKEN);
    renewing.abort();
  }

  private static JWTCreator.Builder createClaims() {
    return JWT.create()
        .withSubject("ann")
        .withAudience("kinetra")
        .withClaim("role", "admin")
        .withExpiresAt(FAR_FUTURE);
  }

  @Test
  void refusesEveryKindOfInvalidToken() throws Exception {
    TestGateway gateway = new TestGateway(node, builder);
    Algorithm signature = Algorithm.HMAC256(Files.readString(keyFile).strip());
    assertThat(getStatus(gateway, "GET /metrics", createClaims().sign(signature))).isEqualTo(200);
    for (String token :
        List.of(
            "x",
            "a.b.c",
            "e30.e30.",
            "bnVsbA.bnVsbA.",
            createClaims().sign(Algorithm.none()),
            createClaims().sign(Algorithm.HMAC256(clusterKeys.getPrimary().format())),
            createClaims().withAudience("other").sign(signature),
            createClaims().withClaim("role", "root").sign(signature),
            createClaims().withNullClaim("exp").sign(signature),
            createClaims().withNullClaim("sub").sign(signature),
            createClaims().withClaim("exp", System.currentTimeMillis()).sign(signature),
            createClaims().withHeader(Map.of("crit", List.of("x"), "x", 1)).sign(signature),
            createClaims().withExpiresAt(Instant.EPOCH).sign(signature))) {
      assertThat(getStatus(gateway, "GET /metrics", token)).as(token).isEqualTo(401);
    }
    TestWebSocket socket = gateway.openWebSocket();
    assertThat(socket.request("'op':'lookup','actor':'room/a'").path("reason").asText())
        .isEqualTo("unauthenticated");
    assertThat(socket.takeMessage("close").path("code").asInt()).isEqualTo(4401);
  }

  @Test
  void closesWebSocketsWhoseTokenExpiredOrWhoseKeyWasRetired() throws Exception {
    TestGateway gateway = new TestGateway(node, builder);
    String token = issueToken(Caller.Role.ADMIN, FAR_FUTURE);
    TestWebSocket lasting = gateway.openWebSocket("'token':'" + token + "'");
    TestWebSocket expiring =
        gateway.openWebSocket(
            "'token':'" + issueToken(Caller.Role.PLAYER, Instant.now().plusSeconds(3)) + "'");
    ClusterKey newKey = ClusterKey.generate();
    new KeyRing(List.of(newKey, tokenKeys.getPrimary())).write(keyFile);
    assertThat(expiring.takeMessage("close").path("code").asInt()).isEqualTo(4401);
    assertThat(lasting.request("'op':'ping'").path("outcome").asText()).isEqualTo("ok");

    new KeyRing(List.of(newKey)).write(keyFile);
    assertThat(lasting.takeMessage("close").path("code").asInt()).isEqualTo(4401);
    assertThat(getStatus(gateway, "GET /metrics", token)).isEqualTo(401);
  }

  @Test
  void servesTlsAndPicksUpARenewedCertificate() throws Exception {
    HttpClient firstClient = writeCertificate();
    TestGateway gateway =
        new TestGateway(
            node, builder.tls(directory.resolve("tls.crt"), directory.resolve("tls.key")));
    TestWebSocket socket = new TestWebSocket(firstClient, gateway.getUri("wss", "/v1/websocket"));
    socket.request("'op':'hello','token':'" + issueToken(Caller.Role.PLAYER, FAR_FUTURE) + "'");
    assertThatThrownBy(() -> gateway.send("GET /health/live", "")).isInstanceOf(IOException.class);

    HttpClient secondClient = writeCertificate();
    waitUntil(() -> canConnect(secondClient, gateway));
    assertThat(canConnect(firstClient, gateway)).isFalse();
    assertThat(socket.request("'op':'ping'").path("outcome").asText()).isEqualTo("ok");
  }

  private static boolean canConnect(HttpClient client, TestGateway gateway) {
    try {
      new TestWebSocket(client, gateway.getUri("wss", "/v1/websocket")).abort();
      return true;
    } catch (CompletionException e) {
      return false;
    }
  }

  /** Writes a new self-signed certificate, and returns a client that trusts only it. */
  private HttpClient writeCertificate() throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=test")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Files.writeString(directory.resolve("tls.crt"), bundle.getCertificatePathPEM());
    Files.writeString(directory.resolve("tls.key"), bundle.getPrivateKeyPEM());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {bundle.toTrustManager()}, null);
    return HttpClient.newBuilder().sslContext(context).build();
  }

  @Test
  void refusesUnsafeSettings() throws Exception {
    assertThatThrownBy(Gateway.builder().bind("0.0.0.0:1")::validate)
        .hasMessageContaining("beyond loopback");
    assertThatThrownBy(Gateway.builder().bind("0.0.0.0:1").tokenKeyFile(keyFile)::validate)
        .hasMessageContaining("beyond loopback");
    assertThatThrownBy(Gateway.builder().bind("0.0.0.0:1").tls(keyFile, keyFile)::validate)
        .hasMessageContaining("beyond loopback");
    assertThatThrownBy(Gateway.builder().tls(keyFile, keyFile)::validate)
        .hasMessageContaining("PEM");
    writeCertificate();
    Path otherKey = Files.copy(directory.resolve("tls.key"), directory.resolve("other.key"));
    writeCertificate();
    assertThatThrownBy(Gateway.builder().tls(directory.resolve("tls.crt"), otherKey)::validate)
        .hasMessageContaining("belongs to the certificate");
    clusterKeys.write(keyFile);
    assertThatThrownBy(() -> new TestGateway(node, builder))
        .hasMessageContaining("must not hold a cluster key");
  }

  @Test
  void servesClientsOfAKeyedNodeWithoutTokensOnlyInDevelopmentMode() throws Exception {
    assertThatThrownBy(() -> new TestGateway(node, Gateway.builder()))
        .hasMessageContaining("gateway.token_key_file");
    Gateway.Builder monitor = Gateway.builder();
    new TestGateway(node, monitor, monitor::bindMonitoring).close();

    TestGateway gateway = startWithoutTokens();
    gateway.createRoom("a");
    assertThat(gateway.send("PUT /v1/actors/room/b", "", "Kinetra-Player", "ann").status())
        .isEqualTo(403);
    assertThat(gateway.send("PUT /v1/actors/room/b", "").status()).isEqualTo(200);
    assertThat(gateway.send("GET /v1/actors/room/a", "", "Kinetra-Player", "ann").body())
        .contains("ok")
        .doesNotContain("host");
    for (String operation : List.of("drain", "recover", "init")) {
      assertThat(gateway.send("POST /v1/admin/" + operation, "").status()).isEqualTo(403);
    }
    assertThat(gateway.send("GET /metrics", "").status()).isEqualTo(200);
    assertThat(gateway.send("GET /health/ready", "").status()).isEqualTo(200);
  }

  private TestGateway startWithoutTokens() throws IOException {
    Config config = Config.DEFAULT.with(GatewayConfig.DEVELOPMENT_MODE, "true");
    return new TestGateway(node, Gateway.builder().config(config));
  }

  @Test
  void servesLocalHealthCheckersThatSpeakHttp10() throws Exception {
    TestGateway gateway = startWithoutTokens();
    gateway.createRoom("a");

    for (String path : new String[] {"/health/live", "/health/ready"}) {
      String request = "GET " + path + " HTTP/1.0\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n";
      assertThat(gateway.sendRaw(request)).containsPattern(" (200|503) ");
    }
    assertThat(gateway.sendRaw("GET /metrics HTTP/1.0\r\nConnection: close\r\n\r\n"))
        .contains(" 200 ");
  }

  /** These are the bytes that nginx sends for a {@code proxy_pass} without further directives. */
  @Test
  void refusesTheRequestOfAProxyThatAddsNoHeaderButSpeaksHttp10() throws Exception {
    TestGateway gateway = startWithoutTokens();
    gateway.createRoom("a");

    assertThat(
            gateway.sendRaw(
                "POST /v1/actors/room/a/name HTTP/1.0\r\nHost: 127.0.0.1:7402\r\n"
                    + "Connection: close\r\nKinetra-Player: ann\r\n\r\n"))
        .contains(" 403 ", "gateway.token_key_file");
  }

  @Test
  void refusesForwardedRequestsOnlyWithoutTokens() throws Exception {
    List<String> headers =
        List.of("Forwarded", "Via", "X-Real-IP", "X-Forwarded-For", "x-forwarded-proto");
    TestGateway gateway = startWithoutTokens();
    gateway.createRoom("a");
    for (String header : headers) {
      for (String requestLine :
          List.of("POST /v1/actors/room/a/name", "GET /v1/websocket", "GET /v2/websocket")) {
        TestGateway.Response response = gateway.send(requestLine, "", header, "203.0.113.7");
        assertThat(response.status()).as("%s with %s", requestLine, header).isEqualTo(403);
        assertThat(response.body()).contains("gateway.token_key_file");
      }
    }
    gateway.close();

    gateway = new TestGateway(node, builder);
    String authorization = "Bearer " + issueToken(Caller.Role.PLAYER, FAR_FUTURE);
    assertThat(
            gateway
                .send("POST /v1/actors/room/a/name", "", "Authorization", authorization, "Via", "a")
                .status())
        .isEqualTo(200);
  }

  @Test
  void neverOperatesTheClusterWithoutAToken() throws Exception {
    Config config = Config.DEFAULT.with(GatewayConfig.ALLOW_ANONYMOUS_ADMIN, "true");
    TestGateway gateway = new TestGateway(node, Gateway.builder().config(config));
    waitUntil(() -> gateway.send("PUT /v1/actors/room/b", "").status() == 200);
    assertThat(gateway.send("POST /v1/admin/drain", "").status()).isEqualTo(403);
  }

  @Test
  void servesOnlyHealthAndMetricsOnTheMonitoringPort() throws Exception {
    TestGateway gateway = new TestGateway(node, builder, builder::bindMonitoring);
    assertThat(gateway.send("GET /metrics", "").body()).contains("kinetra_ready 1.0");
    assertThat(gateway.send("GET /metrics", "", "Origin", "https://game.test").status())
        .isEqualTo(403);
    assertThat(gateway.sendRaw("GET /health/ready HTTP/1.0\r\nHost: pod.test\r\n\r\n"))
        .endsWith("ok\n");
    for (String requestLine :
        List.of(
            "POST /v1/admin/drain",
            "GET /v1/admin/status",
            "GET /v1/actors/room/a",
            "GET /v1/websocket",
            "GET /")) {
      assertThat(getStatus(gateway, requestLine, issueToken(Caller.Role.ADMIN, FAR_FUTURE)))
          .isEqualTo(404);
    }
  }

  @Test
  void answersALivenessProbeFarPastTheConnectionLimit() throws Exception {
    TestGateway gateway =
        new TestGateway(
            node, builder.config(Config.DEFAULT.with(GatewayConfig.MAX_CONNECTIONS, "1")));
    List<Socket> idleSockets = new ArrayList<>();
    try {
      for (int i = 0; i < 400; i++) {
        idleSockets.add(gateway.connect());
      }
      assertThat(gateway.sendRaw("GET /health/live HTTP/1.1\r\n\r\n")).endsWith("ok\n");
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  @Test
  void tellsAPlayerWhatFailedAndOnlyAnAdministratorWhy() throws Exception {
    TestGateway gateway = new TestGateway(node, builder);
    Map<String, String> messagesByPath =
        Map.of(
            "room/a/throw", "the actor failed",
            "room/a/unsaved", "the change is not saved yet",
            "room/a/refuse", "the room is closed",
            "unreadable/a/name", "the host cannot decode the message");
    for (Caller.Role role : List.of(Caller.Role.PLAYER, Caller.Role.ADMIN)) {
      String token =
          Tokens.issueToken(tokenKeys, new Caller("ann", role, Set.of(), Set.of("*"), FAR_FUTURE));
      for (String path : messagesByPath.keySet()) {
        waitUntil(
            () ->
                !(node.create(TestApplication.ROOM.getRef("a"))
                    .join()
                    .equals(new Outcome.Refused<>(Refusal.UNAVAILABLE))));
        String body =
            gateway.send("POST /v1/actors/" + path, "", "Authorization", "Bearer " + token).body();
        assertThat(body).contains(messagesByPath.get(path));
        assertThat(body.contains("private cause")).as(body).isEqualTo(role == Caller.Role.ADMIN);
      }
    }
  }
}
