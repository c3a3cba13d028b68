package io.kinetra.system;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.store.DurableKind;

/** Two releases of one game. The second adds a kind, a state component and an enum constant. */
final class Releases {
  private Releases() {}

  /** The first release, which counts visits. */
  interface First {
    enum Tier {
      BASIC
    }

    record State(long visitCount, Tier tier) {}

    record Visit() {}

    record Counts(long visitCount) {}

    ActorKind<Visit, Counts> PROFILE =
        DurableKind.<State, Visit, Counts>of(
                "profile",
                Codecs.forType(State.class),
                () -> new State(0, Tier.BASIC),
                Codecs.forType(Visit.class),
                Codecs.forType(Counts.class),
                () ->
                    (context, visit, reply) -> {
                      State state = context.getState();
                      context.persist(new State(state.visitCount() + 1, state.tier()));
                      reply.send(new Counts(context.getState().visitCount()));
                    })
            .toKind();
    Application APPLICATION = builder -> builder.setVersion("1").addKind(PROFILE);
  }

  /** The second release, which also gives a gem for each visit. */
  interface Second {
    enum Tier {
      BASIC,
      GOLD
    }

    record State(long visitCount, Tier tier, long gemCount) {}

    record Visit(boolean isUpgrade) {}

    record Counts(long visitCount, long gemCount) {}

    ActorKind<Visit, Counts> PROFILE = createKind("profile");
    ActorKind<Visit, Counts> GUILD = createKind("guild");
    Application APPLICATION = builder -> builder.setVersion("2").addKind(PROFILE).addKind(GUILD);

    private static ActorKind<Visit, Counts> createKind(String name) {
      return DurableKind.<State, Visit, Counts>of(
              name,
              Codecs.forType(State.class),
              () -> new State(0, Tier.BASIC, 0),
              Codecs.forType(Visit.class),
              Codecs.forType(Counts.class),
              () ->
                  (context, visit, reply) -> {
                    State old = context.getState();
                    Tier tier = visit.isUpgrade() ? Tier.GOLD : old.tier();
                    context.persist(new State(old.visitCount() + 1, tier, old.gemCount() + 1));
                    reply.send(new Counts(old.visitCount() + 1, old.gemCount() + 1));
                  })
          .toKind();
    }
  }
}
