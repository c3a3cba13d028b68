package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Sends the pending updates to random members, within a byte budget. Refutations come first, and
 * accusations are guaranteed a quarter of each datagram.
 */
final class Gossiper {
  private static final int MIN_DATAGRAM_LENGTH =
      DatagramHeader.MAX_LENGTH + 1 + 2 * Entry.MAX_LENGTH;
  private static final int MIN_SEND_COUNT = 2;

  private final MemberTable table;
  private final MessageSender sender;
  private final GossipQueue queue;
  private final EntryExporter exporter;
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
      EntryExporter exporter,
      SeededRandom random) {
    this.table = table;
    this.sender = sender;
    this.queue = queue;
    this.exporter = exporter;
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
    WireWriter writer = sender.begin(MessageType.GOSSIP);
    int prefixLength = writer.getLength();
    int accusationShare = Math.max(Entry.MAX_LENGTH, lengthLimit / 4);
    int reservedLength = Math.min(accusationShare, queue.accusations.size() * Entry.MAX_LENGTH);
    appendUpdates(nowNanos, queue.refutations, writer, lengthLimit - reservedLength);
    appendUpdates(nowNanos, queue.accusations, writer, lengthLimit);
    if (writer.getLength() > prefixLength) {
      sender.sendToAll(table.selectAlivePeers(random, fanout));
    }
  }

  private void appendUpdates(
      long nowNanos, Int2IntLinkedOpenHashMap updates, WireWriter writer, int endLength) {
    int sendCountLimit = getSendCountLimit();
    for (int i = updates.size(); i > 0 && writer.getLength() + Entry.MAX_LENGTH <= endLength; i--) {
      int slot = updates.firstIntKey();
      int sendCount = updates.removeFirstInt() + 1;
      Entry entry = exporter.export(nowNanos, slot);
      if (entry != null) {
        entry.write(writer);
        if (sendCount < sendCountLimit) {
          updates.put(slot, sendCount);
        }
      }
    }
  }

  /** With log2(n) + 2 recipients per update and relay, a member misses it with odds below 1/n. */
  private int getSendCountLimit() {
    int recipientCount = Integer.SIZE - Integer.numberOfLeadingZeros(table.getMemberCount()) + 2;
    return Math.max(MIN_SEND_COUNT, (recipientCount + fanout - 1) / fanout);
  }
}
