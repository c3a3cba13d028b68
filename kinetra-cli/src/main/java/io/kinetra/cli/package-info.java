/** The {@code kinetra} command and its subcommands. */
package io.kinetra.cli;
