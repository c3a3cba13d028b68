package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import java.util.HexFormat;

/** One subscription, and the cursor that it hands to the next gateway. */
final class EventChannel extends ReceiverChannel {
  private final TopicListener<byte[]> listener;
  private final ClientFrame.Start start;
  private byte[] cursor;

  /** Whether a connection has ended before it told where this subscription starts. */
  private boolean isStartLost;

  EventChannel(long number, String topic, TopicStart start, TopicListener<byte[]> listener) {
    super(number, topic);
    this.listener = listener;
    this.start = start.getStart();
    this.cursor = start.getCursor();
  }

  @Override
  ClientFrame createOpenFrame() {
    return new ClientFrame.Subscribe(number, actor, start, cursor);
  }

  @Override
  void handleFrame(GatewayFrame frame) {
    if (frame instanceof GatewayFrame.Event event) {
      byte[] body = parts.takeAll(event.body());
      cursor = event.cursor();
      listener.onEvent(new TopicListener.Event<>(body, HexFormat.of().formatHex(cursor)));
    } else if (frame instanceof GatewayFrame.Position position) {
      cursor = position.cursor();
      listener.onPosition(
          new TopicListener.Position(
              HexFormat.of().formatHex(cursor), position.isGap() || isStartLost));
      isStartLost = false;
    } else {
      throw createViolation(frame);
    }
  }

  @Override
  void detach() {
    parts.clear();
    isStartLost = cursor.length == 0 && start == ClientFrame.Start.NEXT;
  }

  @Override
  void reportRefusal(RawOutcome refusal) {
    listener.onRefused(refusal.toRefused());
  }
}
