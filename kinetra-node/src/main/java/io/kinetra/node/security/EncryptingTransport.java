package io.kinetra.node.security;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.security.SecureRandom;
import java.util.function.Supplier;

/**
 * Wraps each datagram of one loop in an {@link Envelope}. A session has a random id and therefore
 * its own key, so no nonce repeats across processes, restarts or channels, whatever the disk holds.
 */
public final class EncryptingTransport implements Transport {
  /** Keeps the data under one key far below GCM's limit: about 3 hours at 100,000 datagrams/s. */
  private static final long MAX_SESSION_DATAGRAM_COUNT = 1L << 30;

  /** Bounds the counter table of a process that outlives many peers' addresses. */
  private static final int MAX_DESTINATION_COUNT = 1 << 15;

  private final NodeAddress address;
  private final Channel channel;
  private final Supplier<KeyRing> keyRing;
  private final GcmCipher.Factory ciphers;
  private final Transport downstream;
  private final SecureRandom random = new SecureRandom();
  private final byte[] envelope = new byte[Envelope.MAX_LENGTH];

  /** Destinations with equal digests share a counter, so no nonce repeats. */
  private final Long2LongOpenHashMap countersByDestination = new Long2LongOpenHashMap();

  private GcmCipher cipher;
  private int headerLength;
  private long datagramCount;

  /** Creates the sender of the node at {@code address}; it follows the ring's current primary. */
  public EncryptingTransport(
      NodeAddress address,
      Channel channel,
      Supplier<KeyRing> keyRing,
      GcmCipher.Factory ciphers,
      Transport downstream) {
    this.address = address;
    this.channel = channel;
    this.keyRing = keyRing;
    this.ciphers = ciphers;
    this.downstream = downstream;
    cipher = startSession(keyRing.get().getPrimary());
  }

  @Override
  public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
    ClusterKey primary = keyRing.get().getPrimary();
    if (primary.getId() != Envelope.readKeyId(envelope, 0)
        || datagramCount == MAX_SESSION_DATAGRAM_COUNT
        || countersByDestination.size() == MAX_DESTINATION_COUNT) {
      cipher = startSession(primary);
    }
    datagramCount++;
    long streamId = destination.getDigest();
    long counter = countersByDestination.addTo(streamId, 1);
    Envelope.writeCounter(envelope, headerLength, counter);
    int ciphertextLength =
        cipher.encrypt(streamId, counter, buffer, offset, length, envelope, headerLength);
    downstream.send(destination, envelope, 0, headerLength + ciphertextLength);
  }

  private GcmCipher startSession(ClusterKey key) {
    byte[] sessionId = new byte[Envelope.SESSION_ID_LENGTH];
    random.nextBytes(sessionId);
    byte[] header = Envelope.createSessionHeader(key, sessionId, address);
    System.arraycopy(header, 0, envelope, 0, header.length);
    headerLength = header.length + Integer.BYTES;
    countersByDestination.clear();
    datagramCount = 0;
    return ciphers.createCipher(Envelope.deriveSessionKey(key, channel, header));
  }
}
