package io.kinetra.core.data.replica;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The acks that confirm a record at present: one from the pair, and one from the next pair (rule
 * 6). Any such set of holders meets the pair of whichever view removes the host.
 */
final class Quorum {
  /** The quorum of a host without a pair. */
  static final Quorum EMPTY = new Quorum(List.of());

  /** For each pair that is not empty, the streams to its holders that are in the view. */
  private final CopyStream[][] pairs;

  /** Every stream of {@link #pairs}, once. */
  final CopyStream[] streams;

  Quorum(List<List<CopyStream>> streamsByPair) {
    pairs =
        streamsByPair.stream()
            .map(pair -> pair.toArray(CopyStream[]::new))
            .toArray(CopyStream[][]::new);
    streams = Stream.of(pairs).flatMap(Stream::of).distinct().toArray(CopyStream[]::new);
  }

  /** Returns the highest record of {@code copy} that is confirmed, or null. */
  @Nullable ReplicaRecord findConfirmed(HostedCopy copy) {
    ReplicaRecord confirmed = copy.newest;
    for (CopyStream[] pair : pairs) {
      ReplicaRecord highest = null;
      for (CopyStream stream : pair) {
        ReplicaRecord acked = copy.getProgress(stream).acked;
        highest = acked != null && acked.isNewerThan(highest) ? acked : highest;
      }
      if (highest == null) {
        return null;
      }
      confirmed = confirmed.isNewerThan(highest) ? highest : confirmed;
    }
    return confirmed;
  }

  /** Returns whether every holder has acknowledged the newest record of {@code copy}. */
  boolean hasEveryHolder(HostedCopy copy) {
    for (CopyStream stream : streams) {
      if (!copy.getProgress(stream).hasNewest()) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether all remaining holders of one pair have refused the newest record. */
  boolean isRefused(HostedCopy copy) {
    for (CopyStream[] pair : pairs) {
      boolean isRefused = pair.length > 0;
      for (CopyStream stream : pair) {
        isRefused &= copy.getProgress(stream).hasRefusedNewest();
      }
      if (isRefused) {
        return true;
      }
    }
    return false;
  }
}
