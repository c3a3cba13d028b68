package io.kinetra.store;

import io.kinetra.api.BatchEffectHandler;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.PartialBatchException;
import io.kinetra.core.actor.InputSessions;
import io.kinetra.core.actor.ReplicaEffects.LoadedRow;
import io.kinetra.core.actor.ReplicaEffects.Row;
import io.kinetra.core.actor.ReplicaEffects.RowClaim;
import io.kinetra.core.actor.ReplicaEffects.RowWrite;
import io.kinetra.core.actor.ReplicaEffects.WrittenRow;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.WakeUp;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of replicated actors. A complete row is an ordinary checkpoint. An open one has
 * the layout of a {@link StoredState} of the version {@link StoredState#OPEN_VERSION}, which no
 * other reader accepts: the state; that version; the token and the sequence (varints); the footer.
 */
final class ReplicaRows {
  static final byte[] NO_BYTES = {};
  static final Codec<WakeUp> WAKE_UP_CODEC = Codecs.forType(WakeUp.class);

  private ReplicaRows() {}

  static BatchEffectHandler<RowClaim, LoadedRow> createLoader(CheckpointStore store) {
    return claims -> {
      try {
        return decodeRows(store.loadAll(claims.stream().map(ReplicaRows::toWriter).toList()));
      } catch (PartialBatchException partial) {
        throw new PartialBatchException(
            decodeRows(partial.getResults()),
            (Exception) Objects.requireNonNull(partial.getCause()));
      }
    };
  }

  static BatchEffectHandler<RowWrite, WrittenRow> createWriter(
      CheckpointStore store, boolean hasWakeUps) {
    return rowWrites -> {
      List<RowWakeUp> wakeUps = rowWrites.stream().map(RowWakeUp::derive).toList();
      List<Write> writes = new ArrayList<>(rowWrites.size());
      for (RowWrite write : rowWrites) {
        WakeUp wakeUp = hasWakeUps ? wakeUps.get(writes.size()).wakeUp() : null;
        writes.add(
            new Write(
                toWriter(write.claim()), write.writeNumber(), encodeRow(write.row()), wakeUp));
      }
      try {
        return createResults(store.saveAll(writes), wakeUps);
      } catch (PartialBatchException partial) {
        throw new PartialBatchException(
            createResults(partial.getResults(), wakeUps),
            (Exception) Objects.requireNonNull(partial.getCause()));
      }
    };
  }

  static Row decodeRow(byte @Nullable [] bytes) {
    if (bytes == null) {
      return new Row(0, 0, NO_BYTES);
    } else if (StoredState.hasFooter(bytes)) {
      WireReader trailer = StoredState.openTrailer(bytes);
      int stateLength = trailer.getPosition();
      if (trailer.readUnsignedByte() == StoredState.OPEN_VERSION) {
        return new Row(
            trailer.readVarLong(),
            trailer.readVarLong(),
            new WireReader().wrap(bytes).readRawBytes(stateLength));
      }
    }
    // A value without a footer can be empty, which would stand for an absent state.
    return new Row(0, 0, bytes.length == 0 ? StoredState.fromBytes(bytes).toBytes() : bytes);
  }

  static byte @Nullable [] encodeRow(Row row) {
    byte[] state = row.state();
    if (!row.isOpen()) {
      return toNullable(state);
    }
    return StoredState.finishLayout(
        new WireWriter(state.length + 64)
            .writeRawBytes(state, 0, state.length)
            .writeByte(StoredState.OPEN_VERSION)
            .writeVarLong(row.token())
            .writeVarLong(row.sequence()),
        state.length);
  }

  /** Returns {@code state} itself if this release cannot read it, so that it is still written. */
  static byte[] markSendersInDoubt(byte[] state, long nowSeconds, long acceptedNumber) {
    try {
      StoredState stored = state.length == 0 ? StoredState.DELETED : StoredState.fromBytes(state);
      return stored.withSendersInDoubt(nowSeconds, acceptedNumber).toBytes();
    } catch (IncompatibleSchemaException | MalformedMessageException unreadable) {
      return state;
    }
  }

  static byte @Nullable [] toNullable(byte[] state) {
    return state.length == 0 ? null : state;
  }

  /** See {@link LoadedRow#isNew}. An application's store may return any token to an owner. */
  private static long encodeClaimToken(Loaded loaded) {
    if (!loaded.isOwner()) {
      return loaded.fencingToken();
    }
    return loaded.isNew() ? 0 : -1;
  }

  private static LoadedRow decodeLoaded(Loaded loaded) {
    Row row = decodeRow(loaded.state());
    return new LoadedRow(
        loaded.isOwner(),
        encodeClaimToken(loaded),
        row,
        row.isOpen() ? encodeDeletedState(row.state()) : NO_BYTES);
  }

  /**
   * An operator's deletion keeps what {@code deleteState} does: payments under way, and what
   * removes duplicates.
   */
  private static byte[] encodeDeletedState(byte[] state) {
    StoredStreams streams;
    try {
      streams = StoredState.fromBytes(state).streams();
    } catch (IncompatibleSchemaException laterFormat) {
      return NO_BYTES; // It must not fail the other rows of its batch.
    }
    InputSessions sessions = new InputSessions();
    sessions.replaceAll(streams.sessions());
    sessions.endClientSessions();
    StoredStreams kept = new StoredStreams(sessions.toBytes(), streams.outbox(), true, true);
    return kept.getLength() == 0
        ? NO_BYTES
        : Objects.requireNonNull(kept.toDeletedState()).toBytes();
  }

  private static List<LoadedRow> decodeRows(List<?> results) {
    return results.stream()
        .map(result -> result instanceof Loaded loaded ? decodeLoaded(loaded) : null)
        .toList();
  }

  private static List<WrittenRow> createResults(List<?> results, List<RowWakeUp> wakeUps) {
    return IntStream.range(0, results.size())
        .mapToObj(
            index ->
                results.get(index) instanceof Boolean isOwner
                    ? new WrittenRow(isOwner, wakeUps.get(index).refreshDelayMillis())
                    : null)
        .toList();
  }

  private static Writer toWriter(RowClaim claim) {
    return new Writer(claim.kind(), claim.name(), claim.token(), claim.claimId());
  }
}
