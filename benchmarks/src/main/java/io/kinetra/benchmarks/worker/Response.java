package io.kinetra.benchmarks.worker;

/**
 * The reply to a {@link Request}, whose first two fields it repeats.
 *
 * @param digest a hash of the handling actor's own name, the tag and the payload
 * @param counter the number of requests that the activation has handled
 * @param host the index of the worker that handled the request
 */
record Response(int nameIndex, long tag, int digest, int counter, int host) {}
