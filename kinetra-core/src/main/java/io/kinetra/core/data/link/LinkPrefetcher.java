package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.DatagramHeader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Loads a batch of links into the cache, one level of references at a time. It changes no link. */
public final class LinkPrefetcher {
  private final DatagramHeader datagramHeader = new DatagramHeader();
  private final StreamHeader streamHeader = new StreamHeader();
  private final LinkLayer[] layers;
  private final @Nullable SendQueue[] queues;
  private final int[] slots;
  private final @Nullable Link[] links;
  private int count;

  /** Creates an empty batch, which ignores links beyond {@code capacity}. */
  public LinkPrefetcher(int capacity) {
    layers = new LinkLayer[capacity];
    queues = new SendQueue[capacity];
    slots = new int[capacity];
    links = new Link[capacity];
  }

  /** Adds the link to {@code slot}, which may be out of range. */
  public void addLink(LinkLayer layer, int slot) {
    if (count < slots.length && slot >= 0 && slot < layer.getTable().getSlotCount()) {
      layers[count] = layer;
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
    if (DatagramKind.read(reader) != DatagramKind.STREAM) {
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
      LinkTable table = layers[i].getTable();
      links[i] = table.findLink(slots[i]);
      queues[i] = layers[i].getOutgoing().findSpareQueue();
      checksum += table.prefetchTimers(slots[i]);
    }
    for (int i = 0; i < count; i++) {
      Link link = links[i];
      checksum += link == null ? 0 : link.prefetchFields();
    }
    for (int i = 0; i < count; i++) {
      checksum += prefetchParts(i);
    }
    for (int i = 0; i < count; i++) {
      SendQueue queue = queues[i];
      checksum += queue == null ? 0 : queue.prefetchArrays();
    }
    Arrays.fill(links, 0, count, null);
    Arrays.fill(queues, 0, count, null);
    count = 0;
    return checksum;
  }

  /** A link without a queue takes the spare one when it next sends. */
  private int prefetchParts(int index) {
    Link link = links[index];
    if (link == null) {
      return 0;
    }
    SendQueue queue = link.queue == null ? queues[index] : link.queue;
    queues[index] = queue;
    int checksum = link.path.prefetchFields() + link.budget.prefetchFields();
    return queue == null ? checksum : checksum + queue.prefetchFields();
  }
}
