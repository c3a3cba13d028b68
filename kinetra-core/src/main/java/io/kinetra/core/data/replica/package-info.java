/**
 * Keeps copies of replicated actors' states in the memory of their host's pair of backups. The
 * numbered rules are those of docs/internals/replication.md, which models/replication.pml checks.
 *
 * <p>A pair changes at once if a holder is removed, drains or is no longer eligible, or is missing
 * while a member is eligible. If there is a replacement, so does one whose holder has refused a
 * record or is silent, or acks after over a quarter of the request timeout and reports the same of
 * its own holders, as does the other holder. If one does not, the delay is the host's. A holder
 * that serves over three hosts, or shares a zone with the other, is replaced after a delay. A
 * member refuses a host that has miscounted, because hosts choose at once. The leader collects pair
 * changes for 50 ms plus 1 ms for each member, and puts up to 600 in a view, but none in an
 * eviction's.
 *
 * <p>A holder acks once in each turn of its loop, with a count of pieces.
 */
package io.kinetra.core.data.replica;
