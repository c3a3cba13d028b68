/** Datagrams between the nodes of one machine, through shared memory. */
package io.kinetra.node.memory;
