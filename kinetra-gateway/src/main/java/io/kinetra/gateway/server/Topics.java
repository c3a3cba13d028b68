package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps one {@link Topic} for each actor that has subscribers. Each call runs on its {@code
 * ioThread}.
 */
final class Topics {
  private final GatewayContext gateway;
  private final int coreIndex;
  private final Map<String, Topic<?, ?>> topicsByActor = new HashMap<>();

  Topics(GatewayContext gateway, int coreIndex) {
    this.coreIndex = coreIndex;
    this.gateway = gateway;
  }

  /** Returns the part of the actor's topic to which the caller then adds its subscription. */
  synchronized FanOut getFanOut(Target<?, ?> target, IoThread ioThread) {
    Topic<?, ?> topic = topicsByActor.get(target.actor());
    if (topic == null) {
      topic = new Topic<>(gateway, target, coreIndex);
      if (!topic.tryStart()) {
        throw new RefusedException(Reason.OVERLOADED, Reason.OVERLOADED.getDefaultMessage());
      }
      topicsByActor.put(target.actor(), topic);
      gateway.metrics.topicCount.incrementAndGet();
    }
    return topic.getFanOut(ioThread);
  }

  synchronized void unsubscribe(String actor, IoThread ioThread, Subscription subscription) {
    Topic<?, ?> topic = topicsByActor.get(actor);
    if (topic != null && topic.removeSubscription(ioThread, subscription)) {
      topicsByActor.remove(actor);
      gateway.metrics.topicCount.decrementAndGet();
      topic.stop();
    }
  }
}
