package io.kinetra.core.data.migration;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Envelope;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * For each caller whose last message to one actor was {@link Envelope#OVERTAKING}, that message's
 * first id. Only faults cause such messages, so most actors have no watermarks. They move with the
 * actor.
 */
final class Watermarks {
  private static final byte[] NO_BYTES = {};

  private final Long2LongOpenHashMap firstIds = new Long2LongOpenHashMap(1);

  static @Nullable Watermarks decode(byte[] bytes) {
    Watermarks watermarks = new Watermarks();
    WireReader reader = new WireReader().wrap(bytes);
    while (reader.getRemaining() > 0) {
      watermarks.firstIds.put(reader.readVarLong(), reader.readVarLong());
    }
    return watermarks.isEmpty() ? null : watermarks;
  }

  /** Encodes the watermarks of the callers that are still in {@code view}. */
  static byte[] encode(@Nullable Watermarks watermarks, View view) {
    if (watermarks == null) {
      return NO_BYTES;
    }
    WireWriter writer = new WireWriter(0);
    for (Long2LongMap.Entry entry : watermarks.firstIds.long2LongEntrySet()) {
      if (entry.getLongKey() == getCallerKey(view, (int) entry.getLongKey())) {
        writer.writeVarLong(entry.getLongKey()).writeVarLong(entry.getLongValue());
      }
    }
    return writer.toByteArray();
  }

  boolean isEmpty() {
    return firstIds.isEmpty();
  }

  /** Returns false if a later message of the caller in {@code slot} has been accepted. */
  boolean tryAccept(View view, int slot, Envelope envelope) {
    long callerKey = getCallerKey(view, slot);
    if (envelope.firstId() < firstIds.get(callerKey)) {
      return false;
    }
    if (envelope.hasFlag(Envelope.OVERTAKING)) {
      firstIds.put(callerKey, envelope.firstId());
    } else {
      firstIds.remove(callerKey);
    }
    return true;
  }

  private static long getCallerKey(View view, int slot) {
    return (long) view.getGeneration(slot) << Integer.SIZE | slot;
  }
}
