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
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.sun.net.httpserver.HttpServer;
import io.kinetra.core.config.Config;
import io.kinetra.gateway.auth.IssuerKeys;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.security.KeyRing;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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
  private final AtomicLong nanoClock = new AtomicLong();
  private final URI url;
  private final IssuerKeys issuerKeys;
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
    url = URI.create("http://localhost:" + provider.getAddress().getPort() + "/keys");
    issuerKeys = new IssuerKeys(url, ISSUER, nanoClock::get);
    builder = Gateway.builder().setIssuerKeys(issuerKeys);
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
  void repeatsAFailedFirstFetchOnTheSystemClock() throws Exception {
    publishedKeys = null;
    builder.tokenIssuer(ISSUER, url);
    TestGateway gateway = startGateway();
    String token = signWithCurve(curveKey);
    waitUntil(() -> fetchCount.get() > 0);
    assertThat(getStatus(gateway, CALL, token)).isEqualTo(503);

    publishedKeys = List.of(curveKey);

    waitUntil(() -> getStatus(gateway, CALL, token) == 200);
    assertThat(getStatus(gateway, CALL, signWithRsa(createClaims("rsa")))).isEqualTo(401);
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
    assertThat(gateway.send("GET /health/ready", "").body()).contains("gateway.token_jwks_url");
    publishedKeys = List.of(curveKey);
    nanoClock.addAndGet(TimeUnit.SECONDS.toNanos(2));
    waitUntil(() -> getStatus(gateway, CALL, oldToken) == 200);
    assertThat(gateway.send("GET /health/ready", "").status()).isEqualTo(200);
    TestBinarySocket socket = TestBinarySocket.open(gateway, oldToken, 0);

    publishedKeys = null;
    int countBeforeOutage = fetchCount.get();
    for (int seconds : List.of(300, 30, 30)) {
      advanceClock(seconds);
    }
    assertThat(fetchCount).hasValue(countBeforeOutage + 3);
    assertThat(getStatus(gateway, CALL, oldToken)).isEqualTo(200);

    ECKey nextKey = new ECKeyGenerator(Curve.P_256).keyID("next").generate();
    publishedKeys = List.of(nextKey);
    String nextToken = signWithCurve(nextKey);
    advanceClock(30);
    assertThat(getStatus(gateway, CALL, nextToken)).isEqualTo(200);
    assertThat(getStatus(gateway, CALL, oldToken)).isEqualTo(401);
    socket.expectGoodbye(Status.UNAUTHENTICATED, GatewayFrame.Action.RECONNECT_WITH_NEW_TOKEN);
    socket.abort();
  }

  private void advanceClock(int seconds) {
    nanoClock.addAndGet(TimeUnit.SECONDS.toNanos(seconds));
    issuerKeys.reloadIfDue();
  }

  @Test
  void fetchesOnItsOwnClockWhateverTheIntervalOfKeyFiles() throws Exception {
    builder.config(Config.DEFAULT.with(NodeConfig.KEY_RELOAD_INTERVAL, "1h"));
    TestGateway gateway = startGateway();
    String token = signWithCurve(curveKey);
    publishedKeys = List.of(rsaKey);

    for (int second = 1; second < 300; second++) {
      advanceClock(1);
    }
    assertThat(getStatus(gateway, CALL, token)).isEqualTo(200);
    nanoClock.addAndGet(TimeUnit.SECONDS.toNanos(1));

    waitUntil(() -> getStatus(gateway, CALL, token) == 401);
    assertThat(fetchCount).hasValue(2);
  }

  @Test
  void ignoresAShortKeyWhoseModulusIsPadded() throws Exception {
    RSAKey shortKey = new RSAKeyGenerator(1_024, /* allowWeakKeys= */ true).generate();
    byte[] modulus = ByteBuffer.allocate(256).put(128, shortKey.getModulus().decode()).array();
    publishedKeys =
        List.of(
            new RSAKey.Builder(Base64URL.encode(modulus), shortKey.getPublicExponent())
                .keyID("rsa")
                .build());
    String token = createClaims("rsa").sign(Algorithm.RSA256(null, shortKey.toRSAPrivateKey()));

    assertThat(getStatus(startGateway(), CALL, token)).isEqualTo(401);
  }

  @Test
  void ignoresKeysThatArePublishedForAnotherUse() throws Exception {
    publishedKeys =
        List.of(
            new RSAKey.Builder(rsaKey).keyOperations(Set.of(KeyOperation.ENCRYPT)).build(),
            new ECKey.Builder(curveKey).keyUse(new KeyUse("tls")).build());
    TestGateway gateway = startGateway();

    assertThat(getStatus(gateway, CALL, signWithRsa(createClaims("rsa")))).isEqualTo(401);
    assertThat(getStatus(gateway, CALL, signWithCurve(curveKey))).isEqualTo(401);
  }

  @Test
  void acceptsEachKeyOfASharedIdAndATokenWithoutAnId() throws Exception {
    ECKey first = new ECKey.Builder(curveKey).keyID("rsa").build();
    ECKey second = new ECKeyGenerator(Curve.P_256).keyID("rsa").generate();
    publishedKeys = List.of(rsaKey, first, second);
    TestGateway gateway = startGateway();

    for (String token :
        List.of(
            signWithRsa(createClaims("rsa")),
            signWithCurve(first),
            signWithCurve(second),
            signWithRsa(createClaims(null)))) {
      assertThat(getStatus(gateway, CALL, token)).isEqualTo(200);
    }
  }

  @Test
  void keepsTheTokensOfAKeyWhoseMetadataChanges() throws Exception {
    TestGateway gateway = startGateway();
    String token = signWithCurve(curveKey);
    assertThat(getStatus(gateway, CALL, token)).isEqualTo(200);

    publishedKeys = List.of(new ECKey.Builder(curveKey).keyUse(KeyUse.SIGNATURE).build());
    advanceClock(300);

    assertThat(getStatus(gateway, CALL, token)).isEqualTo(200);
  }

  @Test
  void keepsAConnectionWhoseNewTokenWaitsForItsKey() throws Exception {
    TestBinarySocket socket = TestBinarySocket.open(startGateway(), signWithCurve(curveKey), 0);
    ECKey nextKey = new ECKeyGenerator(Curve.P_256).keyID("next").generate();
    publishedKeys = List.of(curveKey, nextKey);

    socket.send(
        new ClientFrame.Token(
            createClaims("next")
                .withClaim("kinds", List.of("broken"))
                .sign(Algorithm.ECDSA256(null, nextKey.toECPrivateKey()))));
    assertThat(socket.call("room/a", "name", "").status()).isEqualTo(Status.OK);
    advanceClock(30);

    waitUntil(() -> socket.call("room/a", "name", "").status() == Status.FORBIDDEN);
    socket.abort();
  }

  @Test
  void answersAPendingCallWhenARenewalLacksTheIssuersKeys(@TempDir Path directory)
      throws Exception {
    KeyRing ownKeys = KeyRing.generate();
    ownKeys.write(directory.resolve("token.key"));
    builder.tokenKeyFile(directory.resolve("token.key"));
    publishedKeys = null;
    String ownToken = createClaims("").sign(Algorithm.HMAC256(ownKeys.getPrimary().format()));
    TestBinarySocket socket = TestBinarySocket.open(startGateway(), ownToken, 0);

    socket.send(
        new ClientFrame.Request(1, ClientFrame.Operation.CALL, "room/a", "delay", new byte[0]),
        new ClientFrame.Token(signWithCurve(curveKey)));

    assertThat(
            socket.takeFrame(
                frame ->
                    frame instanceof GatewayFrame.Result || frame instanceof GatewayFrame.Goodbye))
        .isInstanceOf(GatewayFrame.Result.class);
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
