package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Codec;
import io.kinetra.api.Outcome;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.routing.Request;
import java.util.function.Consumer;

/** An {@code ask}, whose answer is the actor's reply. */
final class ReplyRequest<R> extends Request<R> {
  private final DataPlane plane;
  private final Codec<R> codec;

  ReplyRequest(
      DataPlane plane, ActorRef<?, R> target, long timeoutNanos, Consumer<Outcome<R>> callback) {
    super(MessageType.ASK, target, timeoutNanos, callback);
    this.plane = plane;
    codec = target.kind().replyCodec();
  }

  @Override
  protected Outcome<R> decodeReply(
      int hostSlot, int hostRefutation, long token, WireReader payload) {
    R value = plane.tryDecode(codec, payload);
    return value == null
        ? new Outcome.Unknown<>("the reply could not be decoded")
        : new Outcome.Ok<>(value, plane.getHostName(hostSlot), token);
  }
}
