/** The nodes and the load generator of the cases that overload a machine. */
package io.kinetra.benchmarks.overload;
