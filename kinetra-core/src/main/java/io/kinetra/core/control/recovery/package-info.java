/**
 * What a process stores about its cluster, and how it selects, joins, founds or recovers one.
 *
 * <p>Founding: of two nodes that get {@code cluster init} at once, one yields. A process first
 * listens for an existing cluster, and with a DNS name among its seeds for {@code
 * node.seed_refresh_interval} and the JVM's DNS cache time longer. A process that may give up its
 * disk's cluster does not recover it meanwhile.
 *
 * <p>Restarts: with the old process's lock, names are free once every member has installed the
 * view, and so rejects what that process had sent. On another address, the view that admits the new
 * process evicts the old one. Without the lock, a process with a member's directory at another
 * address joins only once that member has answered again or been evicted.
 *
 * <p>Recoveries: a coordinator that has restarted with other types or settings than most responders
 * first leaves that role to them for 10 s. If its view lists one member, every seed must answer
 * too, or after 10 s all other members of the last five minutes. Under {@code available}, the
 * coordinator founds a side alone, and any other process 2.5 s later, unless members have refused
 * it or a seed serves another cluster. After 2.5 s a seal continues without the disks that have not
 * synced, if they are a minority of both views or the recovery is not automatic. Two members with
 * copies of one disk each need a process.
 *
 * <p>Epochs: the founders keep inviting the addresses that were declared dead. Of two views in one
 * epoch, the one with the lower number joins the other. Any node passes {@code cluster recover} on
 * to the coordinator.
 *
 * <p>Disks: if the sync of a new voter takes over a second, the leader decides the other changes
 * without it, or under {@code available} all of them without the sync. A proposal that enters
 * another block of view numbers waits for at most a second. A {@code hint} that cannot be written
 * is renamed to {@code hint.outdated}, and counts as empty except for its cluster and view number,
 * until one of the retries each second succeeds.
 */
package io.kinetra.core.control.recovery;
