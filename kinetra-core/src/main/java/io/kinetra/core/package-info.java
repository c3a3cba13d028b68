/** The two sans-I/O loops of a node, which the socket runtime and the simulator both drive. */
package io.kinetra.core;
