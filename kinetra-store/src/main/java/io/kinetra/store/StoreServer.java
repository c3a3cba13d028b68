package io.kinetra.store;

import java.util.List;

/**
 * The database server on which an epoch holds.
 *
 * @param dataId names the data, and is kept by a restart, a standby and a physical copy: the ids of
 *     PostgreSQL's system, database and table, or the inode of an SQLite file
 * @param timeline rises with each promotion; 0 if the server does not tell
 * @param instance changes with each start of the server
 * @param address the address on which the server took the connection
 * @param locationHash of the host, port and database in a URL that has one host, or else 0
 */
record StoreServer(
    String dataId,
    long timeline,
    String instance,
    String address,
    long locationHash,
    Standbys standbys) {
  /** The server of a store that cannot identify one. */
  static final StoreServer UNKNOWN = of("");

  /**
   * The standbys for which every commit of an epoch waits.
   *
   * @param hash of the setting and of the standbys' connections, or 0 if commits wait for none
   * @param stateHash of which of them the server calls synchronous, or 0 if the user cannot see
   *     that
   * @param requiredNames the standbys without which no commit ends
   * @param areAllRequired whether those are all that are connected
   */
  record Standbys(long hash, long stateHash, List<String> requiredNames, boolean areAllRequired) {
    static final Standbys NONE = new Standbys(0, 0, List.of(), false);

    /** Proves nothing, and so needs no check. */
    static final Standbys UNKNOWN = new Standbys(-1, 0, List.of(), false);

    /** Users with different privileges agree on the record that all of them can check. */
    boolean areSameAs(Standbys recorded) {
      return hash == recorded.hash && (recorded.stateHash == 0 || stateHash == recorded.stateHash);
    }
  }

  /** Returns a server that neither restarts nor has standbys. */
  static StoreServer of(String dataId) {
    return new StoreServer(dataId, 0, "", "", 0, Standbys.NONE);
  }

  /** Returns whether this is the process of {@code earlier}, whatever its standbys are. */
  boolean isInstanceOf(StoreServer earlier) {
    return dataId.equals(earlier.dataId) && instance.equals(earlier.instance);
  }

  /**
   * Returns whether this server has started again in the place of {@code earlier}. Without a
   * timeline, a name in the URL could lead to a promoted standby.
   */
  boolean isRestartOf(StoreServer earlier) {
    return dataId.equals(earlier.dataId)
        && timeline == earlier.timeline
        && (address.equals(earlier.address)
            || (timeline != 0 && locationHash != 0 && locationHash == earlier.locationHash));
  }

  boolean isPromotedFrom(StoreServer earlier) {
    return dataId.equals(earlier.dataId) && earlier.timeline != 0 && timeline > earlier.timeline;
  }
}
