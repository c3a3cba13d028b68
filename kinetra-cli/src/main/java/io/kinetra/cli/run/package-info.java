/** The commands that execute scenarios: {@code run}, {@code search} and {@code shrink}. */
package io.kinetra.cli.run;
