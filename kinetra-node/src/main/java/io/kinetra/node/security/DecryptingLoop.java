package io.kinetra.node.security;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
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

    Session(ClusterKey key, byte[] buffer, int offset) {
      header = Arrays.copyOfRange(buffer, offset, offset + Envelope.SESSION_HEADER_LENGTH);
      cipher = ciphers.createCipher(Envelope.deriveSessionKey(key, channel, buffer, offset));
    }

    boolean matchesHeader(byte[] buffer, int offset) {
      return Arrays.equals(header, 0, header.length, buffer, offset, offset + header.length);
    }
  }

  private final long address;
  private final Channel channel;
  private final Supplier<KeyRing> keyRing;
  private final GcmCipher.Factory ciphers;
  private final EventSink events;
  private final Loop next;
  private final byte[] plaintext = new byte[Transport.MAX_DATAGRAM_LENGTH];

  /** Sources in the order of their latest new session; each list has its latest used one first. */
  private final Long2ObjectLinkedOpenHashMap<List<Session>> sessionsBySource =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Creates the receiver of the node at {@code address}; rejections go to {@code events}. */
  public DecryptingLoop(
      long address,
      Channel channel,
      Supplier<KeyRing> keyRing,
      GcmCipher.Factory ciphers,
      EventSink events,
      Loop next) {
    this.address = address;
    this.channel = channel;
    this.keyRing = keyRing;
    this.ciphers = ciphers;
    this.events = events;
    this.next = next;
  }

  @Override
  public void handleDatagram(long nowNanos, long source, byte[] buffer, int offset, int length) {
    RejectReason reason = tryDeliver(nowNanos, buffer, offset, length);
    if (reason != null) {
      events.onDatagramRejected(nowNanos, source, reason);
    }
  }

  private @Nullable RejectReason tryDeliver(long nowNanos, byte[] buffer, int offset, int length) {
    if (length < Envelope.OVERHEAD
        || length > Envelope.MAX_LENGTH
        || buffer[offset] != (byte) Envelope.FORMAT) {
      return RejectReason.UNAUTHENTICATED;
    }
    ClusterKey key = keyRing.get().findKey(Envelope.readKeyId(buffer, offset));
    if (key == null) {
      return RejectReason.UNAUTHENTICATED;
    }
    long source = Envelope.readSource(buffer, offset, length);
    List<Session> sessions = sessionsBySource.getOrDefault(source, List.of());
    int index = findSession(sessions, buffer, offset);
    Session session = index >= 0 ? sessions.get(index) : new Session(key, buffer, offset);
    long counter = Envelope.readCounter(buffer, offset);
    int plaintextLength =
        session.cipher.decrypt(
            address,
            counter,
            buffer,
            offset + Envelope.HEADER_LENGTH,
            length - Envelope.HEADER_LENGTH,
            plaintext);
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

  private void moveToFront(long source, List<Session> sessions, Session session) {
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
