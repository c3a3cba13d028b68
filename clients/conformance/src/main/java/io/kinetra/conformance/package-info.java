/** The actors that the clients' conformance suite calls. */
package io.kinetra.conformance;
