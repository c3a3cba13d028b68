package io.kinetra.benchmarks.worker;

/**
 * The benchmark's request.
 *
 * @param tag the scheduled send time in an open loop, otherwise a unique number
 */
record Request(int nameIndex, long tag, byte[] payload) {}
