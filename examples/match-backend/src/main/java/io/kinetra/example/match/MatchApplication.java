package io.kinetra.example.match;

import io.kinetra.api.ApplicationBuilder;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.JdbcCheckpointStore;

/** The match actor, its store, and what browsers may do with it. */
public final class MatchApplication implements GatewayApplication {
  /** The body of a client's {@code steer} call. The player's name comes from its token. */
  public record Direction(int x, int y) {}

  private final CheckpointStore store;

  /** Uses the default store; {@code --app} calls this constructor. */
  public MatchApplication() {
    this(JdbcCheckpointStore.openDefault());
  }

  public MatchApplication(CheckpointStore store) {
    this.store = store;
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    store.configure(builder);
    builder.addKind(Match.KIND);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .expose(Match.KIND)
        .addMethod(
            "steer",
            Direction.class,
            (caller, direction) -> new Command.Steer(caller.id(), direction.x(), direction.y()))
        .addMethod("show", caller -> new Command.Show())
        .allowWatch(new Command.Show());
    routes.serveStaticFiles(MatchApplication.class, "web");
  }
}
