/** The frames of the binary client protocol, which docs/reference/protocol.md specifies. */
package io.kinetra.protocol;
