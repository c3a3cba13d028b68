package io.kinetra.verify.workload;

import io.kinetra.api.Codec;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * A session actor's reply.
 *
 * @param counter the number of messages that the activation has handled, this request included
 */
record SessionReply(long counter) {
  static final Codec<SessionReply> CODEC =
      new Codec<>() {
        @Override
        public void encode(SessionReply reply, WireWriter writer) {
          writer.writeVarLong(reply.counter);
        }

        @Override
        public SessionReply decode(WireReader reader) {
          return new SessionReply(reader.readVarLong());
        }
      };
}
