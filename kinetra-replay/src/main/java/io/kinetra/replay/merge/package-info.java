/**
 * Puts the recorded processes on one time axis and pairs their sent and received datagrams.
 *
 * <p>The clock error of a recording of 0.1.0 is 500 ms higher, because that release did not read
 * its two clocks together. A pause or a gap that spans either end of the period is cut there.
 */
package io.kinetra.replay.merge;
