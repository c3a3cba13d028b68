/** Cluster keys, and the encryption of datagrams. */
package io.kinetra.node.security;
