package io.kinetra.demo;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Watcher;
import io.kinetra.example.match.Arena;
import io.kinetra.example.match.Command;
import io.kinetra.example.match.Frame;
import io.kinetra.example.match.Match;
import io.kinetra.example.match.Player;
import io.kinetra.trace.NodeAddresses;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The eight players of one match, who chase the coin, and report each frame that they see. */
final class Bots implements Watcher<Frame> {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ActorRef<Command, Frame> match;
  private final NodeAddresses addresses;
  private final Consumer<String> notes;
  private @Nullable Arena arena;
  private boolean isWatching;
  private int host;

  Bots(String matchName, NodeAddresses addresses, Consumer<String> notes) {
    this.match = Match.KIND.getRef(matchName);
    this.addresses = addresses;
    this.notes = notes;
  }

  /** Sends one command for each player. */
  void steer(ActorSystem system) {
    if (!isWatching) {
      isWatching = true;
      system.watch(match, this);
    }
    for (int index = 0; index < Arena.MAX_PLAYER_COUNT; index++) {
      system.ask(match, chooseDirection(index), TIMEOUT, index == 0 ? this::report : outcome -> {});
    }
  }

  private Command chooseDirection(int index) {
    String name = "bot-" + index;
    Player player = arena == null ? null : arena.findPlayer(name).orElse(null);
    if (arena == null || player == null) {
      return new Command.Steer(name, 0, 0, 0);
    }
    return new Command.Steer(
        name,
        Integer.signum(arena.coinX() - player.x()),
        Integer.signum(arena.coinY() - player.y()),
        0);
  }

  private void report(Outcome<Frame> outcome) {
    if (!(outcome instanceof Outcome.Ok)) {
      notes.accept(DemoNote.UNANSWERED.format(match.getName()));
    }
  }

  @Override
  public void onAttached(Owner owner) {
    host = addresses.findIndex(owner.host());
  }

  @Override
  public void onUpdate(long fencingToken, long sequence, Frame frame) {
    arena = frame.arena();
    notes.accept(
        DemoNote.FRAME.format(
            match.getName(), host, fencingToken, arena.tick(), frame.startTick()));
  }

  @Override
  public void onTerminated() {
    isWatching = false;
  }
}
