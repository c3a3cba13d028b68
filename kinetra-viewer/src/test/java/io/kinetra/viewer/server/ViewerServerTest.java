package io.kinetra.viewer.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.config.BadInputException;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.viewer.SimulatedRun;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViewerServerTest {
  @TempDir Path directory;

  @Test
  void servesThePageAndRefusesBadRequests() throws IOException {
    try (ViewerServer server = new ViewerServer(SimulatedRun.run(directory, ""), 0)) {
      assertThat(get(server, "/", "localhost"))
          .startsWith("HTTP/1.1 200")
          .contains("default-src 'self'", "<canvas");
      assertThat(get(server, "/api/run", "127.0.0.1:9")).contains("\"nodeCount\":5");
      assertThat(get(server, "/api/run", "example.test"))
          .startsWith("HTTP/1.1 403")
          .doesNotContain("nodeCount");
      assertThat(get(server, "/api/observer?node=5", "localhost"))
          .startsWith("HTTP/1.1 400")
          .endsWith("node=5 must be a number from 0 to 4");
      assertThat(get(server, "/api/events?time=0&ordinal=0&list=x", "localhost"))
          .contains("list=x must be cluster");
      assertThat(get(server, "/../server/Query.class", "localhost")).startsWith("HTTP/1.1 404");
      assertThatThrownBy(
              () ->
                  new ViewerServer(
                      RunChecker.openIndex(List.of(directory), () -> {}),
                      server.getUri().getPort()))
          .isInstanceOf(BadInputException.class);
    }
  }

  private static String get(ViewerServer server, String path, String host) throws IOException {
    try (Socket socket = new Socket(server.getUri().getHost(), server.getUri().getPort())) {
      String request =
          "GET " + path + " HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
