package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Request;
import io.kinetra.sim.SimulatedCluster;

class RequestTest {
  sealed interface Command {}

  record GetPrice() implements Command, Request<Command, Price> {}

  record GetName() implements Command, Request<Command, Name> {}

  sealed interface Answer {}

  record Price(long coins) implements Answer {}

  record Name(String text) implements Answer {}

  /** Answers every request with a price, which is wrong for {@link GetName}. */
  private static final ActorKind<Command, Answer> SHOP =
      ActorKind.<Command, Answer>of(
              "shop",
              Codecs.forType(Command.class),
              Codecs.forType(Answer.class),
              () -> (context, command, reply) -> new GetPrice().sendReply(reply, new Price(7)))
          .withActivationOnDemand();

  @SimulationTest(seedCount = 1)
  void givesEachRequestItsOwnReplyType(SimulationRun run) {
    SimulatedCluster cluster = run.startCluster(3, builder -> builder.addKind(SHOP));

    Outcome<Price> price =
        cluster.call(
            0, (system, callback) -> system.request(SHOP.getRef("a"), new GetPrice(), callback));
    Outcome<Name> name =
        cluster.call(
            0, (system, callback) -> system.request(SHOP.getRef("a"), new GetName(), callback));

    assertThat(((Outcome.Ok<Price>) price).value().coins()).isEqualTo(7);
    assertThat(((Outcome.Unknown<Name>) name).cause())
        .isEqualTo("the actor replied with Price, expected Name");
  }
}
