/** The format of data datagrams, which the link layer and the tools that read traces share. */
package io.kinetra.core.wire.link;
