/** Describes datagrams of the wire versions that this build speaks. */
package io.kinetra.trace.datagram;
