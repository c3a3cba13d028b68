/** Measures the binary protocol with thousands of players, from another process. */
package io.kinetra.benchmarks.players;
