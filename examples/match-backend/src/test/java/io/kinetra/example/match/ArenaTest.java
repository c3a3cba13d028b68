package io.kinetra.example.match;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArenaTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** Advances {@code arena} while only {@code presentPlayer} shows its presence. */
  private Arena play(Arena arena, int tickCount, String presentPlayer) {
    Arena next = arena;
    for (int i = 0; i < tickCount; i++) {
      next = next.admit(presentPlayer).advance(random);
    }
    return next;
  }

  @Test
  void admitsEightPlayersAndFreesTheSeatsOfAbsentOnes() {
    Arena arena = Arena.INITIAL;
    for (int i = 0; i < 10; i++) {
      arena = arena.admit("player-" + i).admit("player-0");
    }
    assertThat(arena.players()).hasSize(8).extracting(Player::name).doesNotContain("player-8");
    assertThat(play(arena, 20 * Arena.TICKS_PER_SECOND, "player-1").admit("late").players())
        .extracting(player -> player.name() + " " + player.seat())
        .containsExactly("player-1 1", "late 0");
  }

  @Test
  void scoresAndMovesTheCoinWhenAPlayerReachesIt() {
    Arena approaching =
        new Arena(
                0,
                0,
                500,
                500,
                List.of(new Player("ada", 440, 500, 1, 0, 0, 0, 0, 0)),
                List.of(),
                0)
            .advance(random);
    Arena scored = approaching.advance(random);
    assertThat(approaching.players().get(0).score()).isZero();
    assertThat(scored.players().get(0).score()).isEqualTo(1);
    assertThat(List.of(scored.coinX(), scored.coinY())).isNotEqualTo(List.of(500, 500));
  }

  @Test
  void keepsDiscsOnTheBoardAndObeysOnlyTheLatestWindow() {
    Arena arena =
        Arena.INITIAL.admit("ada").update("ada", player -> player.steer(-1, -1, 2).steer(1, 1, 1));
    Player player = play(arena, 100, "ada").players().get(0);
    assertThat(List.of(player.x(), player.y())).containsOnly(Player.RADIUS);
  }

  @Test
  void holdsTheResultAndThenStartsANewGame() {
    int tick = Arena.GAME_TICK_COUNT;
    Arena ended =
        new Arena(
            tick,
            0,
            500,
            500,
            List.of(new Player("ada", 440, 500, 1, 0, 7, 0, 0, tick)),
            List.of(),
            0);
    Arena result = play(ended, Arena.ROUND_TICK_COUNT - tick - 1, "ada");
    assertThat(result.players().get(0).score()).isEqualTo(7);
    assertThat(result.advance(random).players().get(0).score()).isZero();
    assertThat(result.advance(random).tick()).isEqualTo(Arena.ROUND_TICK_COUNT);
  }

  @Test
  void keepsTheResultWhenTheWinnerLeavesAndAnotherPlayerJoins() {
    int remainingTickCount = 8 * Arena.TICKS_PER_SECOND;
    int tick = Arena.GAME_TICK_COUNT - remainingTickCount;
    List<Player> players =
        List.of(
            new Player("ada", 100, 100, 0, 0, 7, 0, 0, tick),
            new Player("bob", 200, 100, 0, 0, 3, 1, 0, tick));
    Arena lastPlayed =
        play(new Arena(tick, 0, 500, 500, players, List.of(), 0), remainingTickCount - 1, "bob");
    Arena ended = play(lastPlayed, 1, "bob");
    Arena last = play(ended, Arena.ROUND_TICK_COUNT - Arena.GAME_TICK_COUNT - 1, "eve");

    assertThat(lastPlayed.result()).isEmpty();
    assertThat(ended.result())
        .extracting(player -> player.name() + " " + player.score())
        .containsExactly("ada 7", "bob 3");
    assertThat(last.players()).extracting(Player::name).containsExactly("bob", "eve");
    assertThat(last.result()).isEqualTo(ended.result());
    assertThat(last.advance(random).result()).isEmpty();
  }

  @Test
  void readsACheckpointOfRelease010() {
    byte[] state =
        HexFormat.of()
            .parseHex(
                "24000000b0549a01142801020a0000000103616461020402000e0a0000000103626f62060800010a");
    assertThat(Codecs.fromBytes(Codecs.forType(Arena.class), state))
        .isEqualTo(
            new Arena(
                5400,
                77,
                10,
                20,
                List.of(
                    new Player("ada", 1, 2, 1, 0, 7, 0, 0, 0),
                    new Player("bob", 3, 4, 0, -1, 5, 0, 0, 0)),
                List.of(),
                0));
  }
}
