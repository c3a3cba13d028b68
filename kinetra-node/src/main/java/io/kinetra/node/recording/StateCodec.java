package io.kinetra.node.recording;

import io.kinetra.core.cluster.ClusterState;
import io.kinetra.core.cluster.ControlCommand;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.view.Member;
import io.kinetra.core.view.MemberProfile;
import io.kinetra.core.view.SlotLists;
import io.kinetra.core.view.View;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The recorded form of the values that pass between the loops, independent of the wire format. */
public final class StateCodec {
  private static final List<Class<? extends ControlCommand>> COMMAND_TYPES =
      List.of(
          ControlCommand.Initialize.class,
          ControlCommand.Recover.class,
          ControlCommand.Drain.class,
          ControlCommand.Leave.class,
          ControlCommand.ReportProgress.class,
          ControlCommand.CompleteView.class,
          ControlCommand.ProbePeer.class,
          ControlCommand.UpdateSeeds.class);

  private static final int DRAINING_FLAG = 1;

  /** The member's profile follows, because it differs from that of the previous written member. */
  private static final int PROFILE_FLAG = 2;

  private StateCodec() {}

  static WireWriter writeCommand(WireWriter writer, ControlCommand command) {
    writer.writeByte(COMMAND_TYPES.indexOf(command.getClass()));
    if (command instanceof ControlCommand.CompleteView complete) {
      writer.writeVarLong(complete.generation()).writeVarLong(complete.viewNumber());
    } else if (command instanceof ControlCommand.ProbePeer probe) {
      writer.writeVarLong(probe.address());
    } else if (command instanceof ControlCommand.UpdateSeeds update) {
      writeAddresses(writer, update.seeds());
    }
    return writer;
  }

  public static ControlCommand readCommand(WireReader reader) {
    int index = reader.readUnsignedByte();
    return switch (index) {
      case 0 -> new ControlCommand.Initialize();
      case 1 -> new ControlCommand.Recover();
      case 2 -> new ControlCommand.Drain();
      case 3 -> new ControlCommand.Leave();
      case 4 -> new ControlCommand.ReportProgress();
      case 5 -> new ControlCommand.CompleteView(reader.readVarInt(), reader.readVarInt());
      case 6 -> new ControlCommand.ProbePeer(reader.readVarLong());
      case 7 -> new ControlCommand.UpdateSeeds(readAddresses(reader));
      default -> throw new MalformedMessageException("unknown command index=" + index);
    };
  }

  static void writeAddresses(WireWriter writer, List<Long> addresses) {
    writer.writeVarLong(addresses.size());
    addresses.forEach(writer::writeVarLong);
  }

  static List<Long> readAddresses(WireReader reader) {
    return Stream.generate(reader::readVarLong).limit(reader.readVarInt()).toList();
  }

  /** Writes the slots of {@code view} that differ from {@code base}. */
  static WireWriter writeView(WireWriter writer, View base, View view) {
    writer.writeVarLong(view.getNumber()).writeLong(view.getId()).writeVarLong(view.getSlotCount());
    MemberProfile profile = MemberProfile.EMPTY;
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      Member member = findMember(view, slot);
      if (!Objects.equals(member, findMember(base, slot))) {
        writer.writeVarLong(slot + 1L).writeVarLong(view.getGeneration(slot));
        if (member != null) {
          boolean hasNewProfile = !member.profile().equals(profile);
          writer
              .writeVarLong(member.address())
              .writeInt(member.machineId())
              .writeByte(
                  (member.isDraining() ? DRAINING_FLAG : 0) | (hasNewProfile ? PROFILE_FLAG : 0));
          if (hasNewProfile) {
            profile = member.profile();
            profile.write(writer);
          }
        }
      }
    }
    return writer.writeVarLong(0);
  }

  /** Reverses {@link #writeView} with the same {@code base}. */
  public static View readView(WireReader reader, View base) {
    int number = reader.readVarInt();
    long id = reader.readLong();
    int slotCount = reader.readVarInt();
    if (slotCount > View.MAX_SLOT_COUNT) {
      throw new MalformedMessageException(
          "slotCount=" + slotCount + " exceeds " + View.MAX_SLOT_COUNT);
    }
    List<Member> members = new ArrayList<>();
    MemberProfile profile = MemberProfile.EMPTY;
    int changedSlot = reader.readVarInt() - 1;
    for (int slot = 0; slot < slotCount; slot++) {
      Member member = findMember(base, slot);
      if (slot == changedSlot) {
        int generation = reader.readVarInt();
        member = generation == 0 ? null : readMember(reader, slot, generation, profile);
        profile = member == null ? profile : member.profile();
        changedSlot = reader.readVarInt() - 1;
      }
      if (member != null) {
        members.add(member);
      }
    }
    return new View(number, id, slotCount, members);
  }

  private static Member readMember(
      WireReader reader, int slot, int generation, MemberProfile previousProfile) {
    long address = reader.readVarLong();
    int machineId = reader.readInt();
    int flags = reader.readUnsignedByte();
    MemberProfile profile =
        (flags & PROFILE_FLAG) == 0 ? previousProfile : MemberProfile.read(reader);
    return new Member(slot, address, generation, machineId, (flags & DRAINING_FLAG) != 0, profile);
  }

  /** Writes {@code state}, leaving out the parts that it shares with {@code base}. */
  static WireWriter writeState(WireWriter writer, ClusterState base, ClusterState state) {
    boolean hasNewView = state.view() != base.view();
    writer.writeBoolean(hasNewView);
    if (hasNewView) {
      writeView(writer, base.view(), state.view());
    }
    boolean hasNewDeadSet =
        state.deadRefutations() != base.deadRefutations() || state.deadSlots() != base.deadSlots();
    writer.writeBoolean(hasNewDeadSet);
    if (hasNewDeadSet) {
      writeDeadSet(writer, state.deadRefutations());
      SlotLists.write(new IntArrayList(new IntRBTreeSet(state.deadSlots())), writer);
    }
    return writeScalars(writer, state);
  }

  /** Reverses {@link #writeState} with the same {@code base}. */
  public static ClusterState readState(WireReader reader, ClusterState base) {
    View view = reader.readBoolean() ? readView(reader, base.view()) : base.view();
    boolean hasNewDeadSet = reader.readBoolean();
    Int2IntMap deadSet = hasNewDeadSet ? readDeadSet(reader) : base.deadRefutations();
    IntSet deadSlots =
        hasNewDeadSet ? new IntOpenHashSet(SlotLists.read(reader)) : base.deadSlots();
    return new ClusterState(
        reader.readLong(),
        view,
        (int) reader.readSignedVarLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readSignedVarLong(),
        reader.readVarInt(),
        reader.readSignedVarLong(),
        reader.readVarInt(),
        deadSet,
        deadSlots);
  }

  /** Writes enough of {@code state} to compare it: the view and the dead set appear as hashes. */
  static WireWriter writeStateDigest(WireWriter writer, ClusterState state) {
    return writeScalars(writer, state)
        .writeLong(state.view().getId())
        .writeInt(state.deadRefutations().hashCode())
        .writeInt(state.deadSlots().hashCode());
  }

  private static WireWriter writeScalars(WireWriter writer, ClusterState state) {
    return writer
        .writeLong(state.clusterId())
        .writeSignedVarLong(state.selfSlot())
        .writeVarLong(state.generation())
        .writeVarLong(state.refutation())
        .writeSignedVarLong(state.leaseExpiryNanos())
        .writeVarLong(state.settledViewNumber())
        .writeSignedVarLong(state.fenceNanos())
        .writeVarLong(state.evictionViewNumber());
  }

  private static void writeDeadSet(WireWriter writer, Int2IntMap deadSet) {
    int[] slots = deadSet.keySet().toIntArray();
    Arrays.sort(slots);
    writer.writeVarLong(slots.length);
    for (int slot : slots) {
      writer.writeVarLong(slot).writeVarLong(deadSet.get(slot));
    }
  }

  private static Int2IntMap readDeadSet(WireReader reader) {
    Int2IntMap deadSet = new Int2IntOpenHashMap();
    for (int count = reader.readVarInt(); count > 0; count--) {
      deadSet.put(reader.readVarInt(), reader.readVarInt());
    }
    return deadSet;
  }

  private static @Nullable Member findMember(View view, int slot) {
    return view.isOccupied(slot) ? view.getMember(slot) : null;
  }
}
