package io.kinetra.core.actor;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The calls of a replicated actor to its node, and of that node to the checkpoint store. The node
 * does not interpret states and wake-ups. No bytes stand for an absent one.
 */
public final class ReplicaEffects {
  /** Implemented by the factory of a kind that may be replicated. */
  public interface Factory {
    /** Returns false if it only wraps the factory of a plain kind. */
    default boolean isDurable() {
      return true;
    }

    boolean isReplicated();

    /** Returns whether its actors start again without a message, until they call {@code stop}. */
    boolean isRestarted();

    /** Applies {@link InputSessions#markSendersInDoubt} to a row's {@code state}. */
    byte[] markSendersInDoubt(byte[] state, long nowSeconds, long acceptedNumber);
  }

  /**
   * Asks for the state with which an activation starts.
   *
   * @param claimId that of the activation's earlier writes to the store
   * @param writeCount the number of those writes
   */
  public record Restore(int claimId, long writeCount) {
    /** The {@code writeCount} of a name that its earlier activations have only read as absent. */
    public static final long UNUSED_NAME = -1;
  }

  /** What an activation may do with its restored state. */
  public enum Verdict {
    /** The state has every confirmed change. */
    PROVEN,
    /** The state is the newest that is left. The first {@link Change} accepts it. */
    LOST,
    /** The previous activation had stopped by itself, and only its last write was outstanding. */
    FINISHED,
    /** The activation with {@link Restored#claimToken} has claimed the row. */
    FENCED,
    /** As {@link #LOST}, but an operator has accepted the state. Its one change ends the loss. */
    ACCEPTED
  }

  /** The answer to a {@link Restore}. */
  public record Restored(Verdict verdict, long claimToken, byte[] state) {
    /** The {@code claimToken} of a name whose row has only ever had claims. */
    public static final long UNUSED_NAME = -1;
  }

  /** What waits until the store has a {@link Change}. */
  public enum StoreWait {
    NONE,
    /** Its result and all later outputs, also those of a successor. */
    PERSIST,
    /** Only its result. */
    BACKGROUND
  }

  private static final List<StoreWait> STORE_WAITS = List.of(StoreWait.values());

  /**
   * Replaces the state, unless the node has a later {@code version}. The result is false if another
   * activation has claimed the row.
   *
   * @param isUrgent whether a reply waits for the result
   * @param wakeUp the name's wake-up as the actor sees it
   * @param stateEnd the rest of {@code state}, which spares the sender a copy. Decoding joins the
   *     two
   */
  public record Change(
      long version,
      StoreWait storeWait,
      boolean isUrgent,
      byte[] wakeUp,
      byte[] state,
      byte[] stateEnd) {
    private static final byte[] NO_BYTES = {};

    /** Decodes a change, with the state in an array of the length that {@code allocator} gets. */
    public static Change read(WireReader reader, IntFunction<byte[]> allocator) {
      long version = reader.readVarLong();
      StoreWait storeWait = reader.readChoice(STORE_WAITS);
      boolean isUrgent = reader.readBoolean();
      int wakeUpLength = reader.readVarInt();
      byte[] wakeUp = wakeUpLength == 0 ? NO_BYTES : reader.readRawBytes(wakeUpLength);
      byte[] state = allocator.apply(reader.getRemaining());
      System.arraycopy(reader.getBuffer(), reader.skip(state.length), state, 0, state.length);
      return new Change(version, storeWait, isUrgent, wakeUp, state, NO_BYTES);
    }

    public boolean needsStore() {
      return storeWait != StoreWait.NONE;
    }

    private void write(WireWriter writer) {
      writer
          .writeVarLong(version)
          .writeByte(STORE_WAITS.indexOf(storeWait))
          .writeBoolean(isUrgent)
          .writeBytes(wakeUp);
      writer.writeRawBytes(state, 0, state.length).writeRawBytes(stateEnd, 0, stateEnd.length);
    }
  }

  /** An operator's decision on a lost name: its newest state is accepted, or else deleted. */
  public record LossDecision(String kind, String name, boolean isAccepted) {}

  /** The result of a {@link LossDecision}. */
  public enum DecisionResult {
    APPLIED,
    /** The row was complete, and is unchanged. */
    NOT_LOST,
    /** The name stayed with another activation or reservation, or could not start on this node. */
    TAKEN
  }

  /** Identifies the activation for which the node uses a row. */
  public record RowClaim(String kind, String name, long token, int claimId) {}

  /**
   * A row's state. The row is open if copies may have later confirmed states, and else complete.
   *
   * @param token that of the activation that produced the state, or 0 if the row is complete
   * @param sequence orders the states of that activation
   */
  public record Row(long token, long sequence, byte[] state) {
    public boolean isOpen() {
      return token != 0;
    }
  }

  /**
   * {@code row} is empty unless {@code isOwner}. {@code deletedState} is what a deletion leaves of
   * an open row. An owner's {@code claimToken} is 0 if nobody had claimed the name before.
   */
  public record LoadedRow(boolean isOwner, long claimToken, Row row, byte[] deletedState) {
    public boolean isNew() {
      return isOwner && claimToken == 0;
    }
  }

  /**
   * What a row's wake-up depends on, besides the row.
   *
   * @param requestedWakeUp that of the activation's last {@link Change}
   * @param restartHost this node, or empty if the kind does not restart or the actor has stopped
   * @param isRunning whether the activation runs the actor, which then fires its own reminders
   */
  public record WakeUpFacts(
      byte[] requestedWakeUp, String restartHost, boolean isRunning, long wallMillis) {}

  /** Replaces a row and its wake-up. */
  public record RowWrite(RowClaim claim, long writeNumber, Row row, WakeUpFacts facts) {}

  /**
   * The result of a {@link RowWrite}.
   *
   * @param isOwner false if another activation holds the claim
   * @param refreshDelayMillis the time after which a newer state must replace the open row, whose
   *     wake-up would otherwise stay due; 0 if it need not
   */
  public record WrittenRow(boolean isOwner, long refreshDelayMillis) {}

  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(15);
  private static final int STORE_CONCURRENCY = 2;

  private static final Codec<Change> CHANGE_CODEC =
      Codecs.of(Change::write, reader -> Change.read(reader, byte[]::new));

  public static final Effect<Restore, Restored> RESTORE =
      new Effect<>(
          Call.STORE_EFFECT_PREFIX + "restore_replica",
          Codecs.forType(Restore.class),
          Codecs.forType(Restored.class));

  public static final Effect<Change, Boolean> REPLICATE =
      new Effect<>(Call.STORE_EFFECT_PREFIX + "replicate", CHANGE_CODEC, Codecs.BOOLEAN);

  /** Any code of a node that hosts the kind may call this. */
  public static final Effect<LossDecision, DecisionResult> DECIDE_LOSS =
      new Effect<>(
          Call.STORE_EFFECT_PREFIX + "decide_loss",
          Codecs.forType(LossDecision.class),
          Codecs.forType(DecisionResult.class));

  /** Claims a row, and reads it. */
  public static final Effect<RowClaim, LoadedRow> LOAD_ROW =
      new Effect<>(
          Call.STORE_EFFECT_PREFIX + "load_row",
          Codecs.forType(RowClaim.class),
          Codecs.forType(LoadedRow.class),
          STORE_CONCURRENCY,
          STORE_TIMEOUT);

  /** Claims a row, and replaces it. */
  public static final Effect<RowWrite, WrittenRow> WRITE_ROW =
      new Effect<>(
          Call.STORE_EFFECT_PREFIX + "write_row",
          Codecs.forType(RowWrite.class),
          Codecs.forType(WrittenRow.class),
          STORE_CONCURRENCY,
          STORE_TIMEOUT);

  /** The store's own effect, whose input has the layout of a {@link RowClaim}. */
  public static final Effect<RowClaim, Boolean> RELEASE_ROW =
      new Effect<>(
          Call.RELEASE_EFFECT_NAME, LOAD_ROW.inputCodec(), Codecs.BOOLEAN, 1, STORE_TIMEOUT);

  private ReplicaEffects() {}
}
