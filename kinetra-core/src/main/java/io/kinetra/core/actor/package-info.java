/**
 * Runs application code. The data loop fills a {@link io.kinetra.core.actor.Turn} with the {@link
 * io.kinetra.core.actor.Input}s of one activation, an {@link io.kinetra.core.actor.ActorExecutor}
 * runs it on any thread, and the data loop then releases its {@link io.kinetra.core.actor.Output}s.
 * An activation is in at most one turn, so nothing here needs a lock.
 */
package io.kinetra.core.actor;
