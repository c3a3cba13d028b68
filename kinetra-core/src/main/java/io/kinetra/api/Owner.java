package io.kinetra.api;

/**
 * One activation of a name. The pair of {@code host} and {@code fencingToken} identifies it.
 *
 * @param host the {@code host:port} of its node
 * @param generation the number of the view that admitted that node
 * @param refutation the second part of that node's incarnation
 */
public record Owner(String host, int generation, int refutation, long fencingToken) {}
