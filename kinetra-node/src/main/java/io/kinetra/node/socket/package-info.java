/** UDP sockets, addresses and seed names. */
package io.kinetra.node.socket;
