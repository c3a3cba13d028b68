package io.kinetra.conformance;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Owner;
import io.kinetra.api.Reply;
import io.kinetra.api.Watcher;
import java.util.List;

/**
 * Watches the actor that its message names as {@code kind/name}. Placement then leaves that actor
 * on its host, where a fault is to hit it. A drain still moves it.
 */
final class Pin implements Actor<String, String> {
  private final List<ActorKind<?, ?>> kinds;

  Pin(List<ActorKind<?, ?>> kinds) {
    this.kinds = kinds;
  }

  @Override
  public void onMessage(ActorContext<String, String> context, String actor, Reply<String> reply) {
    for (ActorKind<?, ?> kind : kinds) {
      if (actor.startsWith(kind.name() + "/")) {
        context.watch(
            kind.getRef(actor.substring(kind.name().length() + 1)),
            createWatcher(() -> reply.send(actor)));
      }
    }
  }

  private static <R> Watcher<R> createWatcher(Runnable onAttached) {
    return new Watcher<>() {
      @Override
      public void onAttached(Owner owner) {
        onAttached.run();
      }

      @Override
      public void onTerminated() {}
    };
  }
}
