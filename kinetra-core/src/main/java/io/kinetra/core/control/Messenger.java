package io.kinetra.core.control;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.control.membership.Membership;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.EpochMessage;
import io.kinetra.core.wire.Fragment;
import io.kinetra.core.wire.RecoveryMessages.InEpoch;
import io.kinetra.core.wire.RecoveryMessages.StateRequest;
import io.kinetra.core.wire.ViewMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes and sends control messages, and paces those that go to many nodes. A {@link ViewMessage}
 * carries the sender's incarnation. The others carry generation 0: they are valid from any process
 * of the cluster, also one that the receiver marked dead during a split.
 */
public final class Messenger {
  private static final int FRAGMENT_CONTENT_LENGTH = Transport.BASE_DATAGRAM_LENGTH - 40;
  private static final int DATAGRAM_OVERHEAD_BYTES = 64;
  private static final long BURST_NANOS = 2 * Durations.MILLISECOND;

  private final Transport transport;
  private final Membership membership;
  private final ControlConfig config;
  private final long sendBytesPerSecond;
  private final WireWriter writer = new WireWriter();
  private long clusterId;
  private int generation;
  private int recoveryEpoch;
  private long storeEpochNumber;
  private int wireVersion = WireVersions.OLDEST_ACTIVE;

  /** The time at which the paced bytes sent so far would have left at the configured rate. */
  private long pacedUntilNanos;

  public Messenger(Transport transport, Membership membership, ControlConfig config) {
    this.transport = transport;
    this.membership = membership;
    sendBytesPerSecond = config.getKeys().get(ControlConfig.SEND_RATE);
    this.config = config;
  }

  /** Sets the cluster that this process belongs to or is joining. */
  public void setClusterId(long newClusterId) {
    clusterId = newClusterId;
  }

  public void setGeneration(int newGeneration) {
    generation = newGeneration;
  }

  /** Sets the active version, as far as this process knows it. */
  public void setWireVersion(int version) {
    wireVersion = version;
  }

  public void setRecoveryEpoch(int epoch) {
    recoveryEpoch = epoch;
  }

  public void setStoreEpochNumber(long number) {
    storeEpochNumber = number;
  }

  /** Sends {@code message} once, in fragments if it exceeds a datagram. */
  public void send(NodeAddress destination, ControlMessage message) {
    sendWithoutEpoch(
        destination,
        recoveryEpoch != 0 && message instanceof EpochMessage content
            ? new InEpoch(recoveryEpoch, storeEpochNumber, content)
            : message);
  }

  /** Like {@link #send}, for a receiver that may not support wire version 6. */
  public void sendWithoutEpoch(NodeAddress destination, ControlMessage message) {
    writeDatagram(message, message);
    if (writer.getLength() <= Transport.BASE_DATAGRAM_LENGTH) {
      transport.send(destination, writer.getBuffer(), 0, writer.getLength());
    } else {
      encode(message)
          .forEach(datagram -> transport.send(destination, datagram, 0, datagram.length));
    }
  }

  /** Returns the datagrams of {@code message}. */
  List<byte[]> encode(ControlMessage message) {
    int headerLength = writeDatagram(message, message);
    List<byte[]> datagrams = new ArrayList<>();
    if (writer.getLength() <= Transport.BASE_DATAGRAM_LENGTH) {
      datagrams.add(writer.toByteArray());
      return datagrams;
    }
    byte[] body = Arrays.copyOfRange(writer.getBuffer(), headerLength, writer.getLength());
    long hash = Hashing.komihash5_0().hashBytesToLong(body);
    int count = (body.length + FRAGMENT_CONTENT_LENGTH - 1) / FRAGMENT_CONTENT_LENGTH;
    for (int index = 0; index < count; index++) {
      int offset = index * FRAGMENT_CONTENT_LENGTH;
      int length = Math.min(FRAGMENT_CONTENT_LENGTH, body.length - offset);
      writeDatagram(
          new Fragment(hash, index, count, Arrays.copyOfRange(body, offset, offset + length)),
          message);
      datagrams.add(writer.toByteArray());
    }
    return datagrams;
  }

  /** Sends {@code datagrams} unless the send rate is exhausted, and returns whether it did. */
  boolean trySendPaced(long nowNanos, NodeAddress destination, List<byte[]> datagrams) {
    if (pacedUntilNanos > nowNanos + BURST_NANOS) {
      return false;
    }
    pacedUntilNanos = Math.max(pacedUntilNanos, nowNanos);
    for (byte[] datagram : datagrams) {
      transport.send(destination, datagram, 0, datagram.length);
      pacedUntilNanos +=
          (datagram.length + DATAGRAM_OVERHEAD_BYTES) * Durations.SECOND / sendBytesPerSecond;
    }
    return true;
  }

  long shortenRetry(long defaultNanos) {
    return config.getTimeouts().shortenRetry(defaultNanos);
  }

  /** Returns when a refused paced send should be repeated. */
  long getPacingDeadlineNanos() {
    return pacedUntilNanos - BURST_NANOS * 3 / 4;
  }

  /** Writes {@code message}, which is or is part of {@code whole}; returns the header's length. */
  private int writeDatagram(ControlMessage message, ControlMessage whole) {
    boolean hasIncarnation = whole instanceof ViewMessage;
    DatagramHeader.write(
        writer.clear(),
        hasIncarnation ? wireVersion : WireVersions.OLDEST,
        clusterId,
        hasIncarnation ? generation : 0,
        hasIncarnation ? membership.getTable().getOwnRefutation() : 0);
    int headerLength = writer.getLength();
    message.writeWithType(writer.setWireVersion(selectLayoutVersion(whole)));
    return headerLength;
  }

  /** A recovery needs the answer of every disk, also from a process that cannot join its view. */
  private int selectLayoutVersion(ControlMessage message) {
    return message instanceof StateRequest request && request.survivors().isEmpty()
        ? WireVersions.OLDEST
        : wireVersion;
  }
}
