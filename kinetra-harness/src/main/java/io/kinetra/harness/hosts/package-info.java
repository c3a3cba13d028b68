/**
 * How the runs on several machines agree on phases and time, and gather their output. Only data is
 * exchanged.
 */
package io.kinetra.harness.hosts;
