package io.kinetra.node.admin;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.support.DaemonThreads;
import io.kinetra.node.support.ResourceUnavailableException;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one command per {@link SecureConnection}, on the TCP port with the control port's number.
 */
public final class AdminServer implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdminServer.class);
  private static final int MAX_CONNECTION_COUNT = 32;
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(15);
  private static final long ACCEPT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ServerSocket serverSocket = new ServerSocket();
  private final Supplier<KeyRing> keyRing;
  private final SortedMap<String, AdminHandler> handlers = new ConcurrentSkipListMap<>();
  private final Map<Socket, Long> deadlinesBySocket = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor workers =
      DaemonThreads.createPool("admin", MAX_CONNECTION_COUNT, new SynchronousQueue<>());
  private final Thread acceptor =
      DaemonThreads.createFactory("admin-accept").newThread(this::acceptConnections);

  /** Binds the port; connections wait until {@link #start}. */
  public AdminServer(NodeAddress bindAddress, Supplier<KeyRing> keyRing) throws IOException {
    this.keyRing = keyRing;
    workers.setCorePoolSize(0);
    try {
      serverSocket.bind(HostPort.toSocketAddress(bindAddress));
    } catch (IOException e) {
      serverSocket.close();
      throw new ResourceUnavailableException(
          "cannot bind TCP " + bindAddress + ": " + e.getMessage(), e);
    }
  }

  /** Starts to serve the commands in {@code handlersByCommand}. */
  public void start(Map<String, AdminHandler> handlersByCommand) {
    handlers.putAll(handlersByCommand);
    acceptor.start();
  }

  /** Adds a command, also while the server runs. */
  public void addCommand(String command, AdminHandler handler) {
    handlers.put(command, handler);
  }

  /** Closes the connections that are past their deadline; the owner calls it periodically. */
  public void closeExpiredConnections() {
    long nowNanos = System.nanoTime();
    deadlinesBySocket.forEach(
        (socket, deadlineNanos) -> {
          if (nowNanos - deadlineNanos > 0) {
            closeConnection(socket);
          }
        });
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      try {
        dispatchConnection(serverSocket.accept());
      } catch (IOException e) {
        // Either the server is closed or the process has no free file descriptor.
        LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
      }
    }
  }

  private void dispatchConnection(Socket socket) {
    deadlinesBySocket.put(socket, System.nanoTime() + REQUEST_TIMEOUT_NANOS);
    try {
      workers.execute(() -> serveConnection(socket));
    } catch (RejectedExecutionException e) {
      closeConnection(socket);
    }
  }

  private void serveConnection(Socket socket) {
    try {
      SecureConnection connection =
          new SecureConnection(socket, keyRing.get(), /* isClient= */ false);
      String request = StandardCharsets.UTF_8.decode(connection.readFrame().payload()).toString();
      extendDeadline(socket);
      String[] parts = request.split(" ", 2);
      runCommand(socket, connection, parts[0], parts.length == 2 ? parts[1] : "");
    } catch (IOException | InterruptedException e) {
      LOGGER.debug("Admin connection from {} ended: {}", socket.getInetAddress(), e.toString());
    } finally {
      closeConnection(socket);
    }
  }

  private void extendDeadline(Socket socket) {
    deadlinesBySocket.replace(socket, System.nanoTime() + RESPONSE_TIMEOUT_NANOS);
  }

  private void runCommand(
      Socket socket, SecureConnection connection, String command, String argument)
      throws IOException, InterruptedException {
    try {
      AdminHandler handler = handlers.get(command);
      if (handler == null) {
        throw new IOException("unknown command; accepted commands: " + handlers.keySet());
      }
      OutputStream response =
          new BufferedOutputStream(
              new FrameOutput(socket, connection), SecureConnection.MAX_PAYLOAD_LENGTH);
      handler.handle(argument, response);
      response.flush();
      connection.writeFrame(SecureConnection.END, new byte[0], 0, 0);
    } catch (IOException | RuntimeException e) {
      byte[] message =
          Objects.requireNonNullElse(e.getMessage(), e.toString()).getBytes(StandardCharsets.UTF_8);
      connection.writeFrame(
          SecureConnection.ERROR,
          message,
          0,
          Math.min(message.length, SecureConnection.MAX_PAYLOAD_LENGTH));
    }
  }

  private void closeConnection(Socket socket) {
    deadlinesBySocket.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      LOGGER.debug("Cannot close an admin connection", e);
    }
  }

  /** Gives running commands, such as the drain that ended the node, a second to respond. */
  @Override
  public void close() throws IOException {
    serverSocket.close();
    // The kernel keeps the port bound until the acceptor's system call has returned.
    LockSupport.unpark(acceptor);
    try {
      acceptor.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    DaemonThreads.shutDown(workers, 1);
    deadlinesBySocket.keySet().forEach(this::closeConnection);
  }

  private final class FrameOutput extends OutputStream {
    private final Socket socket;
    private final SecureConnection connection;

    FrameOutput(Socket socket, SecureConnection connection) {
      this.socket = socket;
      this.connection = connection;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] buffer, int offset, int length) throws IOException {
      for (int sent = 0; sent < length; sent += SecureConnection.MAX_PAYLOAD_LENGTH) {
        connection.writeFrame(
            SecureConnection.DATA,
            buffer,
            offset + sent,
            Math.min(length - sent, SecureConnection.MAX_PAYLOAD_LENGTH));
      }
      extendDeadline(socket);
    }
  }
}
