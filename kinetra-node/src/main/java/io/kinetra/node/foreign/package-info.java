/** Calls into the system's native libraries. */
package io.kinetra.node.foreign;
