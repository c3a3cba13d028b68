/** The host's side of a replicated actor: which change is confirmed, and what its row says. */
package io.kinetra.core.data.ledger;
