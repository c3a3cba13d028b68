/** The threads that drive the two sans-I/O loops. */
package io.kinetra.node.loop;
