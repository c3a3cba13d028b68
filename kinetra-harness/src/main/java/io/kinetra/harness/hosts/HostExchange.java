package io.kinetra.harness.hosts;

import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.support.DaemonThreads;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Coordinates several hosts by repeating {@link Beacon}s over UDP, so that loss, a partition or a
 * vanished host never blocks a run that has started. Host 0 leads: the others report their phase to
 * it and learn the clock, the common phase and the start time. Once the start is decided any host
 * answers, so a replaced machine, even host 0, can join the run in progress.
 */
public final class HostExchange implements Coordination {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostExchange.class);
  private static final long FAST_INTERVAL_MILLIS = 10;
  private static final long SLOW_INTERVAL_MILLIS = 100;

  /** How long host 0 looks for a run in progress before it leads a new one. */
  private static final long DISCOVERY_NANOS = 1_000_000_000;

  private static final int CLOSE_TIMEOUT_SECONDS = 5;
  private static final int NO_HOST = -1;

  private final HostList hosts;
  private final long fingerprint;
  private final Mac mac;
  private final DatagramSocket socket;
  private final long nonce = new SecureRandom().nextLong() | 1;
  private final long createdNanos = System.nanoTime();
  private final ClockEstimate clock = new ClockEstimate();
  private final Phase[] phasesByHost;
  private final ScheduledExecutorService sender =
      Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("exchange-sender"));
  private final ExecutorService receiver =
      Executors.newSingleThreadExecutor(DaemonThreads.createFactory("exchange-receiver"));
  private int sourceHost = NO_HOST;
  private int mismatchedHost = NO_HOST;
  private long sourceNonce;
  private long tickCount;
  private long runId;
  private long lastRequestNanos = createdNanos;
  private Phase commonPhase = Phase.ABSENT;
  private long startNanos = UNDECIDED;

  private HostExchange(HostList hosts, KeyRing keys, long fingerprint) throws IOException {
    this.hosts = hosts;
    this.fingerprint = fingerprint;
    this.mac = Beacon.createMac(keys);
    this.phasesByHost = new Phase[hosts.getHostCount()];
    Arrays.fill(phasesByHost, Phase.ABSENT);
    NodeAddress address = hosts.getExchangeAddress(hosts.ownIndex());
    try {
      socket = new DatagramSocket(HostPort.toSocketAddress(address));
    } catch (BindException e) {
      throw new BadInputException(
          "--host-index " + hosts.ownIndex() + ": cannot bind " + address + ": " + e.getMessage(),
          e);
    }
  }

  /**
   * Returns once this host shares the run's clock.
   *
   * @param fingerprint must be equal on all hosts
   */
  public static HostExchange connect(
      HostList hosts, KeyRing keys, long fingerprint, Duration timeout)
      throws IOException, InterruptedException {
    HostExchange exchange = new HostExchange(hosts, keys, fingerprint);
    try {
      exchange.receiver.execute(exchange::receiveUntilClosed);
      var unused =
          exchange.sender.scheduleWithFixedDelay(
              exchange::sendRequests, 0, FAST_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      exchange.waitUntilConnected(timeout);
      return exchange;
    } catch (IOException | InterruptedException | RuntimeException e) {
      exchange.close();
      throw e;
    }
  }

  private synchronized void waitUntilConnected(Duration timeout)
      throws IOException, InterruptedException {
    while (!isConnected()) {
      long elapsedNanos = System.nanoTime() - createdNanos;
      if (mismatchedHost != NO_HOST) {
        throw new BadInputException(
            "host "
                + mismatchedHost
                + " runs another scenario, seed or host list; give every host the same arguments apart from --host-index");
      } else if (hosts.ownIndex() == 0 && sourceHost == NO_HOST && elapsedNanos > DISCOVERY_NANOS) {
        sourceHost = 0;
        runId = nonce;
      } else if (elapsedNanos > timeout.toNanos()) {
        throw new IOException(
            "host 0 at "
                + hosts.getExchangeAddress(0)
                + " did not answer within "
                + timeout.toSeconds()
                + " s; it must run, be reachable over UDP and have the same key file");
      } else {
        wait(FAST_INTERVAL_MILLIS);
      }
    }
    report(Phase.CONNECTED);
  }

  private boolean isConnected() {
    return isLeader() || clock.isFixed();
  }

  private synchronized void sendRequests() {
    boolean isSlowTick = tickCount++ % (SLOW_INTERVAL_MILLIS / FAST_INTERVAL_MILLIS) == 0;
    for (int host = 0; host < hosts.getHostCount(); host++) {
      boolean isDue =
          host == sourceHost ? isSlowTick || !clock.isFixed() : isSlowTick && sourceHost == NO_HOST;
      if (isDue && host != hosts.ownIndex()) {
        send(
            host,
            new Beacon(
                false,
                hosts.ownIndex(),
                fingerprint,
                runId,
                phasesByHost[hosts.ownIndex()],
                nonce,
                0,
                System.nanoTime(),
                0,
                0,
                UNDECIDED));
      }
    }
  }

  private void send(int host, Beacon beacon) {
    byte[] bytes = beacon.encode(mac);
    try {
      socket.send(
          new DatagramPacket(
              bytes, bytes.length, HostPort.toSocketAddress(hosts.getExchangeAddress(host))));
    } catch (IOException e) {
      LOGGER.debug("A beacon to host {} is lost and will be repeated", host, e);
    }
  }

  private void receiveUntilClosed() {
    DatagramPacket packet = new DatagramPacket(new byte[Beacon.MAX_LENGTH], Beacon.MAX_LENGTH);
    while (!socket.isClosed()) {
      try {
        socket.receive(packet);
        handlePacket(packet, System.nanoTime());
      } catch (IOException e) {
        LOGGER.debug("Receiving a beacon failed", e);
      }
    }
  }

  private synchronized void handlePacket(DatagramPacket packet, long receivedNanos) {
    Beacon beacon = Beacon.decode(packet.getData(), packet.getLength(), mac);
    if (beacon == null || beacon.host() >= hosts.getHostCount()) {
      return;
    }
    if (!beacon.isReply()) {
      handleRequest(beacon);
    } else if (beacon.nonce() == nonce
        && beacon.requestNanos() - lastRequestNanos > 0
        && !isLeader()) {
      handleReply(beacon, receivedNanos);
    }
  }

  private void handleRequest(Beacon request) {
    if (isLeader()
        && request.runId() == runId
        && phasesByHost[request.host()] != Phase.FAILED
        && (request.phase() == Phase.FAILED
            || request.phase().compareTo(phasesByHost[request.host()]) > 0)) {
      phasesByHost[request.host()] = request.phase();
    }
    if (isLeader() || isConnected() && startNanos != UNDECIDED) {
      send(
          request.host(),
          new Beacon(
              true,
              hosts.ownIndex(),
              fingerprint,
              runId,
              getCommonPhase(),
              request.nonce(),
              nonce,
              request.requestNanos(),
              getRunNanos(),
              getClockErrorNanos(),
              startNanos));
    }
  }

  private void handleReply(Beacon reply, long receivedNanos) {
    if (reply.fingerprint() != fingerprint) {
      mismatchedHost = reply.host();
    } else if (sourceHost == NO_HOST || reply.responderNonce() == sourceNonce) {
      // A replacement of the source may have taken its time from this host, so it is no reference.
      sourceNonce = reply.responderNonce();
      sourceHost = reply.host();
      runId = reply.runId();
      lastRequestNanos = reply.requestNanos();
      commonPhase = reply.phase();
      startNanos = Math.max(startNanos, reply.startNanos());
      clock.addSample(
          reply.requestNanos(), receivedNanos, reply.runNanos(), reply.clockErrorNanos());
    }
  }

  @Override
  public synchronized long getOriginNanos() {
    return isLeader() ? createdNanos : clock.getOriginNanos();
  }

  @Override
  public synchronized long getClockErrorNanos() {
    return isLeader() ? 0 : clock.getErrorNanos();
  }

  @Override
  public synchronized boolean isLeader() {
    return sourceHost == hosts.ownIndex();
  }

  @Override
  public synchronized void report(Phase phase) {
    phasesByHost[hosts.ownIndex()] = phase;
  }

  @Override
  public synchronized Phase getCommonPhase() {
    if (startNanos != UNDECIDED) {
      return Phase.REGISTERED;
    }
    return isLeader() ? Collections.min(Arrays.asList(phasesByHost)) : commonPhase;
  }

  @Override
  public synchronized List<Integer> findHostsBelow(Phase phase) {
    return IntStream.range(1, isLeader() ? phasesByHost.length : 0)
        .filter(host -> phasesByHost[host].compareTo(phase) < 0)
        .boxed()
        .toList();
  }

  @Override
  public synchronized void decideStart(long runNanos) {
    startNanos = runNanos;
  }

  @Override
  public synchronized long getStartNanos() {
    return startNanos;
  }

  /** Ends the exchange; after a failure it first lets the other hosts hear of that. */
  @Override
  public void close() {
    if (hasFailed()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5 * SLOW_INTERVAL_MILLIS));
    }
    socket.close();
    // The kernel releases the port only when the last thread has returned from the socket.
    DaemonThreads.shutDown(sender, CLOSE_TIMEOUT_SECONDS);
    DaemonThreads.shutDown(receiver, CLOSE_TIMEOUT_SECONDS);
  }

  private synchronized boolean hasFailed() {
    return phasesByHost[hosts.ownIndex()] == Phase.FAILED;
  }
}
