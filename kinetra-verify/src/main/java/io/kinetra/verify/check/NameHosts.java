package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.verify.model.ViewHistory;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Finds the host of each name of one shard. The output of one machine lacks the activations on the
 * others, so there a name's host is the one that last answered for it.
 */
final class NameHosts {
  static final long UNKNOWN = -1;

  private final NameTable names;
  private final ViewHistory views;
  private final boolean isFromReplies;
  private final Long2LongOpenHashMap repliedHosts = new Long2LongOpenHashMap();

  NameHosts(CheckContext context, NameTable names, ViewHistory views) {
    this.names = names;
    this.views = views;
    isFromReplies = !context.getAssumedNodes().isEmpty();
    repliedHosts.defaultReturnValue(UNKNOWN);
  }

  static int getNode(long hostKey) {
    return (int) (hostKey >> Integer.SIZE);
  }

  boolean isFromReplies() {
    return isFromReplies;
  }

  /** Notes a reply; returns whether the name's host would have been known for a failure too. */
  boolean onReply(long nameId, int host) {
    if (!isFromReplies) {
      return true;
    }
    long hostKey = ViewHistory.toKey(host, views.getLatestGenerations()[host]);
    return repliedHosts.put(nameId, hostKey) != UNKNOWN;
  }

  /** Returns the {@link ViewHistory#toKey} of the host when {@code call} began, or UNKNOWN. */
  long findHostKey(NameEvent.Call call) {
    if (isFromReplies) {
      return repliedHosts.get(call.nameId());
    }
    Activation owner = names.findNewest(call.nameId());
    if (owner != null
        && owner.state == ActorEvent.STARTED
        && owner.stateNanos > call.startNanos()) {
      owner = owner.previous;
    }
    return owner == null || owner.hasEnded()
        ? UNKNOWN
        : ViewHistory.toKey(owner.getHost(), owner.generation);
  }

  /** Returns the node of {@link #findHostKey}, or -1 if it is unknown or has been removed. */
  int findMemberHost(NameEvent.Call call) {
    long hostKey = findHostKey(call);
    return getRemovalNanos(hostKey) > call.timeNanos() ? getNode(hostKey) : -1;
  }

  long getRemovalNanos(long hostKey) {
    return views.getRemovalNanos(getNode(hostKey), (int) hostKey);
  }
}
