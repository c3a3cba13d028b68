package io.kinetra.client;

import io.kinetra.protocol.Status;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Gives the core its lock, clock, sockets and tokens. The application's code runs outside the lock.
 */
final class ClientRuntime implements ClientCore.Environment, JdkSocket.Events {
  /** Daemon threads that all clients share, and that end when they are idle. */
  static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "kinetra-client");
            thread.setDaemon(true);
            return thread;
          });

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final long startNanos = System.nanoTime();
  private final DeviceClock clock =
      new DeviceClock(
          () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
          System::currentTimeMillis);
  private final ClientCore.Options options;
  private final HostAddresses addresses;
  private final Callable<String> tokenSupplier;
  private final CallbackQueue callbacks;

  /** Guarded by itself, and notified when it connects or has stopped. */
  private final ClientCore core;

  ClientRuntime(
      ClientCore.Options options,
      HttpClient httpClient,
      Callable<String> tokenSupplier,
      CallbackQueue callbacks,
      ClientListener listener) {
    this.options = options;
    addresses = new HostAddresses(httpClient, InetAddress::getAllByName);
    this.tokenSupplier = tokenSupplier;
    this.callbacks = callbacks;
    core = new ClientCore(options, this, listener, new SecureRandom());
  }

  /** Applies the core's timeouts from now until it has stopped. */
  void startPolling() {
    THREADS.execute(
        () -> {
          while (!callCore(ClientCore::isStopped)) {
            runOnCore(target -> target.poll(callbacks.isFull()));
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
          }
        });
  }

  <T> T callCore(Function<ClientCore, T> action) {
    T result;
    synchronized (core) {
      boolean wasConnected = core.isConnected();
      result = action.apply(core);
      if (core.isStopped() || core.isConnected() != wasConnected) {
        core.notifyAll();
      }
    }
    callbacks.scheduleCallbacks();
    return result;
  }

  void runOnCore(Consumer<ClientCore> action) {
    callCore(
        target -> {
          action.accept(target);
          return NoBody.INSTANCE;
        });
  }

  boolean awaitConnection(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
    synchronized (core) {
      while (!core.isConnected() && !core.isStopped() && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(core, deadlineNanos - System.nanoTime());
      }
      return core.isConnected();
    }
  }

  /** Stops the core, and waits for its last socket and the remaining callbacks. */
  void stop() throws InterruptedException {
    runOnCore(
        target ->
            target.stop(RawOutcome.createRefusal(Status.UNAVAILABLE, "the client was closed")));
    // The poll that would end this wait cannot run if a direct executor has called from within it.
    long deadlineMillis = getMillis() + options.requestTimeoutMillis();
    callbacks.runRemaining(options.requestTimeoutMillis());
    synchronized (core) {
      while (!core.isStopped() && getMillis() < deadlineMillis) {
        TimeUnit.MILLISECONDS.timedWait(core, deadlineMillis - getMillis());
      }
    }
    callbacks.runRemaining(Math.max(0, deadlineMillis - getMillis()));
  }

  @Override
  public long getMillis() {
    return clock.getMillis();
  }

  @Override
  public long getSuspendedMillis() {
    return clock.getSuspendedMillis();
  }

  @Override
  public Socket openSocket(URI url, long timeoutMillis) {
    // The core gives up first; this releases the connection of the abandoned handshake.
    return JdkSocket.openSocket(
        addresses, url, Duration.ofMillis(2 * timeoutMillis), THREADS, this);
  }

  @Override
  public CompletableFuture<String> requestToken() {
    CompletableFuture<String> token = new CompletableFuture<>();
    Future<?> task =
        THREADS.submit(
            () -> {
              try {
                token.complete(tokenSupplier.call().strip());
              } catch (Exception e) {
                token.completeExceptionally(new CompletionException(e));
              }
            });
    var unused =
        token.whenComplete(
            (value, failure) -> {
              if (token.isCancelled()) {
                task.cancel(true);
              }
            });
    return token;
  }

  @Override
  public void onOpen(Socket socket) {
    runOnCore(target -> target.handleOpen(socket));
  }

  @Override
  public void onMessage(Socket socket, byte[] message) {
    runOnCore(target -> target.handleMessage(socket, message));
  }

  @Override
  public void onClose(Socket socket, String cause) {
    runOnCore(target -> target.handleClose(socket, cause));
  }
}
