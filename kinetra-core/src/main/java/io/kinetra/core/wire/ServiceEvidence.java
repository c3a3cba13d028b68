package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.OPTIONAL_SLOT;

import io.kinetra.core.model.DataReach;

/**
 * What a member observes of its ability to serve. It is no verdict, because all members may observe
 * the same; the leader compares them.
 *
 * @param reachedSlot with {@link DataReach#MINORITY}, a member that answers its data port, or -1
 * @param isFull whether it can start no actor, for lack of memory or of its store
 * @param hasSlowPath whether its round trip to the leader is too long for the leases of {@code
 *     cluster.max_pause}
 */
public record ServiceEvidence(
    DataReach dataReach,
    @Encoded(OPTIONAL_SLOT) int reachedSlot,
    boolean isFull,
    boolean hasSlowPath) {
  public static final ServiceEvidence NONE =
      new ServiceEvidence(DataReach.UNKNOWN, -1, false, false);
}
