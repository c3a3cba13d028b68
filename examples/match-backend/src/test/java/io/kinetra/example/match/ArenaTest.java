package io.kinetra.example.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArenaTest {
  @Test
  void admitsEightPlayers() {
    Arena arena = Arena.INITIAL;
    for (int i = 0; i < 10; i++) {
      arena = arena.steer("player-" + i, 0, 0).steer("player-0", 1, 0);
    }

    assertThat(arena.players()).hasSize(8).extracting(Player::name).doesNotContain("player-8");
  }

  @Test
  void scoresAndMovesTheCoinWhenAPlayerReachesIt() {
    Arena arena = new Arena(0, 0, 500, 500, List.of(new Player("ada", 450, 500, 1, 0, 0)));

    Arena approaching = arena.advance(new SplittableRandom(1));
    Arena scored = approaching.advance(new SplittableRandom(1));

    assertThat(approaching.players().get(0).score()).isZero();
    assertThat(scored.players().get(0).score()).isEqualTo(1);
    assertThat(List.of(scored.coinX(), scored.coinY())).isNotEqualTo(List.of(500, 500));
  }
}
