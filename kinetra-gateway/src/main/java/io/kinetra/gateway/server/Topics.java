package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import java.util.HashMap;
import java.util.Map;

/** Keeps one {@link Topic} for each actor that has subscribers. */
final class Topics {
  private final GatewayContext gateway;
  private final Map<String, Topic<?, ?>> topicsByActor = new HashMap<>();

  Topics(GatewayContext gateway) {
    this.gateway = gateway;
  }

  void subscribe(Target<?, ?> target, Subscription subscription) {
    Topic<?, ?> topic = topicsByActor.get(target.actor());
    if (topic == null) {
      topic = new Topic<>(gateway, target);
      if (!topic.tryStart()) {
        throw new RefusedException(Reason.OVERLOADED, Reason.OVERLOADED.getDefaultMessage());
      }
      topicsByActor.put(target.actor(), topic);
      gateway.metrics.topicCount.incrementAndGet();
    }
    topic.addSubscription(subscription);
  }

  void unsubscribe(String actor, Subscription subscription) {
    Topic<?, ?> topic = topicsByActor.get(actor);
    if (topic != null && topic.removeSubscription(subscription)) {
      topicsByActor.remove(actor);
      gateway.metrics.topicCount.decrementAndGet();
      topic.stop();
    }
  }
}
