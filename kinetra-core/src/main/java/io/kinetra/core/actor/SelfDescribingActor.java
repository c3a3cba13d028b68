package io.kinetra.core.actor;

/**
 * An actor whose moved state carries its own schema, so the runtime neither lists nor checks it.
 */
public interface SelfDescribingActor {}
