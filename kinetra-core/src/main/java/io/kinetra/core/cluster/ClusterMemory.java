package io.kinetra.core.cluster;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.control.ConsensusMessages.Decision;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.view.View;
import io.kinetra.core.view.ViewRef;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a process knows about its cluster, across its generations. Part of it is stored as the hint,
 * which speeds up a join and keeps view numbers rising, but on which exclusivity never depends.
 *
 * <p>Hint layout: version (uint8), cluster id (int64), highest view number, count and addresses of
 * some members (varints), and a hash of all that (int64). Any other content counts as no hint.
 */
final class ClusterMemory {
  private static final int HINT_VERSION = 1;
  private static final int CONTACT_COUNT = 8;

  private final long selfAddress;
  private LongList seeds = new LongArrayList();
  private LongList contacts = new LongArrayList();
  private long lowestSeed;
  private long clusterId;
  private boolean isBound;
  private int highestViewNumber;
  private int previousGeneration;
  private int evictionViewNumber;
  private @Nullable Decision removalDecision;

  ClusterMemory(NodeIdentity identity, byte[] hint) {
    selfAddress = identity.address();
    setSeeds(identity.seeds());
    try {
      decodeHint(hint);
    } catch (MalformedMessageException e) {
      clusterId = 0;
      highestViewNumber = 0;
      contacts.clear();
    }
  }

  void setSeeds(List<Long> addresses) {
    LongLinkedOpenHashSet distinctSeeds = new LongLinkedOpenHashSet(addresses);
    lowestSeed = distinctSeeds.longStream().min().orElse(selfAddress);
    distinctSeeds.remove(selfAddress);
    seeds = new LongArrayList(distinctSeeds);
  }

  /** Returns the seeds other than this node. */
  LongList getSeeds() {
    return seeds;
  }

  boolean isLowestSeed() {
    return lowestSeed == selfAddress;
  }

  /** Returns a sample of the members of the last known view. */
  LongList getContacts() {
    return contacts;
  }

  /** Returns the cluster that this process belongs to, is joining or has in its hint, or 0. */
  long getClusterId() {
    return clusterId;
  }

  /** Returns whether this process has been a member, after which its cluster never changes. */
  boolean isBound() {
    return isBound;
  }

  void setClusterId(long newClusterId) {
    clusterId = newClusterId;
  }

  int getHighestViewNumber() {
    return highestViewNumber;
  }

  int getEvictionViewNumber() {
    return evictionViewNumber;
  }

  /** Records that a view with {@code viewNumber} may come to exist. */
  void raiseHighestViewNumber(int viewNumber) {
    highestViewNumber = Math.max(highestViewNumber, viewNumber);
  }

  void recordView(View view, SeededRandom random) {
    isBound = true;
    raiseHighestViewNumber(view.getNumber());
    contacts = new LongArrayList();
    int stride = Math.max(1, view.getSlotCount() / CONTACT_COUNT);
    for (int slot = random.nextInt(stride); slot < view.getSlotCount(); slot += stride) {
      if (view.isOccupied(slot) && view.getAddress(slot) != selfAddress) {
        contacts.add(view.getAddress(slot));
      }
    }
  }

  /**
   * Records the end of {@code generation} in a view whose number is at least {@code lowerBound}.
   */
  void recordDeparture(int generation, int lowerBound) {
    previousGeneration = generation;
    evictionViewNumber = lowerBound;
  }

  /** Records that the view {@code viewNumber} removed {@code generation}. */
  void recordRemoval(int generation, int viewNumber) {
    if (generation == previousGeneration && generation != 0) {
      evictionViewNumber = Math.max(evictionViewNumber, viewNumber);
    }
  }

  void setRemovalDecision(Decision decision) {
    removalDecision = decision;
  }

  /** Returns the decision that last removed this process if it follows {@code parent}, or null. */
  @Nullable Decision findRemovalDecision(ViewRef parent) {
    return removalDecision != null && removalDecision.parent().equals(parent)
        ? removalDecision
        : null;
  }

  byte[] encodeHint() {
    WireWriter writer = new WireWriter().writeByte(HINT_VERSION).writeLong(clusterId);
    writer.writeVarLong(highestViewNumber).writeVarLong(contacts.size());
    contacts.forEach(writer::writeVarLong);
    return writer.writeLong(hashHint(writer.getBuffer(), writer.getLength())).toByteArray();
  }

  private void decodeHint(byte[] hint) {
    WireReader reader = new WireReader().wrap(hint);
    int version = reader.readUnsignedByte();
    clusterId = reader.readLong();
    highestViewNumber = ViewRef.readNumber(reader);
    for (int count = reader.readVarInt(); count > 0; count--) {
      contacts.add(reader.readVarLong());
    }
    if (version != HINT_VERSION || hashHint(hint, reader.getPosition()) != reader.readLong()) {
      throw new MalformedMessageException("hint of version=" + version + " is not valid");
    }
  }

  private static long hashHint(byte[] bytes, int length) {
    return Hashing.komihash5_0().hashBytesToLong(bytes, 0, length);
  }
}
