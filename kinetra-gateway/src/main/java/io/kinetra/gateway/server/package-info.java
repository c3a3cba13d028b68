/** The Netty server. All its state belongs to one I/O thread. */
package io.kinetra.gateway.server;
