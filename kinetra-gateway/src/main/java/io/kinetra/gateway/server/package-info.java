/** The Netty server. Each connection belongs to one I/O thread. */
package io.kinetra.gateway.server;
