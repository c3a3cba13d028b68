/**
 * The partitioned name registry. Hosts are the source of truth ({@link
 * io.kinetra.core.data.registry.Registrar}); each shard's primary holds a copy and grants free
 * names ({@link io.kinetra.core.data.registry.Directory}); its backup holds routing hints.
 *
 * <p>When a shard's primary changes, every host publishes its entries of that shard to the new
 * primary and then reports the view complete. The new primary grants nothing in the shard until all
 * members have done so for it, and the leases of evicted members have expired.
 */
package io.kinetra.core.data.registry;
