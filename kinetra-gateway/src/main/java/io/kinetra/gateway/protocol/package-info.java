/** The JSON messages that clients and the gateway exchange. */
package io.kinetra.gateway.protocol;
