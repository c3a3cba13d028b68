/** The commands that read a finished run's output. */
package io.kinetra.cli.trace;
