package io.kinetra.core.data.replica;

import io.kinetra.core.model.AckLevel;

/**
 * One member's copying, as a host and as a holder.
 *
 * @param recordCount the names whose records it copies
 * @param uncopiedCount those of them that lack a copy: all if its pair is empty or names a removed
 *     member, else those that a holder has refused
 * @param backupCount the members of its pair that are in the view
 * @param sentBytes the copies and deltas that it has sent in this generation
 * @param heldCount the copies that it holds for others, frozen ones included
 * @param heldBytes their share of {@code replication.max_copy_size}
 */
public record CopyStatus(
    AckLevel ackLevel,
    int recordCount,
    int uncopiedCount,
    int backupCount,
    long sentBytes,
    int heldCount,
    long heldBytes) {}
