package io.kinetra.replay.merge;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.ControlMessageType;
import io.kinetra.recording.RecordedDatagram;
import io.kinetra.trace.NodeAddresses;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The control datagrams that one process sent, or received, in order and without their content. */
public final class DatagramLog {
  /** How far two clocks may drift apart while only repeated datagrams pass between them. */
  public static final long MAX_DRIFT_NANOS = 20_000_000;

  /** Bounds the search for a copy, in datagrams. */
  private static final int MAX_REPEAT_DISTANCE = 256;

  /** The value of {@link #getMatch} for a datagram without a recorded counterpart. */
  public static final long NO_MATCH = -1;

  private final LongArrayList times = new LongArrayList();
  private final IntArrayList peers = new IntArrayList();
  private final IntArrayList hashes = new IntArrayList();
  private final LongArrayList matches = new LongArrayList();

  /** Returns the reference to datagram {@code index} of a process. */
  static long createReference(int processIndex, int index) {
    return (long) processIndex << Integer.SIZE | index;
  }

  public static int getProcessIndex(long reference) {
    return (int) (reference >>> Integer.SIZE);
  }

  public static int getIndex(long reference) {
    return (int) reference;
  }

  /** No log holds an exit notice, because the witness that sends it has no recording. */
  public static boolean isExitNotice(RecordedDatagram datagram) {
    WireReader reader =
        new WireReader().wrap(datagram.buffer(), datagram.offset(), datagram.length());
    try {
      return new DatagramHeader().tryRead(reader)
          && ControlMessageType.read(reader) == ControlMessageType.EXIT_NOTICE;
    } catch (MalformedMessageException e) {
      return false; // Another build has recorded it.
    }
  }

  void add(long localNanos, int peer, RecordedDatagram datagram) {
    times.add(localNanos);
    peers.add(peer);
    hashes.add(
        (int)
            Hashing.komihash5_0()
                .hashBytesToLong(datagram.buffer(), datagram.offset(), datagram.length()));
  }

  /** Ends the additions, and replaces each peer by the node at its index in {@code nodes}. */
  void finish(int[] nodes) {
    times.trim();
    peers.trim();
    hashes.trim();
    peers.replaceAll((IntUnaryOperator) peer -> nodes[peer]);
    matches.size(times.size());
    clearMatches();
  }

  /** Returns whether the datagram at {@code index} has a later copy within {@code lengthNanos}. */
  public boolean isRepeatedWithin(int index, long lengthNanos) {
    int endIndex = Math.min(getCount(), index + MAX_REPEAT_DISTANCE);
    for (int next = index + 1;
        next < endIndex && getLocalNanos(next) - getLocalNanos(index) <= lengthNanos;
        next++) {
      if (getHash(next) == getHash(index) && getPeer(next) == getPeer(index)) {
        return true;
      }
    }
    return false;
  }

  public int getCount() {
    return times.size();
  }

  public long getLocalNanos(int index) {
    return times.getLong(index);
  }

  /** Returns the index of the first datagram at or after {@code localNanos}, or the count. */
  int findFirstIndex(long localNanos) {
    int index = LongArrays.binarySearch(times.elements(), 0, times.size(), localNanos);
    while (index > 0 && times.getLong(index - 1) == localNanos) {
      index--;
    }
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the node at the other end, or {@link NodeAddresses#NO_NODE}. */
  public int getPeer(int index) {
    return peers.getInt(index);
  }

  /** Returns a reference to the same datagram in the other end's log, or {@link #NO_MATCH}. */
  public long getMatch(int index) {
    return matches.getLong(index);
  }

  /** Returns a hash of the content. */
  int getHash(int index) {
    return hashes.getInt(index);
  }

  void clearMatches() {
    Arrays.fill(matches.elements(), NO_MATCH);
  }

  void setMatch(int index, long reference) {
    matches.set(index, reference);
  }
}
