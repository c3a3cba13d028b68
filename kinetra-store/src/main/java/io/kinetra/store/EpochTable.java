package io.kinetra.store;

import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.model.StoreEpoch;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node's access to the {@link EpochRow} of a store. */
interface EpochTable {
  /** What the store says about saves that it lacks. */
  enum Loss {
    NONE,
    /** A node has missed one of its confirmed saves, and has marked the store. */
    MARKED,
    /** Release 0.3.0 used an earlier timeline, and has not found its saves on this one. */
    UNVERIFIED,

    /** Another server of the URL was promoted from this one, and is writable. */
    REPLACED
  }

  /** Which of a server's recent writers must find their saves on the process that follows it. */
  enum Witnesses {
    NONE,
    ONE,
    /** One that has seen the earlier process end, or else all. */
    LAST,
    ALL
  }

  /**
   * The name under which a promoted server was a standby.
   *
   * @param isCertain false if its connection string, which takes precedence, cannot be read
   */
  record StandbyName(String name, boolean isCertain) {
    static final StandbyName UNKNOWN = new StandbyName("", false);
  }

  /**
   * The store as one read has found it.
   *
   * @param storeId 0 if the store has none, so that each node may have its own instance
   * @param lacksStandby whether commits wait for more standbys than are connected
   */
  record Reading(
      long storeId,
      @Nullable EpochRow row,
      StoreServer server,
      StandbyName standbyName,
      boolean lacksStandby,
      Loss loss) {
    Reading(long storeId, @Nullable EpochRow row, StoreServer server) {
      this(storeId, row, server, StandbyName.UNKNOWN, false, Loss.NONE);
    }
  }

  /** Reads the row and the server at one instant. */
  Reading readEpoch(StoreMembership membership) throws Exception;

  /**
   * Returns whether the cluster of {@code row} may still use the store. Without a row, that is any
   * cluster of an earlier release.
   */
  boolean mayBeInUse(@Nullable EpochRow row) throws Exception;

  /**
   * Continues the record of this node's writes in {@code file}, and returns its epoch. The node
   * also checks the writes in {@code formerFiles}, whose cores no longer run.
   */
  default StoreEpoch restoreRecord(
      Path file, List<Path> formerFiles, Reading reading, StoreMembership membership) {
    return StoreEpoch.NONE;
  }

  /** Makes that record outlast a power loss. */
  default void syncRecord() {}

  /** Returns whether the node has written nothing for so long that it must renew its record. */
  default boolean isRenewalDue() {
    return false;
  }

  /** Writes to the store, so that this node misses a write if the store goes back to before now. */
  default boolean renewRecord() throws Exception {
    return true;
  }

  /** Describes who has yet to find its saves, given that this node has, or returns null. */
  default @Nullable String findMissingWitnesses(Reading reading, Witnesses required)
      throws Exception {
    return null;
  }

  /** Marks the store and returns true if it lacks a write that this node had confirmed. */
  default boolean markLostSaves(Reading reading) throws Exception {
    return false;
  }

  /** Writes {@code next} durably, unless the row or the server has changed since the reading. */
  void replaceRow(Reading reading, EpochRow next, StoreMembership membership) throws Exception;

  /** Lets operations run for as long as the store is as in {@code reading}. */
  void activate(Reading reading, StoreMembership membership) throws Exception;

  /** Returns a table that lets operations run on the server of {@code reading}, in any epoch. */
  default EpochTable bypassEpoch(Reading reading) throws Exception {
    return this;
  }

  /** Precedes each operation, and returns false if the store has left the activated epoch. */
  boolean checkActive() throws Exception;

  /** Returns the failure for {@link Reading#lacksStandby}, which the store's monitor gets too. */
  default StoreFailure reportMissingStandby() {
    throw new IllegalStateException("the store has no standbys");
  }

  /** Tells the store's metrics whether the node refuses it. */
  default void setRefused(boolean isRefused) {}
}
