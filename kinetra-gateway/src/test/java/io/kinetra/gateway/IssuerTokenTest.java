package io.kinetra.gateway;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTCreator;
import com.auth0.jwt.algorithms.Algorithm;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.sun.net.httpserver.HttpServer;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.security.KeyRing;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tokens that an identity provider signs, and the role {@code service}. */
class IssuerTokenTest {
  private static final String ISSUER = "https://login.example";
  private static final String CALL = "POST /v1/actors/room/a/name";

  private final RSAKey rsaKey = new RSAKeyGenerator(2_048).keyID("rsa").generate();
  private final ECKey curveKey = new ECKeyGenerator(Curve.P_256).keyID("curve").generate();
  private final HttpServer provider =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final AtomicInteger fetchCount = new AtomicInteger();
  private final EmbeddedCluster cluster = new EmbeddedCluster(1, new TestApplication());
  private final KinetraNode node = cluster.startAll(builder -> builder).get(0);
  private final Gateway.Builder builder;

  /** Null while the provider fails. */
  private volatile List<JWK> publishedKeys = List.of(rsaKey, curveKey);

  IssuerTokenTest() throws Exception {
    provider.createContext(
        "/keys",
        exchange -> {
          List<JWK> keys = publishedKeys;
          byte[] body =
              (keys == null ? "down" : formatKeySet(keys)).getBytes(StandardCharsets.UTF_8);
          fetchCount.incrementAndGet();
          exchange.sendResponseHeaders(keys == null ? 500 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    provider.start();
    builder =
        Gateway.builder()
            .tokenIssuer(
                ISSUER, URI.create("http://localhost:" + provider.getAddress().getPort() + "/keys"))
            .config(Config.DEFAULT.with(NodeConfig.KEY_RELOAD_INTERVAL, "10ms"));
  }

  /** Each set begins with an incomplete key, which must not spoil the others. */
  private static String formatKeySet(List<JWK> keys) {
    String incompleteKey = "{\"kty\":\"RSA\",\"kid\":\"incomplete\"}";
    return new JWKSet(keys)
        .toString()
        .replace("\"keys\":[", "\"keys\":[" + incompleteKey + (keys.isEmpty() ? "" : ","));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
    provider.stop(0);
  }

  private TestGateway startGateway() throws Exception {
    TestGateway gateway = new TestGateway(node, builder);
    gateway.createRoom("a");
    return gateway;
  }

  private static JWTCreator.Builder createClaims(String keyId) {
    return JWT.create()
        .withKeyId(keyId)
        .withIssuer(ISSUER)
        .withSubject("ann")
        .withAudience("kinetra")
        .withClaim("kinds", List.of("room"))
        .withExpiresAt(Instant.now().plusSeconds(600));
  }

  private String signWithRsa(JWTCreator.Builder claims) throws JOSEException {
    return claims.sign(Algorithm.RSA256(null, rsaKey.toRSAPrivateKey()));
  }

  private static String signWithCurve(ECKey key) throws JOSEException {
    return createClaims(key.getKeyID()).sign(Algorithm.ECDSA256(null, key.toECPrivateKey()));
  }

  private static int getStatus(TestGateway gateway, String requestLine, String token)
      throws Exception {
    return gateway.send(requestLine, "", "Authorization", "Bearer " + token).status();
  }

  @Test
  void acceptsOnlyTheIssuersTokensForThisAudience(@TempDir Path directory) throws Exception {
    KeyRing ownKeys = KeyRing.generate();
    ownKeys.write(directory.resolve("token.key"));
    builder.tokenKeyFile(directory.resolve("token.key"));
    TestGateway gateway = startGateway();

    assertThat(getStatus(gateway, CALL, signWithRsa(createClaims("rsa")))).isEqualTo(200);
    assertThat(getStatus(gateway, CALL, signWithCurve(curveKey))).isEqualTo(200);
    assertThat(
            getStatus(
                gateway,
                "GET /metrics",
                createClaims("")
                    .withClaim("role", "admin")
                    .sign(Algorithm.HMAC256(ownKeys.getPrimary().format()))))
        .isEqualTo(200);
    for (String token :
        List.of(
            "",
            "a.b.c",
            signWithRsa(createClaims("rsa").withIssuer("https://other.example")),
            signWithRsa(createClaims("rsa").withAudience("shop")),
            signWithRsa(createClaims("rsa").withExpiresAt(Instant.now().minusSeconds(1))),
            signWithRsa(createClaims("rsa").withClaim("role", "admin")),
            signWithRsa(createClaims("curve")),
            signWithRsa(createClaims("missing")),
            signWithCurve(new ECKeyGenerator(Curve.P_256).keyID("curve").generate()),
            createClaims("rsa").sign(Algorithm.none()),
            createClaims("rsa").sign(Algorithm.HMAC256(rsaKey.toRSAPublicKey().getEncoded())))) {
      assertThat(getStatus(gateway, CALL, token)).as(token).isEqualTo(401);
    }
  }

  @Test
  void ignoresAKeyThatIsPublishedForAnotherAlgorithm() throws Exception {
    publishedKeys = List.of(new RSAKey.Builder(rsaKey).algorithm(JWSAlgorithm.PS256).build());

    assertThat(getStatus(startGateway(), CALL, signWithRsa(createClaims("rsa")))).isEqualTo(401);
  }

  @Test
  void followsARotationAndKeepsItsKeysThroughAnOutage() throws Exception {
    publishedKeys = null;
    TestGateway gateway = startGateway();
    String oldToken = signWithCurve(curveKey);
    assertThat(getStatus(gateway, CALL, oldToken)).isEqualTo(503);
    publishedKeys = List.of(curveKey);
    waitUntil(() -> getStatus(gateway, CALL, oldToken) == 200);
    TestBinarySocket socket = TestBinarySocket.open(gateway, oldToken, 0);

    publishedKeys = null;
    int countBeforeOutage = fetchCount.get();
    waitUntil(() -> fetchCount.get() > countBeforeOutage + 2);
    assertThat(getStatus(gateway, CALL, oldToken)).isEqualTo(200);

    ECKey nextKey = new ECKeyGenerator(Curve.P_256).keyID("next").generate();
    publishedKeys = List.of(nextKey);
    String nextToken = signWithCurve(nextKey);
    waitUntil(() -> getStatus(gateway, CALL, nextToken) == 200);
    assertThat(getStatus(gateway, CALL, oldToken)).isEqualTo(401);
    socket.expectGoodbye(Status.UNAUTHENTICATED, GatewayFrame.Action.RECONNECT_WITH_NEW_TOKEN);
    socket.abort();
  }

  @Test
  void letsAServiceUseAndCreateOnlyItsKinds() throws Exception {
    TestGateway gateway = startGateway();
    String token = signWithRsa(createClaims("rsa").withClaim("role", "service"));

    assertThat(getStatus(gateway, CALL, token)).isEqualTo(200);
    assertThat(getStatus(gateway, "PUT /v1/actors/room/b", token)).isEqualTo(200);
    assertThat(gateway.send("GET /v1/actors/room/b", "", "Authorization", "Bearer " + token).body())
        .doesNotContain("host");
    for (String requestLine :
        List.of(
            "PUT /v1/actors/broken/b",
            "GET /metrics",
            "GET /v1/admin/status",
            "POST /v1/admin/drain")) {
      assertThat(getStatus(gateway, requestLine, token)).as(requestLine).isEqualTo(403);
    }
  }

  @Test
  void refusesKeysThatWouldArriveWithoutTls() {
    assertThatThrownBy(() -> builder.tokenIssuer(ISSUER, URI.create("http://login.example/keys")))
        .hasMessageContaining("must be an https URL");
  }
}
