package soak;

import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import java.time.Duration;
import soak.Game.Frame;
import soak.Game.Input;
import soak.Game.Operation;

/** Replicates and publishes each tick. Its name is INDEX-PAYLOAD_SIZE, then optionally -MODE. */
final class Match implements DurableActor<State, Input, Frame> {
  private static final Duration TICK_PERIOD = Duration.ofNanos(33_333_333);
  private static final Duration IDLE_TICK_PERIOD = Duration.ofSeconds(1);
  private static final long SLOW_HANDLER_MILLIS = 300;

  private int startTick;

  @Override
  public void onStart(DurableContext<State, Input, Frame> context, StartReason reason) {
    startTick = context.getState().board().tick();
    String name = context.getSelf().getName();
    context.scheduleAtFixedRate(
        name.endsWith("-idle") ? IDLE_TICK_PERIOD : TICK_PERIOD,
        (skippedCount, lateness) -> runTick(context, name));
  }

  private void runTick(DurableContext<State, Input, Frame> context, String name) {
    Board board = context.getState().board();
    boolean isShrunk = name.endsWith("-resize") && board.tick() / 150 % 2 == 0;
    int payloadSize = isShrunk ? 4096 : Integer.parseInt(name.split("-")[1]);
    State next =
        context.getState().withTick(board.advanceTick(payloadSize, context.getRandom().nextInt()));
    if (name.endsWith("-unsafe")) {
      // A planted bug, which the checker must report after a crash: the tick is published before it
      // is copied.
      context.setState(next);
    } else if (name.endsWith("-persist") && next.board().tick() % 30 == 0) {
      context.persist(next);
    } else {
      context.replicate(next);
    }
    context.publish(next.toFrame(startTick));
  }

  @Override
  public void onMessage(
      DurableContext<State, Input, Frame> context, Input input, Reply<Frame> reply) {
    Operation operation = input.operation();
    if (operation == Operation.SLOW) {
      blockHandler();
    }
    if (operation != Operation.SHOW) {
      State next = context.getState().withInput(context.getState().board().applyInput(input));
      if (operation == Operation.STEP || operation == Operation.SLOW) {
        context.setState(next);
        return;
      }
      context.replicate(next);
    }
    if (operation == Operation.FAIL) {
      throw new IllegalStateException("requested failure; number=" + input.number());
    }
    reply.send(context.getState().toFrame(startTick));
  }

  private static void blockHandler() {
    try {
      Thread.sleep(SLOW_HANDLER_MILLIS);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
