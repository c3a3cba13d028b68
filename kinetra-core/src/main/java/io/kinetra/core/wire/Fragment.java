package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.FIXED;

/** One part of a message that exceeds a datagram; {@code messageHash} covers all parts. */
public record Fragment(
    @Encoded(FIXED) long messageHash, int index, int fragmentCount, byte[] content)
    implements ControlMessage {}
