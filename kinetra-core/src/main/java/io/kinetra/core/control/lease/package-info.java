/** Leases: members vote at relays, which return the time until which a quorum vouched. */
package io.kinetra.core.control.lease;
