package io.kinetra.core.data.replica;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.model.BackupPair;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.wire.CopyMessages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A host's streams: one to each member of the view that its pair or its next pair names. */
final class CopyStreams extends DataComponent {
  static final int MAX_STREAM_COUNT = 2 * BackupPair.MAX_HOLDER_COUNT;

  final AckDelayMeter delays = new AckDelayMeter(config.get(DataConfig.REQUEST_TIMEOUT));
  private final DeltaCache deltas = new DeltaCache();
  private final @Nullable CopyStream[] streams = new CopyStream[MAX_STREAM_COUNT];
  private int nextId;
  private long closedByteCount;

  CopyStreams(DataContext context) {
    super(context);
  }

  @Nullable CopyStream find(int slot) {
    for (CopyStream stream : streams) {
      if (stream != null && stream.holder.slot() == slot) {
        return stream;
      }
    }
    return null;
  }

  /** Returns the streams to those of {@code holders} that have one. */
  List<CopyStream> listStreams(List<MemberRef> holders) {
    List<CopyStream> result = new ArrayList<>(holders.size());
    for (CopyStream stream : streams) {
      if (stream != null && holders.contains(stream.holder)) {
        result.add(stream);
      }
    }
    return result;
  }

  long getSentByteCount() {
    long byteCount = closedByteCount;
    for (CopyStream stream : streams) {
      byteCount += stream == null ? 0 : stream.getSentByteCount();
    }
    return byteCount;
  }

  /** Asks {@code holder} to hold copies, unless it has a stream. */
  void open(MemberRef holder, int maxHostCount, long byteCount) {
    if (find(holder.slot()) == null) {
      int index = Arrays.asList(streams).indexOf(null);
      streams[index] = new CopyStream(context, holder, nextId, index, deltas, delays);
      sender.send(holder.slot(), new CopyMessages.OpenCopies(nextId++, maxHostCount, byteCount));
    }
  }

  /** Closes the streams whose holders pass {@code filter}; returns whether there was one. */
  boolean closeIf(Predicate<MemberRef> filter) {
    boolean hasClosed = false;
    for (CopyStream stream : streams) {
      if (stream != null && filter.test(stream.holder)) {
        hasClosed = true;
        closedByteCount += stream.getSentByteCount();
        streams[stream.index] = null;
        stream.setState(CopyStream.State.CLOSED);
        if (stream.holder.isIn(cluster.getView())) {
          sender.send(stream.holder.slot(), new CopyMessages.CloseCopies());
        }
      }
    }
    return hasClosed;
  }
}
