package io.kinetra.core.link;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.DatagramHeader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Loads a batch of links into the cache, one level of references at a time. It changes no link. */
public final class LinkPrefetcher {
  private final DatagramHeader datagramHeader = new DatagramHeader();
  private final StreamHeader streamHeader = new StreamHeader();
  private final LinkTable[] tables;
  private final int[] slots;
  private final @Nullable Link[] links;
  private int count;

  /** Creates an empty batch, which ignores links beyond {@code capacity}. */
  public LinkPrefetcher(int capacity) {
    tables = new LinkTable[capacity];
    slots = new int[capacity];
    links = new Link[capacity];
  }

  /** Adds the link to {@code slot}, which may be out of range. */
  public void addLink(LinkLayer layer, int slot) {
    if (count < slots.length && slot >= 0 && slot < layer.getTable().getSlotCount()) {
      tables[count] = layer.getTable();
      slots[count++] = slot;
    }
  }

  /** Adds the link whose timer is first, if that is due at {@code timeNanos}. */
  public void addDueLink(LinkLayer layer, long timeNanos) {
    addLink(layer, layer.getTable().findDueSlot(timeNanos));
  }

  /**
   * Moves {@code reader} from the start of a datagram to the start of its first message. Returns
   * false if there is no whole message, and may throw on a malformed datagram.
   */
  public boolean trySkipToMessage(WireReader reader) {
    if (!datagramHeader.tryRead(reader)) {
      return false;
    }
    reader.readVarInt();
    if (reader.readChoice(DatagramKind.ALL) != DatagramKind.STREAM) {
      return false;
    }
    streamHeader.read(reader);
    if (Records.readSegmentLength(reader) == 0) {
      return false;
    }
    reader.readInt();
    return Records.getType(reader.getBuffer(), reader.skip(Records.HEADER_LENGTH)) == Records.WHOLE;
  }

  /** Loads and empties the batch; returns a checksum that keeps the reads from being removed. */
  public int prefetchAll() {
    int checksum = 0;
    for (int i = 0; i < count; i++) {
      links[i] = tables[i].findLink(slots[i]);
      checksum += tables[i].prefetchTimers(slots[i]);
    }
    int linkCount = 0;
    for (int i = 0; i < count; i++) {
      Link link = links[i];
      if (link != null) {
        links[linkCount++] = link;
        checksum += link.slot + link.echoOffsetTicks + (link.partialMessage == null ? 0 : 1);
      }
    }
    checksum += prefetchParts(linkCount) + prefetchQueueContents(linkCount);
    Arrays.fill(links, 0, count, null);
    count = 0;
    return checksum;
  }

  private int prefetchParts(int linkCount) {
    int checksum = 0;
    for (int i = 0; i < linkCount; i++) {
      Link link = links[i];
      if (link != null) {
        SendQueue queue = link.queue;
        checksum += link.path.prefetchFields() + link.budget.prefetchFields();
        checksum += queue == null ? 0 : queue.prefetchFields();
      }
    }
    return checksum;
  }

  private int prefetchQueueContents(int linkCount) {
    int checksum = 0;
    for (int i = 0; i < linkCount; i++) {
      Link link = links[i];
      SendQueue queue = link == null ? null : link.queue;
      checksum += queue == null ? 0 : queue.prefetchArrays();
    }
    return checksum;
  }
}
