/**
 * The flight recorder of a real node and its file format. Each loop encodes its entries in memory;
 * one background thread compresses them into a bounded ring of segment files.
 */
package io.kinetra.recording;
