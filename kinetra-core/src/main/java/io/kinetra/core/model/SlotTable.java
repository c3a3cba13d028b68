package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns of a view. It is mutated only until a {@link View} takes it over. */
final class SlotTable {
  private static final int DRAINING_FLAG = 1;
  private static final int VACANT_FLAG = 2;
  private static final int LEFT_FLAG = 4;

  /** Two bits of the flags count the shard steps that remain. */
  private static final int STEP_SHIFT = 3;

  private static final int STEP_MASK = 3 << STEP_SHIFT;

  /** Set beside {@link #DRAINING_FLAG} while the drain may fail, from wire version 6 on. */
  private static final int COMMANDED_FLAG = 0x20;

  /** Set beside {@link #VACANT_FLAG} if the evicted process had ended, from wire version 6 on. */
  private static final int ENDED_FLAG = 0x40;

  /** Set only in the encoded flags, if a pair follows the slot. */
  private static final int PAIR_FLAG = 0x80;

  final NodeAddress[] addresses;
  private final byte[] flags;
  final int[] generations;
  final int[] machineIds;
  final long[] memberIds;

  /** The join id of an occupied slot, or the number of the view that vacated it. */
  final int[] tags;

  /** Null until a member has a pair; a null entry is {@link BackupPair#INITIAL}. */
  private @Nullable BackupPair @Nullable [] pairs;

  SlotTable(int slotCount) {
    addresses = new NodeAddress[slotCount];
    Arrays.fill(addresses, NodeAddress.NONE);
    flags = new byte[slotCount];
    generations = new int[slotCount];
    machineIds = new int[slotCount];
    memberIds = new long[slotCount];
    tags = new int[slotCount];
  }

  /** Copies {@code source}, truncated or extended to {@code slotCount} slots. */
  SlotTable(SlotTable source, int slotCount) {
    addresses = Arrays.copyOf(source.addresses, slotCount);
    Arrays.fill(addresses, Math.min(source.size(), slotCount), slotCount, NodeAddress.NONE);
    flags = Arrays.copyOf(source.flags, slotCount);
    generations = Arrays.copyOf(source.generations, slotCount);
    machineIds = Arrays.copyOf(source.machineIds, slotCount);
    memberIds = Arrays.copyOf(source.memberIds, slotCount);
    tags = Arrays.copyOf(source.tags, slotCount);
    pairs = source.pairs == null ? null : Arrays.copyOf(source.pairs, slotCount);
  }

  static SlotTable of(int slotCount, List<Member> members) {
    SlotTable table = new SlotTable(slotCount);
    for (Member member : members) {
      table.admit(
          new ViewDelta.Admission(member.slot(), member.address(), member.machineId(), 0, 0, 0),
          member.generation());
      if (member.isDraining()) {
        table.markDraining(member.slot());
      }
    }
    return table;
  }

  int size() {
    return generations.length;
  }

  int getGeneration(int slot) {
    return hasFlag(slot, VACANT_FLAG) ? 0 : generations[slot];
  }

  int getRemovalViewNumber(int slot) {
    return hasFlag(slot, VACANT_FLAG) ? tags[slot] : 0;
  }

  boolean isDraining(int slot) {
    return hasFlag(slot, DRAINING_FLAG);
  }

  boolean hasLeft(int slot) {
    return hasFlag(slot, LEFT_FLAG);
  }

  boolean hasEnded(int slot) {
    return hasFlag(slot, ENDED_FLAG);
  }

  void markEnded(int slot) {
    flags[slot] |= ENDED_FLAG;
  }

  void admit(ViewDelta.Admission admission, int generation) {
    int slot = admission.slot();
    boolean isReturning = admission.address().isNone();
    flags[slot] = 0;
    addresses[slot] = isReturning ? addresses[slot] : admission.address();
    generations[slot] = generation;
    machineIds[slot] = isReturning ? machineIds[slot] : admission.machineId();
    memberIds[slot] = isReturning ? memberIds[slot] : admission.memberId();
    tags[slot] = admission.joinId();
  }

  BackupPair getPair(int slot) {
    BackupPair pair = pairs == null ? null : pairs[slot];
    return pair == null ? BackupPair.INITIAL : pair;
  }

  void setPair(int slot, BackupPair pair) {
    if (pairs == null && pair.revision() != 0) {
      pairs = new BackupPair[size()];
    }
    if (pairs != null) {
      pairs[slot] = pair;
    }
  }

  void markDraining(int slot) {
    flags[slot] = (byte) ((flags[slot] | DRAINING_FLAG) & ~COMMANDED_FLAG);
  }

  void markDrainCommanded(int slot) {
    flags[slot] |= DRAINING_FLAG | COMMANDED_FLAG;
  }

  boolean isDrainCommanded(int slot) {
    return hasFlag(slot, COMMANDED_FLAG);
  }

  void clearDraining(int slot) {
    flags[slot] &= ~(DRAINING_FLAG | COMMANDED_FLAG);
  }

  int getShardStep(int slot) {
    return View.LAST_SHARD_STEP - ((flags[slot] & STEP_MASK) >> STEP_SHIFT);
  }

  void setShardStep(int slot, int step) {
    flags[slot] =
        (byte) ((flags[slot] & ~STEP_MASK) | ((View.LAST_SHARD_STEP - step) << STEP_SHIFT));
  }

  /** Gives all members their shards if the others would have to hold twice their own. */
  void limitStartingMembers() {
    int margin = 0;
    for (int slot = 0; slot < size(); slot++) {
      if (getGeneration(slot) != 0 && !isDraining(slot)) {
        margin += hasFlag(slot, STEP_MASK) ? -1 : 1;
      }
    }
    for (int slot = 0; slot < size() && margin <= 0; slot++) {
      setShardStep(slot, View.LAST_SHARD_STEP);
    }
  }

  void vacate(int slot, int viewNumber, boolean hasLeft) {
    flags[slot] = (byte) (VACANT_FLAG | (hasLeft ? LEFT_FLAG : 0));
    setPair(slot, BackupPair.INITIAL);
    tags[slot] = viewNumber;
  }

  /** Encodes the index and content of each slot that differs in {@code successor}. */
  byte[] encodeDifferingSlots(SlotTable successor) {
    WireWriter writer = new WireWriter();
    for (int slot = 0; slot < size(); slot++) {
      // The other columns change only together with one of these.
      if (flags[slot] != successor.flags[slot]
          || generations[slot] != successor.generations[slot]
          || getPair(slot).revision() != successor.getPair(slot).revision()) {
        writeSlot(slot, writer.writeVarLong(slot));
      }
    }
    return writer.toByteArray();
  }

  void writeSlot(int slot, WireWriter writer) {
    boolean hasPair = getPair(slot).revision() != 0;
    addresses[slot].write(writer).writeByte(flags[slot] | (hasPair ? PAIR_FLAG : 0));
    writer.writeVarLong(generations[slot]);
    writer.writeInt(machineIds[slot]).writeLong(memberIds[slot]).writeInt(tags[slot]);
    if (hasPair) {
      getPair(slot).write(writer);
    }
  }

  void readSlot(int slot, WireReader reader) {
    addresses[slot] = NodeAddress.read(reader);
    int encodedFlags = reader.readUnsignedByte();
    flags[slot] = (byte) (encodedFlags & ~PAIR_FLAG);
    generations[slot] = ViewRef.readNumber(reader);
    machineIds[slot] = reader.readInt();
    memberIds[slot] = reader.readLong();
    tags[slot] = reader.readInt();
    setPair(slot, (encodedFlags & PAIR_FLAG) == 0 ? BackupPair.INITIAL : BackupPair.read(reader));
  }

  private boolean hasFlag(int slot, int flag) {
    return (flags[slot] & flag) != 0;
  }
}
