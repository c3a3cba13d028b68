/** Finds the recorded processes in a directory and reads their entries. */
package io.kinetra.replay.source;
