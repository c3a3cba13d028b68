package io.kinetra.core.data.inheritance;

import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.migration.PendingStart;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The claim of a name by the holder of a copy. Once the name is granted, its replica keeps the
 * state, whatever becomes of the actor's start.
 *
 * @param denialListener receives the owner or the holder of a newer copy, if there is one
 * @param endListener runs once, when the actor has started or cannot
 */
record CopyClaim(
    Consumer<MovableActor> grantListener,
    Consumer<@Nullable Owner> denialListener,
    Runnable endListener)
    implements PendingStart {
  CopyClaim(Consumer<MovableActor> grantListener, Consumer<@Nullable Owner> denialListener) {
    this(grantListener, denialListener, () -> {});
  }

  CopyClaim withEndListener(Runnable listener) {
    return new CopyClaim(grantListener, denialListener, listener);
  }

  @Override
  public StartReason getReason() {
    return StartReason.MIGRATED;
  }

  @Override
  public void onStarting(MovableActor actor) {
    grantListener.accept(actor);
  }

  @Override
  public void onDenied(@Nullable Owner winner) {
    denialListener.accept(winner);
  }

  @Override
  public void onStarted(MovableActor actor) {
    endListener.run();
  }

  @Override
  public void onRefused(Refusal refusal) {
    endListener.run();
  }
}
