package io.kinetra.core.event;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The cluster of an installed view, and the views that it descends from.
 *
 * @param clusterId 0 if unknown, as in the output of release 0.3.0
 * @param ancestorIds consecutive ancestors from the parent on, as far as the node knows them; the
 *     view of a founding or a recovery has none
 */
public record ViewOrigin(long clusterId, List<Long> ancestorIds) {
  public static final ViewOrigin UNKNOWN = new ViewOrigin(0, List.of());

  private static final int MAX_ANCESTOR_COUNT = 64;

  /** Reads the fields at the end of a record, which earlier releases did not write. */
  public static ViewOrigin read(WireReader reader) {
    return reader.getRemaining() == 0
        ? UNKNOWN
        : new ViewOrigin(reader.readLong(), reader.readList(WireReader::readLong));
  }

  public WireWriter write(WireWriter writer) {
    writer.writeLong(clusterId).writeVarLong(ancestorIds.size());
    ancestorIds.forEach(writer::writeLong);
    return writer;
  }

  /**
   * Appends the ancestors in {@code earlier}, the origin of {@code earlierId}, if it is the last.
   */
  public ViewOrigin extend(long earlierId, ViewOrigin earlier) {
    if (ancestorIds.isEmpty() || ancestorIds.get(ancestorIds.size() - 1) != earlierId) {
      return this;
    }
    return new ViewOrigin(
        clusterId,
        Stream.concat(ancestorIds.stream(), earlier.ancestorIds.stream())
            .limit(MAX_ANCESTOR_COUNT)
            .toList());
  }
}
