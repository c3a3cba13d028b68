package io.kinetra.example.match;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One match. Each tick and each command is replicated before a player sees it, so the match goes on
 * from the same tick when its machine fails, also while the database is down.
 */
public final class Match implements DurableActor<Arena, Command, Frame> {
  private static final DurableKind<Arena, Command, Frame> DEFINITION =
      DurableKind.of(
          "match",
          Codecs.forType(Arena.class),
          () -> Arena.INITIAL,
          Codecs.forType(Command.class),
          Codecs.forType(Frame.class),
          Match::new);

  public static final ActorKind<Command, Frame> KIND =
      DEFINITION.withReplication().toKind().withParallelExecution();

  /** The same match for {@code ownership.policy=available}. Each tick then waits for the store. */
  public static final ActorKind<Command, Frame> UNREPLICATED_KIND =
      DEFINITION.toKind().withParallelExecution();

  private static final Duration TICK_PERIOD =
      Duration.ofSeconds(1).dividedBy(Arena.TICKS_PER_SECOND);

  private static final Duration SAVE_RETRY_DELAY = Duration.ofMillis(200);

  /** Bounds what {@link #onStateLoss} takes back while the database works. */
  private static final int SAVE_INTERVAL_TICK_COUNT = 5 * Arena.TICKS_PER_SECOND;

  private int startTick;
  private int saveTick;
  private boolean isSaving;
  private boolean isAwaitingPayout;

  /** After a greater failure, such as a power cut, players prefer a rewound match to none. */
  @Override
  public Optional<Arena> onStateLoss(ActorRef<Command, Frame> self, Arena newestState) {
    return Optional.of(newestState.countRewind());
  }

  @Override
  public void onStart(DurableContext<Arena, Command, Frame> context, StartReason reason) {
    startTick = context.getState().tick();
    saveTick = startTick;
    // Skipped ticks are not made up: the game stands still while its node does.
    context.scheduleAtFixedRate(TICK_PERIOD, (skippedCount, latenessNanos) -> runTick(context));
  }

  @Override
  public void onMessage(
      DurableContext<Arena, Command, Frame> context, Command command, Reply<Frame> reply) {
    Arena arena = context.getState();
    if (command instanceof Command.Steer steer) {
      context.replicate(
          arena
              .admit(steer.player())
              .update(
                  steer.player(),
                  player -> player.steer(steer.directionX(), steer.directionY(), steer.window())));
    } else if (command instanceof Command.Arrive arrive) {
      context.replicate(arena.admit(arrive.player()));
    } else if (command instanceof Command.Leave leave) {
      context.replicate(
          arena.update(leave.player(), player -> player.steer(0, 0, 0).markSeen(arena.tick())));
    }
    reply.send(new Frame(context.getState(), startTick));
  }

  /** The payout is saved with this tick, so a game's last tick does wait for the database. */
  private static void payPlayers(DurableContext<Arena, Command, Frame> context, Arena arena) {
    Map<String, Integer> scores = new TreeMap<>();
    arena.result().forEach(player -> scores.put(player.name(), player.score()));
    Wallet.payOut(
        context,
        context.getSelf().getName() + " #" + (arena.tick() / Arena.ROUND_TICK_COUNT + 1),
        scores);
  }

  /** No frame leaves before the payout is saved, so players would miss the ticks until then. */
  private void pauseUntilSaved(DurableContext<Arena, Command, Frame> context) {
    isAwaitingPayout = true;
    context.saveInBackground(
        failure -> {
          isAwaitingPayout = failure.isPresent();
          if (isAwaitingPayout) {
            context.schedule(SAVE_RETRY_DELAY, () -> pauseUntilSaved(context));
          }
        });
  }

  private void runTick(DurableContext<Arena, Command, Frame> context) {
    if (isAwaitingPayout || context.getState().players().isEmpty()) {
      return;
    }
    boolean wasPlaying = context.getState().result().isEmpty();
    Arena arena = context.getState().advance(context.getRandom());
    context.replicate(arena);
    if (wasPlaying && !arena.result().isEmpty()) {
      payPlayers(context, arena);
      pauseUntilSaved(context);
    }
    context.publish(new Frame(arena, startTick));
    if (!isSaving && arena.tick() - saveTick >= SAVE_INTERVAL_TICK_COUNT) {
      isSaving = true;
      saveTick = arena.tick();
      context.saveInBackground(failure -> isSaving = false);
    }
  }
}
