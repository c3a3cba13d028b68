/** The messages between nodes: one type for each, with an explicit code. */
package io.kinetra.core.wire;
