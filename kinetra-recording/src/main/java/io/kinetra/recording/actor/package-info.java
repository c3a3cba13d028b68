/** The records of one activation: its inputs, its outputs and snapshots of its state. */
package io.kinetra.recording.actor;
