package io.kinetra.node.security;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the content of authentic, fresh {@link Envelope}s to a loop and reports all others. Only
 * an authentic datagram creates or changes state.
 */
public final class DecryptingLoop implements Loop {
  private static final int MAX_SOURCE_COUNT = 1 << 14;
  static final int MAX_SESSIONS_PER_SOURCE = 8;

  private final class Session {
    final byte[] header;
    final GcmCipher cipher;
    final ReplayWindow window = new ReplayWindow();

    Session(ClusterKey key, byte[] buffer, int offset, int headerLength) {
      header = Arrays.copyOfRange(buffer, offset, offset + headerLength - Integer.BYTES);
      cipher = ciphers.createCipher(Envelope.deriveSessionKey(key, channel, header));
    }

    boolean matchesHeader(byte[] buffer, int offset) {
      return Arrays.equals(header, 0, header.length, buffer, offset, offset + header.length);
    }
  }

  private final long streamId;
  private final Channel channel;
  private final Supplier<KeyRing> keyRing;
  private final GcmCipher.Factory ciphers;
  private final EventSink events;
  private final Loop next;
  private final byte[] plaintext = new byte[Transport.JUMBO_DATAGRAM_LENGTH];

  /** Sources in the order of their latest new session; each list has its latest used one first. */
  private final Object2ObjectLinkedOpenHashMap<NodeAddress, List<Session>> sessionsBySource =
      new Object2ObjectLinkedOpenHashMap<>();

  /** Creates the receiver of the node at {@code address}; rejections go to {@code events}. */
  public DecryptingLoop(
      NodeAddress address,
      Channel channel,
      Supplier<KeyRing> keyRing,
      GcmCipher.Factory ciphers,
      EventSink events,
      Loop next) {
    streamId = address.getDigest();
    this.channel = channel;
    this.keyRing = keyRing;
    this.ciphers = ciphers;
    this.events = events;
    this.next = next;
  }

  @Override
  public void handleDatagram(
      long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    RejectReason reason = tryDeliver(nowNanos, buffer, offset, length);
    if (reason != null) {
      events.onDatagramRejected(nowNanos, source, reason);
    }
  }

  private @Nullable RejectReason tryDeliver(long nowNanos, byte[] buffer, int offset, int length) {
    int headerLength = Envelope.readHeaderLength(buffer, offset, length);
    if (headerLength < 0) {
      byte[] decoded = Envelope.tryDecodeText(buffer, offset, length);
      return decoded == null
          ? RejectReason.UNAUTHENTICATED
          : tryDeliver(nowNanos, decoded, 0, decoded.length);
    }
    ClusterKey key = keyRing.get().findKey(Envelope.readKeyId(buffer, offset));
    if (key == null) {
      return RejectReason.UNAUTHENTICATED;
    }
    NodeAddress source = Envelope.readSource(buffer, offset, length);
    List<Session> sessions = sessionsBySource.getOrDefault(source, List.of());
    int index = findSession(sessions, buffer, offset);
    Session session =
        index >= 0 ? sessions.get(index) : new Session(key, buffer, offset, headerLength);
    long counter = Envelope.readCounter(buffer, offset, headerLength);
    int plaintextLength =
        session.cipher.decrypt(
            streamId, counter, buffer, offset + headerLength, length - headerLength, plaintext);
    if (plaintextLength < 0) {
      return RejectReason.UNAUTHENTICATED;
    }
    if (!session.window.tryAccept(counter)) {
      return RejectReason.REPLAYED;
    }
    if (index != 0) {
      moveToFront(source, sessions, session);
    }
    next.handleDatagram(nowNanos, source, plaintext, 0, plaintextLength);
    return null;
  }

  private static int findSession(List<Session> sessions, byte[] buffer, int offset) {
    for (int i = 0; i < sessions.size(); i++) {
      if (sessions.get(i).matchesHeader(buffer, offset)) {
        return i;
      }
    }
    return -1;
  }

  private void moveToFront(NodeAddress source, List<Session> sessions, Session session) {
    List<Session> reordered = new ArrayList<>(sessions);
    reordered.remove(session);
    reordered.add(0, session);
    if (reordered.size() > MAX_SESSIONS_PER_SOURCE) {
      reordered.remove(MAX_SESSIONS_PER_SOURCE);
    }
    sessionsBySource.putAndMoveToLast(source, reordered);
    if (sessionsBySource.size() > MAX_SOURCE_COUNT) {
      sessionsBySource.removeFirst();
    }
  }

  @Override
  public void poll(long nowNanos) {
    next.poll(nowNanos);
  }

  @Override
  public long getNextDeadlineNanos() {
    return next.getNextDeadlineNanos();
  }
}
