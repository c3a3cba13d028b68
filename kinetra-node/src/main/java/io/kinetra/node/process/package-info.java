/** Child JVMs and their ports. */
package io.kinetra.node.process;
