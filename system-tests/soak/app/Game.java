package soak;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.gateway.ActorRoute;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.util.List;
import java.util.Locale;

/** The soak test's application: two replicated kinds, with one method for each operation. */
public final class Game implements GatewayApplication {
  /** STEP and SLOW apply an input, ASK also replies, FAIL throws, and SHOW only replies. */
  public enum Operation {
    STEP,
    ASK,
    FAIL,
    SLOW,
    SHOW
  }

  public record Input(Operation operation, int slot, int number) {}

  public record Body(int slot, int number) {}

  public record Frame(byte[] bytes) {}

  private static final List<ActorKind<Input, Frame>> KINDS =
      List.of(
          defineKind("match").toKind().withParallelExecution(),
          defineKind("arena").withRestartAfterHostLoss().toKind().withParallelExecution());

  private static DurableKind<State, Input, Frame> defineKind(String name) {
    return DurableKind.of(
            name,
            Codecs.forType(State.class),
            State::createInitial,
            Codecs.forType(Input.class),
            Codecs.forType(Frame.class),
            Match::new)
        .withReplication();
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    JdbcCheckpointStore.openDefault().configure(builder);
    builder.setVersion(State.VERSION);
    KINDS.forEach(builder::addKind);
  }

  @Override
  public void configureRoutes(Routes routes) {
    for (ActorKind<Input, Frame> kind : KINDS) {
      ActorRoute<Input, Frame> route =
          routes.expose(kind).allowWatch().renderBytesWith(Frame::bytes);
      for (Operation operation : Operation.values()) {
        route.addMethod(
            operation.name().toLowerCase(Locale.ROOT),
            Body.class,
            (caller, body) -> new Input(operation, body.slot(), body.number()));
      }
    }
  }
}
