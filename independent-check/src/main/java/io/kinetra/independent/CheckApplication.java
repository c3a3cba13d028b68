package io.kinetra.independent;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import io.kinetra.independent.Counter.Count;
import io.kinetra.independent.Counter.Increment;
import io.kinetra.store.JdbcCheckpointStore;
import java.util.List;

/**
 * Exposes {@link Counter} on demand (counter), by creation (room) and with checkpoints (ledger).
 */
public final class CheckApplication implements GatewayApplication {
  private final ActorLog log = new ActorLog();
  private final List<ActorKind<Increment, Count>> kinds =
      List.of(
          createKind("counter", false).withActivationOnDemand(),
          createKind("room", false),
          createKind("ledger", true).withActivationOnDemand());

  private ActorKind<Increment, Count> createKind(String name, boolean isDurable) {
    return ActorKind.of(
        name,
        Codecs.forType(Increment.class),
        Codecs.forType(Count.class),
        () -> new Counter(log, isDurable));
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    JdbcCheckpointStore.openDefault().configure(builder);
    kinds.forEach(builder::addKind);
  }

  @Override
  public void configureRoutes(Routes routes) {
    for (ActorKind<Increment, Count> kind : kinds) {
      routes
          .expose(kind)
          .addMethod("increment", Increment.class, (caller, body) -> body)
          .allowCreate()
          .allowWatch();
    }
  }
}
