package io.kinetra.core.model;

/**
 * One entry of a view.
 *
 * @param slot the member's index in the view, fixed for its generation and reused afterwards
 * @param generation the number of the view that admitted it
 * @param machineId a hash of the machine label; members with equal values fail together
 * @param isDraining whether it is moving its actors away and holds no shards
 */
public record Member(
    int slot,
    NodeAddress address,
    int generation,
    int machineId,
    boolean isDraining,
    MemberProfile profile) {
  /** Creates an entry with {@link MemberProfile#EMPTY}. */
  public Member(int slot, NodeAddress address, int generation, int machineId, boolean isDraining) {
    this(slot, address, generation, machineId, isDraining, MemberProfile.EMPTY);
  }
}
