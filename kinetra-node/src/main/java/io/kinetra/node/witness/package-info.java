/** The process that reports the end of this one to the cluster. */
package io.kinetra.node.witness;
