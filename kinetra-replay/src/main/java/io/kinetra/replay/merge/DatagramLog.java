package io.kinetra.replay.merge;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.recording.RecordedDatagram;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.Arrays;

/** The control datagrams that one process sent, or received, in order and without their content. */
public final class DatagramLog {
  /** The value of {@link #getMatch} for a datagram without a recorded counterpart. */
  public static final long NO_MATCH = -1;

  private final LongArrayList times = new LongArrayList();
  private final ObjectArrayList<NodeAddress> peers = new ObjectArrayList<>();
  private final LongArrayList hashes = new LongArrayList();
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

  void add(long localNanos, NodeAddress destination, RecordedDatagram datagram) {
    times.add(localNanos);
    peers.add(datagram.peer());
    hashes.add(
        Hashing.komihash5_0()
                .hashBytesToLong(datagram.buffer(), datagram.offset(), datagram.length())
            + destination.getDigest());
    matches.add(NO_MATCH);
  }

  public int getCount() {
    return times.size();
  }

  public long getLocalNanos(int index) {
    return times.getLong(index);
  }

  /** Returns the address at the other end. */
  public NodeAddress getPeer(int index) {
    return peers.get(index);
  }

  /** Returns a reference to the same datagram in the other end's log, or {@link #NO_MATCH}. */
  public long getMatch(int index) {
    return matches.getLong(index);
  }

  /** Returns a hash of the content and the destination. */
  long getHash(int index) {
    return hashes.getLong(index);
  }

  void clearMatches() {
    Arrays.fill(matches.elements(), NO_MATCH);
  }

  void setMatch(int index, long reference) {
    matches.set(index, reference);
  }
}
