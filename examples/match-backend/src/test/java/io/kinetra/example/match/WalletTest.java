package io.kinetra.example.match;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.testkit.ActorTestKit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WalletTest {
  private static final ActorRef<Wallet.Message, Goods> BOB = Wallet.KIND.getRef("bob");

  private final ActorTestKit<Wallet.Message, Goods> ann =
      new ActorTestKit<>(Wallet.KIND.getRef("ann"));

  @Test
  void isPaidOnceAtTheEndOfAGameThroughCrashes() {
    var match = new ActorTestKit<>(Match.KIND.getRef("m"));
    Arena arena = match.askForValue(new Command.Arrive("bob")).arena();
    while (arena.result().isEmpty()) {
      Player bob = arena.players().get(0);
      match.tell(
          new Command.Steer(
              "bob",
              Integer.signum(arena.coinX() - bob.x()),
              Integer.signum(arena.coinY() - bob.y()),
              0));
      match.advance(Duration.ofMillis(40));
      match.crash();
      arena = match.askForValue(new Command.Arrive("bob")).arena();
    }
    match.advance(Duration.ofSeconds(9));

    assertThat(match.takeMessages(BOB))
        .containsExactly(
            new Wallet.Credit(arena.result().get(0).score(), List.of("m #1 trophy of bob")));
  }

  @Test
  void paysOnlyWithCoinsThatItHas() {
    ann.tell(new Wallet.Credit(10, List.of()));

    assertThat(ann.askForValue(new Trade.Buy("bob", "cup", 7)).coins()).isEqualTo(3);
    assertThat(ann.ask(new Trade.Buy("bob", "cup", 7))).isInstanceOf(Outcome.Refused.class);
    assertThat(ann.ask(new Trade.Buy("bob", "cup", -7))).isInstanceOf(Outcome.Refused.class);
    assertThat(ann.takeMessages(BOB)).containsExactly(new Trade.Sell("ann", "cup", 7));
  }

  @Test
  void sellsAnItemOnceAtItsPriceAndRefundsEveryOtherOrder() {
    ann.tell(new Wallet.Credit(0, List.of("cup")));
    ann.tell(new Wallet.Offer("cup", 7));

    Stream.of(6, 7, 7).forEach(price -> ann.tell(new Trade.Sell("bob", "cup", price)));

    assertThat(ann.askForValue(new Wallet.Show())).isEqualTo(new Goods(7, Map.of()));
    assertThat(ann.takeMessages(BOB))
        .containsExactly(
            new Wallet.Credit(6, List.of()),
            new Wallet.Credit(0, List.of("cup")),
            new Wallet.Credit(7, List.of()));
  }
}
