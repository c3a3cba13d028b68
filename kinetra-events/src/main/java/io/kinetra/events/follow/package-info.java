/** How a gateway keeps up with the actors of {@link io.kinetra.events}. It does no I/O. */
package io.kinetra.events.follow;
