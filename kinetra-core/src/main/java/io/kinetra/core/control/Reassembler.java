package io.kinetra.core.control;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.Fragment;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Joins fragments. Parts are matched by the hash of the message, so a retransmission fills the gaps
 * of an earlier attempt, and a large message gets through under loss.
 */
public final class Reassembler {
  /** Above the largest delta: an eviction and an admission in every slot. */
  private static final int MAX_FRAGMENT_COUNT = 128;

  private static final int MAX_PARTIAL_MESSAGE_COUNT = 16;

  private final Long2ObjectLinkedOpenHashMap<byte[][]> partialMessages =
      new Long2ObjectLinkedOpenHashMap<>(0);

  /** Stores {@code fragment}, and returns the message if that completes it. */
  public @Nullable ControlMessage add(NodeAddress source, int generation, Fragment fragment) {
    int count = fragment.fragmentCount();
    if (count > MAX_FRAGMENT_COUNT || fragment.index() >= count) {
      throw new MalformedMessageException(
          "index=" + fragment.index() + " or fragmentCount=" + count + " is out of range");
    }
    long key =
        SeededRandom.deriveSeed(fragment.messageHash() + generation, source.getDigest()) + count;
    byte[][] parts = partialMessages.getAndMoveToLast(key);
    if (parts == null || parts.length != count) {
      parts = new byte[count][];
      partialMessages.put(key, parts);
      if (partialMessages.size() > MAX_PARTIAL_MESSAGE_COUNT) {
        partialMessages.removeFirst();
      }
    }
    parts[fragment.index()] = fragment.content();
    if (Arrays.asList(parts).contains(null)) {
      return null;
    }
    partialMessages.remove(key);
    return decode(parts);
  }

  private static ControlMessage decode(byte[][] parts) {
    WireWriter body = new WireWriter();
    for (byte[] part : parts) {
      body.writeRawBytes(part, 0, part.length);
    }
    WireReader reader = new WireReader().wrap(body.getBuffer(), 0, body.getLength());
    return ControlMessage.read(reader);
  }
}
