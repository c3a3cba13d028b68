/** Immutable views, the deltas between them, their history, quorums and the rank order. */
package io.kinetra.core.model;
