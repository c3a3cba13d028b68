/** Turns a live or stored trace into the partitioned batches that the checkers read in parallel. */
package io.kinetra.verify.input;
