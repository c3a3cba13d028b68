package io.kinetra.independent;

import io.kinetra.api.ActorContext;
import java.time.Duration;

/** Keeps the placement policy moving an actor. */
final class Anchors {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private Anchors() {}

  /** Anchors the actor to random actors of its kind, whose names are below {@code anchorCount}. */
  static void changePeriodically(ActorContext<?, ?> context, int anchorCount) {
    Runnable changeAnchor =
        () -> {
          String name = Integer.toString(context.getRandom().nextInt(anchorCount));
          context.placeNear(context.getSelf().kind().getRef(name));
        };
    changeAnchor.run();
    context.scheduleAtFixedRate(PERIOD, (skippedCount, latenessNanos) -> changeAnchor.run());
  }

  /** Does so for an actor whose name begins with {@code moving-}. */
  static void changeIfMoving(ActorContext<?, ?> context, int anchorCount) {
    if (context.getSelf().getName().startsWith("moving-")) {
      changePeriodically(context, anchorCount);
    }
  }
}
