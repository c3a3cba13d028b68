package io.kinetra.client;

import io.kinetra.client.WatchListener.Update;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.Delta;
import io.kinetra.protocol.Frame;
import io.kinetra.protocol.GatewayFrame;
import org.jspecify.annotations.Nullable;

/** One watch: the base of its deltas, and the position that it hands to the next gateway. */
final class WatchChannel extends ReceiverChannel {
  private final WatchListener<byte[]> listener;
  private long fencingToken;
  private long sequence;
  private boolean isDetached;

  /** The last update, while deltas may follow it. */
  private @Nullable Update<byte[]> base;

  WatchChannel(long number, String actor, WatchListener<byte[]> listener) {
    super(number, actor);
    this.listener = listener;
  }

  @Override
  ClientFrame createOpenFrame() {
    return new ClientFrame.Watch(number, actor, fencingToken, sequence);
  }

  /** Keeps the next gateway from sending updates of an activation before the replying one. */
  void handleReply(long replyToken) {
    if (Long.compareUnsigned(replyToken, fencingToken) > 0) {
      fencingToken = replyToken;
      sequence = 0;
    }
  }

  @Override
  void handleFrame(GatewayFrame frame) {
    if (frame instanceof GatewayFrame.State state) {
      reportUpdate(
          new Update<>(parts.takeAll(state.body()), state.fencingToken(), state.sequence()));
    } else if (frame instanceof GatewayFrame.Delta delta
        && base != null
        && delta.sequenceStep() <= Frame.MAX_UINT - base.sequence()) {
      byte[] body =
          Delta.applyEdits(base.value(), parts.takeAll(delta.edits()), Frame.MAX_BODY_LENGTH);
      reportUpdate(new Update<>(body, base.fencingToken(), base.sequence() + delta.sequenceStep()));
    } else if (frame instanceof GatewayFrame.Detached) {
      detach();
    } else {
      throw createViolation(frame);
    }
  }

  @Override
  void detach() {
    base = null;
    parts.clear();
    if (!isDetached) {
      isDetached = true;
      listener.onDetached();
    }
  }

  @Override
  void reportRefusal(RawOutcome refusal) {
    listener.onRefused(refusal.toRefused());
  }

  private void reportUpdate(Update<byte[]> update) {
    base = update;
    fencingToken = update.fencingToken();
    sequence = update.sequence();
    isDetached = false;
    listener.onUpdate(update);
  }
}
