/** The contract between a loop and its driver: datagrams, addresses and deadlines. */
package io.kinetra.core.transport;
