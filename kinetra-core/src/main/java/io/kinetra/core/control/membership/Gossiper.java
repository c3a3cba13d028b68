package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.MemberEntry;
import io.kinetra.core.wire.MembershipMessages.Gossip;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends the pending updates to random members, within a byte budget. Refutations come first, and
 * accusations are guaranteed a fifth of each datagram.
 */
final class Gossiper {
  private static final int MIN_DATAGRAM_LENGTH =
      DatagramHeader.MAX_LENGTH + 1 + 2 * MemberEntry.MAX_LENGTH;
  private static final int MIN_SEND_COUNT = 2;

  private final MemberTable table;
  private final MessageSender sender;
  private final GossipQueue queue;
  private final Prober prober;
  private final SeededRandom random;
  private final int fanout;
  private final int lengthLimit;
  private final long intervalNanos;
  private long nextSendNanos;

  Gossiper(
      Config config,
      MemberTable table,
      MessageSender sender,
      GossipQueue queue,
      Prober prober,
      SeededRandom random) {
    this.table = table;
    this.sender = sender;
    this.queue = queue;
    this.prober = prober;
    this.random = random;
    fanout = config.get(MembershipConfig.GOSSIP_FANOUT);
    long secondNanos = TimeUnit.SECONDS.toNanos(1);
    long bytesPerSecond = config.get(MembershipConfig.GOSSIP_BUDGET);
    long configuredNanos = config.get(MembershipConfig.GOSSIP_INTERVAL);
    long budgetLength = bytesPerSecond * configuredNanos / secondNanos / fanout;
    lengthLimit =
        (int) Math.max(MIN_DATAGRAM_LENGTH, Math.min(Transport.BASE_DATAGRAM_LENGTH, budgetLength));
    intervalNanos = Math.max(configuredNanos, secondNanos * lengthLimit * fanout / bytesPerSecond);
  }

  long getDeadlineNanos() {
    return queue.size() == 0 || !table.hasSelf() ? Long.MAX_VALUE : nextSendNanos;
  }

  void poll(long nowNanos) {
    if (nowNanos < getDeadlineNanos()) {
      return;
    }
    nextSendNanos = nowNanos + intervalNanos;
    List<MemberEntry> entries = new ArrayList<>();
    int roomLength = lengthLimit - DatagramHeader.MAX_LENGTH - 1;
    int accusationShare = Math.max(MemberEntry.MAX_LENGTH, roomLength / 5);
    int reservedLength =
        Math.min(accusationShare, queue.accusations.size() * MemberEntry.MAX_LENGTH);
    roomLength -= appendUpdates(nowNanos, queue.refutations, entries, roomLength - reservedLength);
    int unused = appendUpdates(nowNanos, queue.accusations, entries, roomLength);
    if (!entries.isEmpty()) {
      sender.sendToAll(table.selectAlivePeers(random, fanout), new Gossip(entries));
    }
  }

  /** Adds updates of at most {@code roomLength} bytes, and returns their length. */
  private int appendUpdates(
      long nowNanos, Int2IntLinkedOpenHashMap updates, List<MemberEntry> entries, int roomLength) {
    int length = 0;
    int sendCountLimit = getSendCountLimit();
    for (int i = updates.size(); i > 0 && length + MemberEntry.MAX_LENGTH <= roomLength; i--) {
      int slot = updates.firstIntKey();
      int sendCount = updates.removeFirstInt() + 1;
      MemberEntry entry = prober.exportEntry(nowNanos, slot);
      if (entry != null) {
        entries.add(entry);
        length += entry.getLength();
        if (sendCount < sendCountLimit) {
          updates.put(slot, sendCount);
        }
      }
    }
    return length;
  }

  /** With log2(n) + 2 recipients per update and relay, a member misses it with odds below 1/n. */
  private int getSendCountLimit() {
    int recipientCount = Integer.SIZE - Integer.numberOfLeadingZeros(table.getMemberCount()) + 2;
    return Math.max(MIN_SEND_COUNT, (recipientCount + fanout - 1) / fanout);
  }
}
