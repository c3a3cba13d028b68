/**
 * The process of one benchmark node: a Kinetra or Pekko node, and the load generator they share.
 */
package io.kinetra.benchmarks.worker;
