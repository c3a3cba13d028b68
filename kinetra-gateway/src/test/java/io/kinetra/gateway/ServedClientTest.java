package io.kinetra.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.node.EmbeddedCluster;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A page gets a client that every gateway of its cluster accepts. */
@Timeout(90)
class ServedClientTest {
  private static final Pattern IMPORTED_FILE =
      Pattern.compile("(?<=from \"\\./)[\\w-]+\\.js(?=\";)");

  @ParameterizedTest
  @CsvSource({"6, v2/websocket", "7, v2/websocket"})
  void servesTheClientOfTheWireVersion(String wireVersion, String endpoint) throws Exception {
    Config config = Config.DEFAULT.with(ControlConfig.MAX_WIRE_VERSION, wireVersion);
    try (EmbeddedCluster cluster = new EmbeddedCluster(1, new TestApplication())) {
      TestGateway gateway =
          new TestGateway(
              cluster.startAll(builder -> builder.config(config)).get(0), Gateway.builder());

      assertThat(fetchWithImports(gateway, "index.js")).contains('"' + endpoint + '"');
    }
  }

  private static String fetchWithImports(TestGateway gateway, String fileName) throws Exception {
    TestGateway.Response response = gateway.send("GET /kinetra/" + fileName, "");
    assertThat(response.status()).as(fileName).isEqualTo(200);
    StringBuilder sources = new StringBuilder(response.body());
    for (MatchResult imported : IMPORTED_FILE.matcher(response.body()).results().toList()) {
      sources.append(fetchWithImports(gateway, imported.group()));
    }
    return sources.toString();
  }
}
