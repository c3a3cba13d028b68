package io.kinetra.example.match;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.store.Checkpoints;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One match. It publishes a frame at each tick and saves a checkpoint each second; the last one is
 * the result. It may start on demand because it never starts blank: it first restores its
 * checkpoint.
 */
public final class Match implements Actor<Command, Frame> {
  private static final Codec<Arena> ARENA_CODEC = Codecs.forType(Arena.class);
  private static final Codec<Frame> FRAME_CODEC = Codecs.forType(Frame.class);

  public static final ActorKind<Command, Frame> KIND =
      ActorKind.of("match", Codecs.forType(Command.class), FRAME_CODEC, Match::new)
          .withActivationOnDemand();

  private static final long TICK_NANOS = 1_000_000_000L / Arena.TICKS_PER_SECOND;
  private static final long IDLE_TIMEOUT_NANOS = 60_000_000_000L;
  private static final int MAX_WAITING_COUNT = 256;

  /** The commands that arrived before the checkpoint. */
  private final List<Runnable> waitingCommands = new ArrayList<>();

  private Arena arena = Arena.INITIAL;
  private int savedTick;
  private int savedDigest;
  private long lastCommandNanos;
  private boolean isRestored;
  private boolean isSaving;

  @Override
  public void onStart(ActorContext<Command, Frame> context, StartReason reason) {
    lastCommandNanos = context.getNanoTime();
    Checkpoints<Arena> checkpoints = new Checkpoints<>(context, ARENA_CODEC);
    if (isRestored) {
      startTicking(context, checkpoints);
      return;
    }
    checkpoints.restore(
        checkpoint -> {
          arena = checkpoint.orElse(Arena.INITIAL);
          markSaved(arena);
          isRestored = true;
          startTicking(context, checkpoints);
          waitingCommands.forEach(Runnable::run);
          waitingCommands.clear();
        });
  }

  @Override
  public void onMessage(ActorContext<Command, Frame> context, Command command, Reply<Frame> reply) {
    lastCommandNanos = context.getNanoTime();
    if (!isRestored) {
      // Past the limit a command gets no reply, which its caller sees as an unknown outcome.
      if (waitingCommands.size() < MAX_WAITING_COUNT) {
        waitingCommands.add(() -> onMessage(context, command, reply));
      }
      return;
    }
    if (command instanceof Command.Steer steer) {
      arena =
          arena
              .admit(steer.player())
              .update(
                  steer.player(),
                  player ->
                      player.steer(
                          steer.directionX(),
                          steer.directionY(),
                          steer.window() == 0 ? player.window() : steer.window()));
    } else if (command instanceof Command.Arrive arrive) {
      arena = arena.admit(arrive.player());
    } else if (command instanceof Command.Leave leave) {
      arena = arena.update(leave.player(), player -> player.steer(0, 0, player.window()));
    }
    reply.send(createFrame());
  }

  @Override
  public byte @Nullable [] saveState() {
    return isRestored ? Codecs.toBytes(FRAME_CODEC, createFrame()) : null;
  }

  @Override
  public void restoreState(byte[] state) {
    Frame frame = Codecs.fromBytes(FRAME_CODEC, state);
    arena = frame.arena();
    savedTick = frame.savedTick();
    savedDigest = frame.savedDigest();
    isRestored = true;
  }

  private void startTicking(ActorContext<Command, Frame> context, Checkpoints<Arena> checkpoints) {
    // Skipped ticks are not made up: the game stands still while its node does.
    context.scheduleAtFixedRate(
        TICK_NANOS, (skippedCount, latenessNanos) -> runTick(context, checkpoints));
  }

  private void runTick(ActorContext<Command, Frame> context, Checkpoints<Arena> checkpoints) {
    boolean isIdle = context.getNanoTime() - lastCommandNanos > IDLE_TIMEOUT_NANOS;
    boolean isPlaying = !arena.players().isEmpty();
    if (isPlaying) {
      arena = createFrame().isPaused() ? arena : arena.advance(context.getRandom());
      context.publish(createFrame());
    }
    if (arena.tick() - savedTick >= (isPlaying ? Arena.TICKS_PER_SECOND : 1)) {
      saveCheckpoint(checkpoints);
    } else if (isIdle) {
      context.stop();
    }
  }

  private void saveCheckpoint(Checkpoints<Arena> checkpoints) {
    if (isSaving) {
      return;
    }
    isSaving = true;
    Arena checkpoint = arena;
    checkpoints.save(
        checkpoint,
        isDurable -> {
          isSaving = false;
          if (isDurable) {
            markSaved(checkpoint);
          }
        });
  }

  private void markSaved(Arena checkpoint) {
    savedTick = checkpoint.tick();
    savedDigest = checkpoint.digest();
  }

  private Frame createFrame() {
    return new Frame(
        arena, savedTick, savedDigest, arena.tick() - savedTick >= 3 * Arena.TICKS_PER_SECOND);
  }
}
