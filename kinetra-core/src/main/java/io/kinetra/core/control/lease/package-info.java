/**
 * Leases and the evidence for evictions. Members renew at an issuer, and vouch for it with each
 * renewal. An issuer that a quorum vouches for issues leases, and the best one leads.
 */
package io.kinetra.core.control.lease;
