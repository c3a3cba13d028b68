package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.core.config.Config;
import io.kinetra.node.EmbeddedCluster;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HttpApiTest {
  private final EmbeddedCluster cluster = new EmbeddedCluster(1, new TestApplication());
  private final TestGateway gateway;

  HttpApiTest() throws Exception {
    Config config =
        Config.DEFAULT
            .with(GatewayConfig.PLAYER_REQUEST_RATE, "5")
            .with(GatewayConfig.REQUEST_TIMEOUT, "2s");
    gateway =
        new TestGateway(
            cluster.startAll(builder -> builder.zone("a\"\nb")).get(0),
            Gateway.builder().config(config));
    gateway.createRoom("a");
  }

  @AfterAll
  void closeCluster() {
    cluster.close();
  }

  @Test
  void repeatsTheFirstReplyForACallersIdempotencyKey() throws Exception {
    assertThat(postWithKey("eve", "k1", "first").parseBody().path("value").asText())
        .isEqualTo("eve:first");
    assertThat(postWithKey("eve", "k1", "first").parseBody().path("value").asText())
        .isEqualTo("eve:first");
    assertThat(postWithKey("eve", "k1", "second").status()).isEqualTo(409);
    assertThat(postWithKey("eve", "k2", "third").parseBody().path("value").asText())
        .isEqualTo("eve:third");
    assertThat(postWithKey("joe", "k1", "fourth").parseBody().path("value").asText())
        .isEqualTo("joe:fourth");
    assertThat(postWithKey("eve", "k3", "Aa").status()).isEqualTo(200);
    assertThat(postWithKey("eve", "k3", "BB").status()).isEqualTo(409);
    assertThat(postWithKey("joe", "k".repeat(256), "fifth").status()).isEqualTo(400);
  }

  @Test
  void refusesAnotherBodyWithTheSameHashForAKey() throws Exception {
    TestGateway.Response first = postWithKey("ida", "k", "t26109");
    if (first.status() != 200) {
      throw new IllegalStateException("the first POST has status=" + first.status());
    }

    assertThat(postWithKey("ida", "k", "t65200").status()).isEqualTo(409);
  }

  private TestGateway.Response postWithKey(String player, String key, String text)
      throws Exception {
    return gateway.send(
        "POST /v1/actors/room/a/post",
        "{\"text\":\"" + text + "\",\"repeatCount\":1}",
        "Kinetra-Player",
        player,
        "Idempotency-Key",
        key);
  }

  @Test
  void createsFindsAndCallsAnActorWithAnyName() throws Exception {
    String path = "/v1/actors/room/%C3%A9+%2F%20%3Cb%3E";
    assertThat(gateway.send("GET " + path, "").status()).isEqualTo(404);
    JsonNode token = gateway.send("PUT " + path, "").parseBody().path("fencing_token");
    assertThat(token.textValue()).matches("[1-9]\\d+");
    assertThat(gateway.send("PUT " + path, "").status()).isEqualTo(409);
    assertThat(gateway.send("GET " + path, "").parseBody().path("fencing_token")).isEqualTo(token);
    assertThat(gateway.send("POST " + path + "/name", "").body())
        .isEqualTo("{\"outcome\":\"ok\",\"fencing_token\":" + token + ",\"value\":\"é+/ <b>\"}");
    assertThat(
            gateway
                .send(
                    "POST " + path + "/post",
                    "\uFEFF{\"text\":\"x\",\r\n\"repeatCount\":2}\r\n",
                    "Kinetra-Player",
                    "ann")
                .parseBody()
                .path("value")
                .asText())
        .isEqualTo("ann:xx");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "POST /v1/actors/room/a/post     | {'text':'x'}                        | 400 | repeatCount",
        "POST /v1/actors/room/a/post     | {'text':'x','repeatCount':1.5}      | 400 | repeatCount",
        "POST /v1/actors/room/a/post     | {'text':'x','repeatCount':'1'}      | 400 | repeatCount",
        "POST /v1/actors/room/a/post     | {'text':null,'repeatCount':1}       | 400 | text",
        "POST /v1/actors/room/a/post     | {'text':'x','repeatCount':0}        | 400 | must be positive",
        "POST /v1/actors/room/a/post     | {'text':'x','repeatCount':1,'as':1} | 400 | unknown field",
        "POST /v1/actors/room/a/post     | {'text':'x','repeatCount':1} {}     | 400 | text follows",
        "POST /v1/actors/room/a/post     | null                                | 400 | requires a JSON body",
        "POST /v1/actors/room/a/post     | {                                   | 400 | invalid JSON",
        "POST /v1/actors/room/a/refresh  | {}                                  | 404 | [count, delay, ignore, name, post, refuse, say, throw, unsaved]",
        "POST /v1/actors/room/b/name     | {}                                  | 404 | not_found",
        "POST /v1/actors/room//name      | {}                                  | 400 | name length=0",
        "POST /v1/actors/room/%FF/name   | {}                                  | 400 | UTF-8",
        "PUT /v1/actors/hidden/a         | {}                                  | 404 | unknown_kind",
        "DELETE /v1/actors/room/a        | {}                                  | 400 | expected POST",
        "POST /v1/actors/broken/a/fail   | {}                                  | 500 | internal_error",
        "POST /v1/actors/broken/a/name   | {}                                  | 504 | unknown",
        "POST /v1/actors/broken/a/error  | {}                                  | 500 | internal_error",
        "POST /v1/actors/broken/error/name | {}                                | 504 | unknown",
        "GET /v1.2                       | {}                                  | 404 | no such file",
        "GET /v1.2%2F..%2F..%2FTestGateway.class | {}                          | 404 | no such file",
        "GET /v1/admin/drain             | {}                                  | 404 | expected GET /metrics",
        "GET /v1/websocket               | {}                                  | 400 | WebSocket",
        "GET /../TestApplication.class   | {}                                  | 404 | no such file",
        "GET /%2e%2e/TestGateway.class   | {}                                  | 404 | no such file",
      })
  void explainsWhatItCannotServe(
      String requestLine, String body, int expectedStatus, String expectedText) throws Exception {
    TestGateway.Response response = gateway.send(requestLine, body.replace('\'', '"'));
    assertThat(response.body()).contains(expectedText).doesNotContain("secret detail");
    assertThat(response.status()).isEqualTo(expectedStatus);
    assertThat(gateway.send("POST /v1/actors/room/a/name", "").status()).isEqualTo(200);
  }

  @Test
  void refusesOversizedAndInvalidRequests() throws Exception {
    assertThat(gateway.send("POST /v1/actors/room/a/say", "x".repeat(1 << 20)).body())
        .contains("65536 bytes");
    assertThat(
            gateway.sendRaw(
                "POST /v1/actors/room/a/say HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9999999\r\n\r\n"))
        .startsWith("HTTP/1.1 413")
        .contains("65536 bytes");
    assertThat(gateway.sendRaw("GET / HTTP/1.1\r\nX: " + "x".repeat(17_000) + "\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(gateway.sendRaw("no request\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(gateway.sendRaw("GET / HTTP/1.1\r\nX: unfinished"))
        .as("after the timeout")
        .isEmpty();
  }

  @Test
  void limitsTheRateOfOnePlayerOnly() throws Exception {
    EmbeddedCluster.waitUntil(
        () ->
            gateway.send("GET /v1/actors/room/a", "", "Kinetra-Player", "greedy").status() == 429);
    assertThat(gateway.send("GET /v1/actors/room/a", "", "Kinetra-Player", "other").body())
        .contains("\"ok\"")
        .doesNotContain("host");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    assertThat(
            gateway.sendRaw(
                "POST /v1/actors/room/a/name HTTP/1.1\r\n\r\n"
                    + "GET /missing.js HTTP/1.1\r\n\r\nGET /health/live HTTP/1.1\r\nConnection: close\r\n\r\n"))
        .containsSubsequence("\"value\":\"a\"", "no such file", "ok\n");
  }

  @Test
  void refusesForeignPagesWhileItHasNoTokens() throws Exception {
    for (String header :
        List.of("Origin: https://game.test", "Origin: null", "Host: localhost.game.test")) {
      assertThat(
              gateway.sendRaw(
                  "GET /v1/admin/status HTTP/1.1\r\nConnection: close\r\n" + header + "\r\n\r\n"))
          .startsWith("HTTP/1.1 403");
    }
    assertThat(gateway.send("GET /health/ready", "", "Origin", "http://localhost:3000").status())
        .isEqualTo(200);
  }

  @Test
  void servesPagesStatusAndMetrics() throws Exception {
    assertThat(gateway.send("GET /?match=1", "").body()).contains("Test page");
    assertThat(gateway.send("GET /kinetra/index.js", "").body()).contains("class KinetraClient");
    assertThat(gateway.send("GET /v1/admin/status", "").parseBody().path("phase").asText())
        .isEqualTo("MEMBER");
    assertThat(gateway.send("GET /metrics", "").body())
        .contains(
            "kinetra_members{status=\"alive\"} 1.0", "kinetra_ready 1.0", "zone=\"a\\\"\\nb\"");
  }

  @Test
  void acceptsAbsoluteTargetsAndPlayerNamesInUtf8() throws Exception {
    String body = "{\"text\":\"x\",\"repeatCount\":1}";
    assertThat(
            gateway.sendRaw(
                "POST http://localhost:1/v1/actors/room/a/post?v=2 HTTP/1.1\r\nKinetra-Player: Zoë\r\nConnection: close\r\nContent-Length: "
                    + body.length()
                    + "\r\n\r\n"
                    + body))
        .contains("\"Zoë:x\"");
    assertThat(
            gateway.sendRaw(
                "GET http://game.test/ HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"))
        .startsWith("HTTP/1.1 403");
  }

  private static String createHandshake(int version) {
    return "GET /v1/websocket?v=2 HTTP/1.1\r\nConnection: upgrade, close\r\nUpgrade: websocket\r\n"
        + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: "
        + version
        + "\r\n\r\n";
  }

  @Test
  void upgradesOnlyToWebSocketVersion13AndClosesOnInvalidUtf8() throws Exception {
    assertThat(gateway.sendRaw(createHandshake(99)))
        .startsWith("HTTP/1.1 426")
        .contains("sec-websocket-version: 13");
    try (Socket socket = gateway.connect()) {
      socket.getOutputStream().write(createHandshake(13).getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readNBytes(12))
          .asString(StandardCharsets.UTF_8)
          .isEqualTo("HTTP/1.1 101");
      // A masked text frame with an overlong encoding of a slash.
      socket.getOutputStream().write(HexFormat.of().parseHex("818200000000c0af"));
      assertThat(HexFormat.of().formatHex(socket.getInputStream().readAllBytes()))
          .as("a close frame with code 1007")
          .containsPattern("0d0a0d0a88..03ef");
    }
  }

  @Test
  void describesEveryMetricAndCountsByKind() throws Exception {
    gateway.send("POST /v1/actors/room/a/name", "");
    String metrics = gateway.send("GET /metrics", "").body();
    assertThat(metrics)
        .contains("# HELP test_coins_total Coins of the test.", "test_coins_total 7.0")
        .containsPattern("kinetra_kind_handled_messages_total\\{kind=\"room\"} [1-9]")
        .contains(
            "kinetra_kind_handler_seconds_total{",
            "kinetra_kind_mailbox_delay_seconds_total{",
            "kinetra_kind_failures_total{");
    assertThat(metrics.lines().filter(line -> line.startsWith("# TYPE kinetra_")))
        .hasSizeGreaterThan(30)
        .allSatisfy(
            line -> assertThat(metrics).containsPattern("# HELP " + line.split(" ")[2] + " \\w"));
  }

  @Test
  void answersAHandledCallBeforeItRefusesAnOversizedOne() throws Exception {
    assertThat(
            gateway.sendRaw(
                "POST /v1/actors/room/a/delay HTTP/1.1\r\n\r\n"
                    + "POST /v1/actors/room/a/say HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n\"b\""
                    + "POST /v1/actors/room/a/say HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9999999\r\n\r\n"))
        .startsWith("HTTP/1.1 200")
        .containsSubsequence("delayed", "HTTP/1.1 100", "\":b\"", "HTTP/1.1 413");
  }

  @Test
  void decodesEveryCharacterOfANameOrAFilePath() throws Exception {
    gateway.createRoom("a b#c\uFFFD");
    assertThat(gateway.sendRaw("POST /v1/actors/room/a%20b#c%EF%BF%BD/name HTTP/1.0\r\n\r\n"))
        .contains("a b#c\uFFFD");
    assertThat(gateway.send("GET /v1.2/%5Bc++%5D%20logo@2x~a.txt", "").body()).isEqualTo("logo\n");
  }

  @Test
  void countsAPipelinedRequestOnceIfItExpectsAContinue() throws Exception {
    String call =
        "POST /v1/actors/room/a/say HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n\"b\"";
    assertThat(
            gateway.sendRaw(
                "POST /v1/actors/room/a/delay HTTP/1.1\r\n\r\n"
                    + call.repeat(30)
                    + "GET /health/live HTTP/1.0\r\n\r\n"))
        .endsWith("ok\n");
  }

  @Test
  void answersAClientThatHasShutDownItsOutput() throws Exception {
    try (Socket socket = gateway.connect()) {
      String call = "POST /v1/actors/room/a/name HTTP/1.1\r\n\r\n";
      String requests =
          "POST /v1/actors/room/a/delay HTTP/1.1\r\n\r\n" + call + call.substring(0, 9);
      socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
      socket.shutdownOutput();

      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 200", "\"value\":\"a\"");
    }
  }
}
