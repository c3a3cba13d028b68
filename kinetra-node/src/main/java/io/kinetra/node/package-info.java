/** The embedding API, and the assembly of one real node. */
package io.kinetra.node;
