package io.kinetra.workload;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.random.SeededRandom;

/**
 * A session actor's reply.
 *
 * @param counter the number of messages that the activation has handled, this request included
 * @param digest ties the reply to its request and to the activation's fencing token
 */
record SessionReply(long counter, byte digest) {
  static final Codec<SessionReply> CODEC = Codecs.forType(SessionReply.class);

  static byte computeDigest(long sequence, long nameId, long fencingToken) {
    return (byte) SeededRandom.mix(fencingToken + 31 * (nameId + 31 * sequence));
  }
}
