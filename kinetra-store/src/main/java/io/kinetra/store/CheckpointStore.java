package io.kinetra.store;

import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.FencedStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest checkpoint of each name, and the activation that has claimed it. An activation claims
 * a name with its first load or save, if its fencing token is higher than the previous claim's.
 * Each operation is atomic and thread-safe.
 *
 * <p>A store is an {@link Application}: add it to every node beside the application whose actors
 * use it. Add a proxy, such as the one for Spring's {@code @Transactional}, with {@link
 * ApplicationBuilder#addStore} instead, because it forwards {@link #configure} to its target.
 *
 * <p>Nodes keep the store's epoch as a checkpoint of the kind {@code kinetra.store_epoch}, and load
 * it before each batch.
 */
public interface CheckpointStore extends Application, FencedStore {
  Effect<Writer, Loaded> LOAD =
      defineBatchEffect(
          "kinetra.checkpoint.load", Codecs.forType(Writer.class), Codecs.forType(Loaded.class));
  Effect<Write, Boolean> SAVE =
      defineBatchEffect("kinetra.checkpoint.save", Codecs.forType(Write.class), Codecs.BOOLEAN);

  /**
   * The activation on whose behalf the store is called.
   *
   * @param claimId a random number that tells apart activations whose tokens are equal, as those of
   *     two clusters may be
   */
  record Writer(String kind, String name, long fencingToken, int claimId) {
    public static final int MAX_CLAIM_ID = (1 << 30) - 1;

    public Writer {
      if (claimId < 0 || claimId > MAX_CLAIM_ID) {
        throw new IllegalArgumentException(
            "claimId=" + claimId + " must be between 0 and " + MAX_CLAIM_ID);
      }
    }

    public Writer(String kind, String name, long fencingToken) {
      this(kind, name, fencingToken, 0);
    }
  }

  /**
   * One checkpoint.
   *
   * @param sequence orders the writes of one activation, which may reach the store in any order
   * @param state null to delete the checkpoint; the claim is kept
   * @param wakeUp the name's new wake-up, written atomically with the state, or null to keep the
   *     old
   */
  record Write(Writer writer, long sequence, byte @Nullable [] state, @Nullable WakeUp wakeUp) {
    public static final int SEQUENCE_BITS = 33;

    public Write {
      if (sequence >>> SEQUENCE_BITS != 0) {
        throw new IllegalArgumentException(
            "sequence=" + sequence + " must be between 0 and 2^" + SEQUENCE_BITS + " - 1");
      }
    }

    public Write(Writer writer, long sequence, byte @Nullable [] state) {
      this(writer, sequence, state, null);
    }
  }

  /**
   * When a durable actor must be started without a message. Times are Unix milliseconds.
   *
   * @param dueMillis when it must be started for its earliest reminder
   * @param wakeMillis when a poll takes this wake-up
   * @param host the node whose loss makes it due at once, or empty
   */
  record WakeUp(long dueMillis, long wakeMillis, String host) {
    public static final long NEVER = Long.MAX_VALUE;
  }

  /**
   * One node's request for the due wake-ups of a kind.
   *
   * @param host the node, if the kind restarts after a host's loss, or else empty
   * @param isHostNew whether actors that name {@code host} may have been lost since its last poll
   * @param stoppedNames actors that have stopped on {@code host}; a wake-up that still names it is
   *     due
   */
  record Poll(
      String kind,
      long nowMillis,
      String host,
      boolean isHostNew,
      List<Running> runningActors,
      List<String> stoppedNames) {
    public Poll(
        String kind, long nowMillis, String host, boolean isHostNew, List<Running> runningActors) {
      this(kind, nowMillis, host, isHostNew, runningActors, List.of());
    }

    /**
     * An activation that was running when its wake-up was taken until {@code leaseEndMillis}. It
     * postpones the wake-up only if {@code fencingToken} has claimed the name and the wake-up names
     * {@code host}. Until then it may still be rejected or lost, and nothing would notice.
     */
    public record Running(String name, long leaseEndMillis, String host, long fencingToken) {}

    long getLeaseEndMillis() {
      return nowMillis + WakeUps.LEASE_MILLIS;
    }
  }

  /**
   * The result of a load.
   *
   * @param isOwner false if another activation holds the claim
   * @param state null if there is no checkpoint or the caller is not the owner
   * @param fencingToken the token of the activation that holds the claim, or -1 if it is not named
   * @param isNew whether nobody had claimed the name before. A store that has no {@link
   *     #releaseAll} returns false
   */
  record Loaded(boolean isOwner, byte @Nullable [] state, long fencingToken, boolean isNew) {
    public Loaded(boolean isOwner, byte @Nullable [] state, long fencingToken) {
      this(isOwner, state, fencingToken, false);
    }

    /** Creates a result that does not name the claim's token, which the default transfer needs. */
    public Loaded(boolean isOwner, byte @Nullable [] state) {
      this(isOwner, state, -1);
    }
  }

  /**
   * The claim of {@code writer}, whose state has moved from the activation with {@code
   * sourceToken}.
   */
  record Transfer(long sourceToken, Writer writer) {}

  /** Claims the name and reads its checkpoint, which no predecessor can change later. */
  Loaded load(Writer writer) throws Exception;

  /**
   * Returns true once this write is durable. Returns false, having changed nothing, if another
   * activation holds the claim or this one has made a later write.
   */
  boolean save(Write write) throws Exception;

  /**
   * Returns names whose wake-ups are due, and leases those, so that other polls skip them for a
   * while. Without it, {@code setReminder} throws, and a kind that restarts after a host's loss
   * cannot start.
   */
  default List<String> takeWakeUps(Poll poll) throws Exception {
    throw new UnsupportedOperationException(getClass().getName() + " keeps no wake-ups");
  }

  /** Returns the time of the store's own clock, or {@code nodeMillis} if it has none. */
  default long getWallMillis(long nodeMillis) throws Exception {
    return nodeMillis;
  }

  /**
   * Claims each name only if the source, or already the writer, holds it, and returns whether the
   * writer holds it now. A name without a claim is claimed too. The comparison and the claim must
   * be one atomic step, or else a moved state can overwrite what another activation saves between
   * them.
   *
   * <p>This default takes two steps, so a node refuses a store that does not override it. An
   * override may call it under a lock or in a transaction that excludes the loads and saves of all
   * nodes, if {@link #load} names the claim's token.
   */
  default List<Boolean> transferAll(List<Transfer> transfers) throws Exception {
    List<Boolean> results = new ArrayList<>();
    for (Transfer transfer : transfers) {
      Writer writer = transfer.writer();
      Loaded claim = load(new Writer(writer.kind(), writer.name(), 0));
      long token = claim.isOwner() ? 0 : claim.fencingToken();
      if (token < 0) {
        throw new IllegalStateException(
            "the default transferAll needs a load that returns the claim's fencingToken");
      }
      results.add(
          (token == 0 || token == transfer.sourceToken() || token == writer.fencingToken())
              && load(writer).isOwner());
    }
    return results;
  }

  /**
   * May forget each name that its writer still claims, and has never saved. A node calls it when an
   * actor stops whose load was {@link Loaded#isNew}, so no earlier activation is left to fence.
   * {@link #getHighestToken} must not fall to an earlier view.
   */
  default void releaseAll(List<Writer> writers) throws Exception {}

  /** Performs {@link #load} for each writer. After an exception, any of them may have happened. */
  default List<Loaded> loadAll(List<Writer> writers) throws Exception {
    List<Loaded> results = new ArrayList<>();
    for (Writer writer : writers) {
      results.add(load(writer));
    }
    return results;
  }

  /** Performs {@link #save} for each write. After an exception, any of them may have happened. */
  default List<Boolean> saveAll(List<Write> writes) throws Exception {
    List<Boolean> results = new ArrayList<>();
    for (Write write : writes) {
      results.add(save(write));
    }
    return results;
  }

  @Override
  default void configure(ApplicationBuilder builder) {
    StoreValidation.requireNoProxyAnnotation(this);
    register(builder, this);
  }

  @Override
  default void register(ApplicationBuilder builder, FencedStore caller) {
    builder.addToEachCore(core -> StoreEffects.addEffects(this, (CheckpointStore) caller, core));
  }

  /** With two batches at once, one is encoded or sent while the database commits the other. */
  private static <I, O> Effect<I, O> defineBatchEffect(
      String name, Codec<I> inputCodec, Codec<O> outputCodec) {
    return new Effect<>(name, inputCodec, outputCodec)
        .withMaxConcurrency(2)
        .withTimeout(Duration.ofSeconds(15));
  }
}
