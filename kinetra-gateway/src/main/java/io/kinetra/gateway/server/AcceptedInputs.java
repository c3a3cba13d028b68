package io.kinetra.gateway.server;

import io.kinetra.protocol.ClientFrame;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One connection's channels whose provisional session has ended for an input that the route
 * accepts. The next {@code BEGIN} of each may open a session at the actor.
 */
final class AcceptedInputs {
  private final Map<Long, String> actorsByChannel = new LinkedHashMap<>(0);
  private final int maxCount;

  AcceptedInputs(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Beyond {@code maxCount}, the oldest channel gets another provisional session. */
  void addChannel(long number, String actor) {
    actorsByChannel.put(number, actor);
    if (actorsByChannel.size() > maxCount) {
      actorsByChannel.remove(actorsByChannel.keySet().iterator().next());
    }
  }

  /** Returns whether the channel of {@code frame} was added with the same actor. */
  boolean tryRemoveChannel(ClientFrame.Begin frame) {
    return frame.actor().equals(actorsByChannel.remove(frame.channel()));
  }
}
