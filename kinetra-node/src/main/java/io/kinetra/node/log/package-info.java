/** The log lines of a node. */
package io.kinetra.node.log;
