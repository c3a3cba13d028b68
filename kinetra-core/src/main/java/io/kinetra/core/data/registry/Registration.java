package io.kinetra.core.data.registry;

import io.kinetra.api.Owner;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.wire.Predecessor;
import org.jspecify.annotations.Nullable;

/**
 * A host's record of one name. It is unregistered while it waits for a grant and after its
 * generation has ended, and registered from a grant until its release.
 */
public abstract class Registration {
  static final int UNKNOWN_VIEW = -1;

  final ActorKey key;
  long token;
  boolean isRegistered;

  /** Whether the shard's primary is another node, in which case the backup has a hint. */
  boolean isRemote;

  boolean isPrimaryOutdated;
  boolean isBackupOutdated;

  /** How many of the registrar's changes this record has had, modulo 65,536. */
  short appliedChangeCount;

  /** The view in which the outstanding claim was sent, or 0. */
  int claimView;

  /** The first view in which another node may have been granted this name. */
  int evictionView = UNKNOWN_VIEW;

  /** The activation whose name the outstanding claim takes over, or null. */
  @Nullable Predecessor predecessor;

  protected Registration(ActorKey key) {
    this.key = key;
  }

  public final ActorKey getKey() {
    return key;
  }

  /** Returns the fencing token, or 0 before the first grant. */
  public final long getFencingToken() {
    return token;
  }

  public final boolean isRegistered() {
    return isRegistered;
  }

  /** Runs when a claim or reclaim has succeeded. */
  protected abstract void onGranted();

  /** Runs after the registrar has dropped this record because it does not own the name. */
  protected abstract void onDenied(@Nullable Owner winner);
}
