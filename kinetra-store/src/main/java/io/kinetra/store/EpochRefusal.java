package io.kinetra.store;

import io.kinetra.core.actor.StoreEpochLink;

/**
 * Why a node does not use a store that answers. Only an operator can override it, except {@code
 * REPLACED}.
 */
enum EpochRefusal {
  OTHER_CLUSTER("belongs to another cluster"),
  OTHER_RECOVERY("was taken over by another recovery of this cluster"),
  OUTDATED("is a former primary or an older copy"),
  COPY("is a copy or a restored backup, which may lack confirmed saves"),
  PROMOTED("is a promoted standby, which may lack confirmed saves"),
  REPLACED("has two writable servers, and the one in use was replaced in a failover"),
  UNCONFIRMED("has restarted or failed over, and may lack confirmed saves"),
  LOST_SAVES("has lost confirmed saves");

  private final String predicate;

  EpochRefusal(String predicate) {
    this.predicate = predicate;
  }

  /** This text reaches callers and their clients, so it names no host or file. */
  String getPredicate() {
    return predicate;
  }

  /** Returns whether nodes outside this node's view may change the states. */
  boolean isTakeover() {
    return this == OTHER_CLUSTER || this == OTHER_RECOVERY;
  }

  String getMessage() {
    return "the checkpoint store " + predicate;
  }

  String getAdvice() {
    if (this == REPLACED) {
      return "stop the server that must not be used";
    }
    return (isTakeover()
            ? "stop these nodes or give them their own store, or fence its present user with "
            : "bring back the server that has the saves, or use this one with ")
        + StoreEpochLink.ACCEPT_COMMAND;
  }
}
