package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * The body of {@link MessageType#PING}.
 *
 * @param target the generation that the prober expects, with any accusation against it
 * @param round the prober's round number on a round's first ping, otherwise 0
 * @param digest the digest of the prober's table; present only if {@code round} is not 0
 */
record Ping(Envelope envelope, Entry target, long round, int digest) {
  Ping(Envelope envelope, Entry target) {
    this(envelope, target, 0, 0);
  }

  void write(WireWriter writer) {
    envelope.write(writer);
    target.write(writer);
    writer.writeVarLong(round);
    if (round != 0) {
      writer.writeInt(digest);
    }
  }

  static Ping read(WireReader reader) {
    Envelope envelope = Envelope.read(reader);
    Entry target = Entry.read(reader);
    long round = reader.readVarLong();
    return new Ping(envelope, target, round, round == 0 ? 0 : reader.readInt());
  }
}
