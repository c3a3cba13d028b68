/** The commands that collect and replay recordings. */
package io.kinetra.cli.replay;
