package io.kinetra.independent;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import io.kinetra.independent.Counter.Count;
import io.kinetra.independent.Counter.Increment;
import io.kinetra.independent.Journal.Receipt;
import io.kinetra.independent.Journal.Request;
import io.kinetra.store.JdbcCheckpointStore;
import java.util.List;

/**
 * Exposes {@link Counter} on demand (counter), by creation (room) and with checkpoints (ledger),
 * and {@link Journal} in the version that {@code CHECK_VERSION} selects.
 */
public final class CheckApplication implements GatewayApplication {
  private final ActorLog log = new ActorLog();
  private final List<ActorKind<Increment, Count>> kinds =
      List.of(
          createKind("counter", false).withActivationOnDemand(),
          createKind("room", false),
          createKind("ledger", true).withActivationOnDemand());

  private final boolean isSecondVersion = "2".equals(System.getenv("CHECK_VERSION"));
  private final List<ActorKind<Request, Receipt>> journalKinds =
      isSecondVersion
          ? List.of(
              createJournalKind("journal", new Versions.Second()),
              createJournalKind("new-journal", new Versions.Second()))
          : List.of(createJournalKind("journal", new Versions.First()));

  private static <S> ActorKind<Request, Receipt> createJournalKind(
      String name, Journal.Schema<S> schema) {
    return ActorKind.of(
            name,
            Codecs.forType(Request.class),
            Codecs.forType(Receipt.class),
            () -> new Journal<>(schema))
        .withActivationOnDemand();
  }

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
    journalKinds.forEach(builder::addKind);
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
    journalKinds.forEach(
        kind -> routes.expose(kind).addMethod("append", Request.class, (caller, body) -> body));
  }
}
