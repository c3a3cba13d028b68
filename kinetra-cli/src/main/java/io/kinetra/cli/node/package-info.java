/** The {@code node} and {@code key} commands, and a node's settings. */
package io.kinetra.cli.node;
