/** The messages between data loops: one type for each, with an explicit code. */
package io.kinetra.core.wire;
