/** Reconstructs, from a trace and its index, why a node's status or a name's owner changed. */
package io.kinetra.viewer.explain;
