package io.kinetra.api;

/**
 * A named I/O operation. Input and output are encoded, so the simulator can substitute the handler
 * and a replay can reproduce the result.
 */
public record Effect<I, O>(String name, Codec<I> inputCodec, Codec<O> outputCodec) {}
