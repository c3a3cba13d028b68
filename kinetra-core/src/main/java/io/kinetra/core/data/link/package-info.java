/**
 * Reliable, ordered message streams between members, over unreliable datagrams.
 *
 * <p>A message becomes one or more <em>records</em>, consecutive records form a numbered
 * <em>segment</em>, and a datagram carries an acknowledgement and any number of segments. {@link
 * io.kinetra.core.data.link.LinkLayer} is the entry point; {@code docs/internals/links.md}
 * describes the protocol.
 */
package io.kinetra.core.data.link;
