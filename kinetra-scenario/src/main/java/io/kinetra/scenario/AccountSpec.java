package io.kinetra.scenario;

/**
 * The accounts of a workload, which use each way to save a change and to start without a message.
 *
 * @param rate calls per second of each node
 * @param isParallel whether their handlers run on the actor threads, and sometimes take long
 */
public record AccountSpec(int nameCount, double rate, boolean isParallel) {}
