package io.kinetra.example.match;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;

/**
 * One match. It publishes a frame at each tick without waiting for the store, saves each second,
 * and pauses rather than play on unsaved.
 */
public final class Match implements DurableActor<Arena, Command, Frame> {
  public static final ActorKind<Command, Frame> KIND =
      DurableKind.of(
              "match",
              Codecs.forType(Arena.class),
              () -> Arena.INITIAL,
              Codecs.forType(Command.class),
              Codecs.forType(Frame.class),
              Match::new)
          .toKind()
          .withParallelExecution();

  private static final Duration TICK_PERIOD =
      Duration.ofSeconds(1).dividedBy(Arena.TICKS_PER_SECOND);
  private static final int MAX_UNSAVED_TICK_COUNT = 3 * Arena.TICKS_PER_SECOND;

  private Arena savedArena = Arena.INITIAL;
  private boolean isSaving;

  @Override
  public void onStart(DurableContext<Arena, Command, Frame> context, StartReason reason) {
    savedArena = context.getState();
    if (reason == StartReason.MIGRATED) {
      // A move brings unsaved ticks, so no frame may call them final before they are written.
      context.persist(savedArena);
    }
    // Skipped ticks are not made up: the game stands still while its node does.
    context.scheduleAtFixedRate(TICK_PERIOD, (skippedCount, latenessNanos) -> runTick(context));
  }

  @Override
  public void onMessage(
      DurableContext<Arena, Command, Frame> context, Command command, Reply<Frame> reply) {
    Arena arena = context.getState();
    if (command instanceof Command.Steer steer) {
      context.setState(
          arena
              .admit(steer.player())
              .update(
                  steer.player(),
                  player -> player.steer(steer.directionX(), steer.directionY(), steer.window())));
    } else if (command instanceof Command.Arrive arrive) {
      context.setState(arena.admit(arrive.player()));
    } else if (command instanceof Command.Leave leave) {
      context.setState(
          arena.update(leave.player(), player -> player.steer(0, 0, 0).markSeen(arena.tick())));
    }
    reply.send(createFrame(context.getState()));
  }

  private void runTick(DurableContext<Arena, Command, Frame> context) {
    if (!context.getState().players().isEmpty()) {
      if (!isPaused(context.getState())) {
        context.setState(context.getState().advance(context.getRandom()));
      }
      context.publish(createFrame(context.getState()));
    }
    Arena arena = context.getState();
    if (!isSaving && arena.tick() - savedArena.tick() >= Arena.TICKS_PER_SECOND) {
      isSaving = true;
      context.saveInBackground(
          failure -> {
            isSaving = false;
            savedArena = failure.isEmpty() ? arena : savedArena;
          });
    }
  }

  private boolean isPaused(Arena arena) {
    return arena.tick() - savedArena.tick() >= MAX_UNSAVED_TICK_COUNT;
  }

  private Frame createFrame(Arena arena) {
    return new Frame(arena, savedArena.tick(), savedArena.digest(), isPaused(arena));
  }
}
