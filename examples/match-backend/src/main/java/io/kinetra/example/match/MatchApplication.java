package io.kinetra.example.match;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Service;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import io.kinetra.gateway.auth.AccessRequest;
import io.kinetra.gateway.auth.Caller;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.JdbcCheckpointStore;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.LongAdder;

/** The matches and wallets, their store, and what browsers may do with them. */
public final class MatchApplication implements GatewayApplication {
  /** The body of a client's {@code steer} call. The player's name comes from its token. */
  public record Direction(int x, int y, OptionalLong window) {}

  /** A frame as one client gets it, with that client's own player. */
  public record View(Arena arena, int startTick, Optional<Player> you) {}

  private final CheckpointStore store;
  private final ActorKind<Command, Frame> kind;
  private final LongAdder refusalCount = new LongAdder();

  /**
   * Uses the default store; {@code --app} calls this constructor. {@code COIN_RACE_REPLICATION=off}
   * in the environment selects {@link Match#UNREPLICATED_KIND}.
   */
  public MatchApplication() {
    this(
        JdbcCheckpointStore.openDefault(),
        "off".equals(System.getenv("COIN_RACE_REPLICATION"))
            ? Match.UNREPLICATED_KIND
            : Match.KIND);
  }

  public MatchApplication(CheckpointStore store) {
    this(store, Match.KIND);
  }

  public MatchApplication(CheckpointStore store, ActorKind<Command, Frame> kind) {
    this.store = store;
    this.kind = kind;
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    store.configure(builder);
    builder.setVersion("0.2.0").addKind(kind).addKind(Wallet.KIND);
    builder.addService(
        new Service() {
          @Override
          public void collectMetrics(MetricSink sink) {
            sink.addCounter(
                "coin_race_refusals_total",
                "Requests refused for lack of a seat.",
                refusalCount.doubleValue());
          }
        });
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .expose(kind)
        .addMethod(
            "steer",
            Direction.class,
            (caller, direction) ->
                new Command.Steer(
                    caller.id(), direction.x(), direction.y(), direction.window().orElse(0)))
        .addMethod("show", caller -> new Command.Show())
        .authorizeWith(this::checkRoom)
        .sendOnConnect(caller -> new Command.Arrive(caller.id()))
        .sendOnDisconnect(caller -> new Command.Leave(caller.id()))
        .renderForCaller(MatchApplication::renderFrame)
        .allowWatch();
    Wallet.addRoute(routes);
    routes.serveStaticFiles(MatchApplication.class, "web");
  }

  /** Takes no seat, because lookups and {@code show} pass here too; watching or steering does. */
  private CompletionStage<Boolean> checkRoom(AccessRequest access) {
    String player = access.getCaller().id();
    return access
        .ask(kind.getRef(access.getActorName()), new Command.Show())
        .thenApply(
            frame -> {
              if (!frame.arena().hasRoomFor(player)) {
                refusalCount.increment();
                throw new RefusedException(Reason.FORBIDDEN, "the match is full");
              }
              return true;
            });
  }

  private static View renderFrame(Caller caller, Frame frame) {
    return new View(frame.arena(), frame.startTick(), frame.arena().findPlayer(caller.id()));
  }
}
