package io.kinetra.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.security.ClusterKey;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AdminServerTest {
  private final KeyRing keys = KeyRing.generate();
  private final AtomicInteger callCount = new AtomicInteger();
  private final NodeAddress address;
  private final AdminServer server;

  AdminServerTest() throws IOException {
    address = NodeAddress.parse("127.0.0.1:" + FreePorts.findNodePorts(1).get(0));
    server = new AdminServer(address, () -> keys);
    server.start(
        Map.of(
            "repeat",
                (argument, response) -> {
                  callCount.incrementAndGet();
                  response.write(argument.repeat(100_000).getBytes(StandardCharsets.UTF_8));
                },
            "fail",
                (argument, response) -> {
                  response.write(new byte[200_000]);
                  throw new IOException("disk is gone");
                }));
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void streamsALongResponseToAClientWithAnySharedKey() throws IOException {
    AdminClient client =
        new AdminClient(new KeyRing(List.of(ClusterKey.generate(), keys.getPrimary())));
    assertThat(client.call(address, "repeat", "a b")).isEqualTo("a b".repeat(100_000));
  }

  @Test
  void reportsFailuresEvenAfterAPartialResponse() {
    AdminClient client = new AdminClient(keys);
    assertThatThrownBy(() -> client.call(address, "fail", "")).hasMessageEndingWith("disk is gone");
    assertThatThrownBy(() -> client.call(address, "other", ""))
        .hasMessageEndingWith("[fail, repeat]");
  }

  @Test
  void releasesItsPortBeforeCloseReturns() throws IOException {
    server.close();
    for (int i = 0; i < 200; i++) {
      try (AdminServer restarted = new AdminServer(address, () -> keys)) {
        restarted.start(Map.of("ping", (argument, response) -> response.write('a')));
        assertThat(new AdminClient(keys).call(address, "ping", "")).isEqualTo("a");
      }
    }
  }

  @Test
  void refusesOtherKeys() {
    assertThatThrownBy(() -> new AdminClient(KeyRing.generate()).call(address, "repeat", ""))
        .hasMessageContaining("accepts none of the keys");
    assertThatThrownBy(() -> new AdminClient(KeyRing.LOOPBACK).call(address, "repeat", ""))
        .hasMessageContaining("key file");
    assertThat(callCount).hasValue(0);
  }

  @Test
  void ignoresARecordedConnectionAndGarbage() throws IOException {
    ByteArrayOutputStream recording = new ByteArrayOutputStream();
    try (Socket socket = new RecordingSocket(recording)) {
      socket.connect(HostPort.toSocketAddress(address));
      SecureConnection connection = new SecureConnection(socket, keys, /* isClient= */ true);
      connection.writeFrame(
          SecureConnection.REQUEST, "repeat".getBytes(StandardCharsets.UTF_8), 0, 6);
      assertThat(connection.readFrame().type()).isEqualTo(SecureConnection.END);
    }
    for (byte[] bytes : List.of(recording.toByteArray(), new byte[] {'G', 'E', 'T', ' ', '/'})) {
      try (Socket socket = new Socket()) {
        socket.connect(HostPort.toSocketAddress(address));
        socket.getOutputStream().write(bytes);
        assertThat(socket.getInputStream().readAllBytes()).as("only the handshake").hasSize(25);
      }
    }
    assertThat(callCount).hasValue(1);
  }

  private static final class RecordingSocket extends Socket {
    private final ByteArrayOutputStream recording;

    RecordingSocket(ByteArrayOutputStream recording) {
      this.recording = recording;
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      OutputStream output = super.getOutputStream();
      return new OutputStream() {
        @Override
        public void write(int value) throws IOException {
          write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] buffer, int offset, int length) throws IOException {
          recording.write(buffer, offset, length);
          output.write(buffer, offset, length);
        }
      };
    }
  }
}
