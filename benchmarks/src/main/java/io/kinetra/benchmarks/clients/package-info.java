/** The benchmarks of the gateway: {@code benchmarks/run clients}. */
package io.kinetra.benchmarks.clients;
