/** The actors through which a server reaches players: topics, revocations and presence. */
package io.kinetra.events;
