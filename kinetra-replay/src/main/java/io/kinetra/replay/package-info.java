/** Turns the recordings of real nodes into a verified, merged trace. */
package io.kinetra.replay;
