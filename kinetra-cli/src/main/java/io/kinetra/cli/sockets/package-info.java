/** The options and commands that run scenarios on real processes. */
package io.kinetra.cli.sockets;
