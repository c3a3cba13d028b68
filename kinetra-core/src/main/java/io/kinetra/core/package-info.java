/** The sans-I/O data loop, and what the socket runtime and the simulator need to drive a node. */
package io.kinetra.core;
