package io.kinetra.core.control.recovery;

import io.kinetra.core.model.CopySeparation;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.StoreEpoch;
import java.util.List;

/**
 * What the control loop keeps on disk, in a {@link HintFormats format} that follows from {@code
 * wireVersion}.
 *
 * @param clusterId the cluster that this disk has been part of, or 0
 * @param highestViewNumber the highest number that it has installed, accepted, been sealed at or
 *     heard of
 * @param memberId a random number that identifies this disk on any address, or 0 if it has none yet
 * @param lockId the {@link NodeIdentity#lockId} of the process that installed the last view
 * @param joinId the join id of that process in that view
 * @param viewNumber the last installed view, or 0 if there is none in {@code recoveryEpoch}
 * @param members the voters of that view, and those that have left during its full stop. Without a
 *     view they are only contacts
 * @param candidates the nodes that later views may have admitted
 * @param lastSteps the result of {@link ViewHistory#encodeStepsBefore} for the last installed view
 * @param lostAddresses the addresses outside the last view at which another side may run: evicted
 *     members, and those that a recovery has declared dead
 * @param recoveryEpoch the highest {@link RecoveryEpochs epoch} that this disk knows
 * @param storeEpoch that of the last installed view
 * @param formerMembers if {@code members} has one, those from which the view has lately shrunk to
 *     it
 * @param pauseSetting the last one that a view has set
 * @param weakenedViewNumber the last view whose {@link CopySeparation} a proposal weakens, or 0
 */
public record StoredState(
    long clusterId,
    int highestViewNumber,
    long memberId,
    long lockId,
    int joinId,
    int viewNumber,
    int wireVersion,
    List<MemberRecord> members,
    List<MemberRecord> candidates,
    byte[] lastSteps,
    List<NodeAddress> lostAddresses,
    int recoveryEpoch,
    StoreEpoch storeEpoch,
    List<MemberRecord> formerMembers,
    PauseSetting pauseSetting,
    int weakenedViewNumber) {
  public static final StoredState EMPTY =
      new StoredState(
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          List.of(),
          List.of(),
          new byte[0],
          List.of(),
          0,
          StoreEpoch.NONE,
          List.of(),
          PauseSetting.NONE,
          0);

  /** Reads a hint of any release; any other content counts as {@link #EMPTY}. */
  public static StoredState decode(byte[] bytes) {
    return HintFormats.decode(bytes);
  }

  /** Returns whether release 0.1.0 encoded {@code bytes}. */
  public static boolean isFormat1(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == 1;
  }

  /** Returns this state for a disk that is known to have missed writes, and so proves nothing. */
  public StoredState withoutIdentity() {
    return new StoredState(
        clusterId,
        highestViewNumber,
        0,
        0,
        0,
        viewNumber,
        wireVersion,
        members,
        candidates,
        lastSteps,
        lostAddresses,
        recoveryEpoch,
        storeEpoch,
        formerMembers,
        pauseSetting,
        weakenedViewNumber);
  }

  public byte[] encode() {
    return HintFormats.encode(this);
  }
}
