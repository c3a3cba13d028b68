package io.kinetra.node.admin;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Runs administrative commands on any node that shares a key. It is thread-safe. */
public final class AdminClient {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  /** Exceeds the longest {@code node.drain_timeout}, for which a draining node may be paused. */
  private static final int RESPONSE_TIMEOUT_MILLIS = 660_000;

  private final KeyRing keyRing;
  private final int responseTimeoutMillis;

  public AdminClient(KeyRing keyRing) {
    this(keyRing, RESPONSE_TIMEOUT_MILLIS);
  }

  private AdminClient(KeyRing keyRing, int responseTimeoutMillis) {
    this.keyRing = keyRing;
    this.responseTimeoutMillis = responseTimeoutMillis;
  }

  /** Returns a client that gives up on a response which is silent for {@code timeoutMillis}. */
  public AdminClient withResponseTimeout(int timeoutMillis) {
    return new AdminClient(keyRing, timeoutMillis);
  }

  /** Runs {@code command} and returns its whole response as text. */
  public String call(NodeAddress address, String command, String argument) throws IOException {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    call(address, command, argument, response);
    return response.toString(StandardCharsets.UTF_8);
  }

  /**
   * Runs {@code command} on the node at {@code address} and copies its response to {@code output}.
   *
   * @throws IOException naming the node, if it is unreachable, refuses, or ends the response early
   */
  public void call(NodeAddress address, String command, String argument, OutputStream output)
      throws IOException {
    try (Socket socket = new Socket()) {
      SecureConnection connection = openConnection(socket, address);
      byte[] request = (command + " " + argument).getBytes(StandardCharsets.UTF_8);
      connection.writeFrame(SecureConnection.REQUEST, request, 0, request.length);
      socket.setSoTimeout(responseTimeoutMillis);
      copyResponse(connection, output);
    } catch (OtherReleaseException e) {
      throw new OtherReleaseException(address + " " + e.getMessage());
    } catch (EOFException e) {
      throw new IOException(address + ": the node closed the connection", e);
    } catch (IOException e) {
      throw new IOException(address + ": " + e.getMessage(), e);
    }
  }

  /** Returns how the node at {@code address} differs, if it answers as an incompatible release. */
  public Optional<String> findOtherRelease(NodeAddress address) {
    try (Socket socket = new Socket()) {
      openConnection(socket, address);
      return Optional.empty();
    } catch (IOException e) {
      return e instanceof OtherReleaseException
          ? Optional.of(address + " " + e.getMessage())
          : Optional.empty();
    }
  }

  private SecureConnection openConnection(Socket socket, NodeAddress address) throws IOException {
    socket.connect(HostPort.toSocketAddress(address), CONNECT_TIMEOUT_MILLIS);
    socket.setSoTimeout(CONNECT_TIMEOUT_MILLIS);
    return new SecureConnection(socket, keyRing, /* isClient= */ true);
  }

  private static void copyResponse(SecureConnection connection, OutputStream output)
      throws IOException {
    SecureConnection.Frame frame = connection.readFrame();
    while (frame.type() == SecureConnection.DATA) {
      output.write(frame.payload().array());
      frame = connection.readFrame();
    }
    if (frame.type() != SecureConnection.END) {
      throw new IOException(StandardCharsets.UTF_8.decode(frame.payload()).toString());
    }
  }
}
