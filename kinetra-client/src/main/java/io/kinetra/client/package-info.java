/** The Java client of a gateway. It begins at {@link io.kinetra.client.KinetraClient}. */
package io.kinetra.client;
