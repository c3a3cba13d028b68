/** The SWIM failure detector: probes, suspicion, refutation, gossip and anti-entropy. */
package io.kinetra.core.control.membership;
