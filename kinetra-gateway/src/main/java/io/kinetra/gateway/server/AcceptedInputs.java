package io.kinetra.gateway.server;

import io.kinetra.protocol.ClientFrame;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One connection's channels whose provisional session has ended for an input that the route
 * accepts. The next {@code BEGIN} of each may open a session at the actor.
 */
final class AcceptedInputs {
  /** An input with the message that its route has returned, so that the method runs only once. */
  record Input(String actor, ClientFrame.Input frame, Object message) {
    boolean isRepeatedBy(ClientFrame.Input other) {
      return frame.sequence() == other.sequence()
          && frame.method().equals(other.method())
          && Arrays.equals(frame.body(), other.body());
    }
  }

  private final Map<Long, Input> inputsByChannel = new LinkedHashMap<>(0);
  private final int maxCount;
  private long size;

  AcceptedInputs(int maxCount) {
    this.maxCount = maxCount;
  }

  /**
   * Beyond {@code maxCount}, or bodies of {@code maxSize} bytes, the oldest channel gets another
   * provisional session.
   */
  void addInput(Input input, int maxSize) {
    removeInput(input.frame().channel());
    inputsByChannel.put(input.frame().channel(), input);
    size += input.frame().body().length;
    while (inputsByChannel.size() > maxCount || size > maxSize) {
      removeInput(inputsByChannel.keySet().iterator().next());
    }
  }

  /** Returns the input of the channel of {@code frame}, if it was added with the same actor. */
  @Nullable Input takeInput(ClientFrame.Begin frame) {
    Input input = removeInput(frame.channel());
    return input != null && input.actor().equals(frame.actor()) ? input : null;
  }

  private @Nullable Input removeInput(long channel) {
    Input input = inputsByChannel.remove(channel);
    size -= input == null ? 0 : input.frame().body().length;
    return input;
  }
}
