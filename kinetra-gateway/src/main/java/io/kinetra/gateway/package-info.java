/** Lets clients call and watch actors over HTTP and WebSocket. */
package io.kinetra.gateway;
