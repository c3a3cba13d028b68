/**
 * Keeps copies of replicated actors' states in the memory of their host's pair of backups. The
 * numbered rules are those of docs/internals/replication.md, which models/replication.pml checks.
 */
package io.kinetra.core.data.replica;
