/**
 * Ends activations, and moves an actor with its state and its name to another member. No
 * application code runs here.
 *
 * <p>The source ({@link io.kinetra.core.data.migration.OutboundMigrations}) buffers the actor's
 * messages, stops it once it is idle, waits until its own output has been accepted, and sends the
 * state with the buffered messages. The target ({@link
 * io.kinetra.core.data.migration.InboundMigrations}) claims the name as the source's successor,
 * starts the actor and confirms. The source holds the registration until then, so the name is never
 * free. An actor that no target accepts starts again at its source. A stop is a move without a
 * state: the name is released, unless a buffered message starts a successor.
 */
package io.kinetra.core.data.migration;
