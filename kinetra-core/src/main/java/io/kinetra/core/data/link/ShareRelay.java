package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.wire.link.Frames;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.BitSet;

/**
 * Passes admit shares back along the routers, because one pair of nodes talks too rarely to learn
 * them. A router tells its trunks the share of each local node that sheds, and tells the local
 * nodes what its trunks report and what they admit themselves. While nothing sheds it sends
 * nothing.
 */
final class ShareRelay {
  private static final long INTERVAL_NANOS = ShareController.INTERVAL_NANOS;

  /** How long after its last frame a link is still told. */
  private static final long SUBSCRIPTION_NANOS = 3_000_000_000L;

  private static final int MAX_ENTRY_LENGTH = 3;

  private final LinkTable table;
  private final OutgoingStreams outgoing;
  private final RouterSelector selector;
  private final ObjectArrayList<Link> subscribers = new ObjectArrayList<>(0);
  private final WireWriter frame = new WireWriter(0);

  /** The slots whose last reported level was above 0. */
  private final BitSet reportedSlots = new BitSet(0);

  private long nextReportNanos;

  ShareRelay(LinkTable table, OutgoingStreams outgoing, RouterSelector selector) {
    this.table = table;
    this.outgoing = outgoing;
    this.selector = selector;
  }

  /** Notes that {@code link} has given this node a frame to forward. */
  void subscribe(Link link) {
    if (link.subscriptionEndNanos == 0) {
      subscribers.add(link);
    }
    link.subscriptionEndNanos = table.nowNanos + SUBSCRIPTION_NANOS;
  }

  /** Handles the entries of a frame with {@code code} that {@code link} has delivered. */
  void handleShares(Link link, int code, WireReader entries) {
    if (link.isRemote) {
      frame.clear().writeByte(code);
      frame.writeRawBytes(entries.getBuffer(), entries.getPosition(), entries.getRemaining());
      sendFrame(/* isForTrunks= */ false);
    }
    while (entries.getRemaining() > 0) {
      int slot = entries.readVarInt();
      int level = entries.readUnsignedByte();
      if (!table.getState().view().isOccupied(slot)) {
        continue;
      }
      if (code == Frames.NODE_SHARES) {
        table.setPeerLevel(slot, level);
      } else {
        selector.getTrunkShare(slot).setLevel(table.nowNanos, level);
      }
    }
  }

  /** Needs no timer: shares matter only while frames arrive, and otherwise they expire. */
  void poll() {
    if (table.nowNanos < nextReportNanos || subscribers.isEmpty()) {
      return;
    }
    nextReportNanos = table.nowNanos + INTERVAL_NANOS;
    for (int index = subscribers.size() - 1; index >= 0; index--) {
      Link link = subscribers.get(index);
      if (link.isDropped || table.nowNanos >= link.subscriptionEndNanos) {
        subscribers.remove(index).subscriptionEndNanos = 0;
      }
    }
    frame.clear().writeByte(Frames.NODE_SHARES);
    IntArrayList slots = selector.getLocalSlots();
    for (int index = 0; index < slots.size(); index++) {
      addEntry(slots.getInt(index), getLocalLevel(slots.getInt(index)));
    }
    sendFrame(/* isForTrunks= */ true);
    frame.clear().writeByte(Frames.TRUNK_SHARES);
    selector.forEachTrunk(trunk -> addEntry(trunk.slot, table.getPathLevel(trunk)));
    sendFrame(/* isForTrunks= */ false);
  }

  private int getLocalLevel(int slot) {
    if (slot == table.getState().selfSlot()) {
      return table.backlog.node.share.getLevel(table.nowNanos);
    }
    Link link = table.findLink(slot);
    return Math.max(table.getPeerLevel(slot), link == null ? 0 : link.getLevel(table.nowNanos));
  }

  private void addEntry(int slot, int level) {
    if ((level > 0 || reportedSlots.get(slot))
        && frame.getLength() + MAX_ENTRY_LENGTH <= Frames.MAX_BODY_LENGTH) {
      reportedSlots.set(slot, level > 0);
      frame.writeVarLong(slot).writeByte(level);
    }
  }

  private void sendFrame(boolean isForTrunks) {
    if (frame.getLength() == 1 || frame.getLength() > Frames.MAX_BODY_LENGTH) {
      return;
    }
    for (Link link : subscribers) {
      if (link.isRemote == isForTrunks && !link.isDropped && !link.isStalled) {
        outgoing.enqueueFrame(link, frame, Frames.NO_BYTES, 0, 0, /* canWait= */ isForTrunks);
      }
    }
  }
}
