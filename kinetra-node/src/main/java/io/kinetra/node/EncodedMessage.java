package io.kinetra.node;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.function.Supplier;

/**
 * The codec of one call from another thread. It writes the message as it was at the call, because
 * the caller may change it before the data loop sends it.
 */
record EncodedMessage<M>(Codec<M> codec, Supplier<byte[]> encoding) implements Codec<M> {

  /**
   * Encodes {@code message} now, and returns a reference to {@code target} that sends the result.
   */
  static <M, R> ActorRef<M, R> bindTo(ActorRef<M, R> target, M message) {
    ActorKind<M, R> kind = target.kind();
    Supplier<byte[]> encoding;
    try {
      byte[] bytes = Codecs.toBytes(kind.messageCodec(), message);
      encoding = () -> bytes;
    } catch (RuntimeException | LinkageError | AssertionError | StackOverflowError e) {
      // The data loop reports it and refuses the call, as for a message of an actor.
      encoding =
          () -> {
            throw e;
          };
    }
    return new ActorRef<>(
        new ActorKind<>(
            kind.name(),
            new EncodedMessage<>(kind.messageCodec(), encoding),
            kind.replyCodec(),
            kind.factory(),
            kind.isActivatedOnDemand(),
            kind.isParallel()),
        target.key(),
        target.pinnedToken());
  }

  @Override
  public void encode(M message, WireWriter writer) {
    byte[] bytes = encoding.get();
    writer.writeRawBytes(bytes, 0, bytes.length);
  }

  @Override
  public M decode(WireReader reader) {
    return codec.decode(reader);
  }
}
