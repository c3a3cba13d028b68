/**
 * Moves an actor, with its state and its name, from one member to another. No application code runs
 * here.
 *
 * <p>The source ({@link io.kinetra.core.data.migration.Departures}) lets the actor run until its
 * earlier output has been handled, and logs where its later output goes. It then buffers the
 * actor's messages, stops it once it is idle, waits for the logged destinations alone, and sends
 * the state with the buffered messages. The target ({@link
 * io.kinetra.core.data.migration.Arrivals}) claims the name as the source's successor, starts the
 * actor and confirms. The source holds the registration until then, so the name is never free. An
 * actor that no target accepts starts again at its source.
 */
package io.kinetra.core.data.migration;
