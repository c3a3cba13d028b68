/** Puts the recorded processes on one time axis and pairs their sent and received datagrams. */
package io.kinetra.replay.merge;
