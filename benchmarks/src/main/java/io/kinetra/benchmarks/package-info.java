/** Starts clusters of worker processes, runs the benchmark cases on them and prints the results. */
package io.kinetra.benchmarks;
