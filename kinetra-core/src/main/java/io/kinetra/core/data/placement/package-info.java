/**
 * Decides which actors move, where to and when; {@code migration} moves them.
 *
 * <p>Two rules share one budget. <b>Locality</b> ({@link
 * io.kinetra.core.data.placement.Colocation}) moves an actor to the node of the actors that it
 * asked for or talks to. <b>Load</b> ({@link io.kinetra.core.data.placement.LoadBalancer}) moves
 * whole groups of such actors from nodes above the mean to nodes below it, so it does not undo
 * locality. Both work between two nodes at a time, with no coordinator, and are idle while nothing
 * is to gain.
 */
package io.kinetra.core.data.placement;
