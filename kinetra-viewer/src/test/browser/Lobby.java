import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/** Each node keeps sending its six players, in random order, into one lobby. */
public final class Lobby implements Application, Actor<String, String> {
  private static final ActorKind<String, String> KIND =
      ActorKind.of("lobby", Codecs.STRING, Codecs.STRING, Lobby::new).withActivationOnDemand();

  record Player(String name, int rating) {}

  private final Set<Player> players = new LinkedHashSet<>();

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.setVersion("7.1").addKind(KIND);
    builder.addStartTask(
        system ->
            system.scheduleAtFixedRate(
                Duration.ofMillis(100),
                (skippedCount, latenessNanos) -> {
                  String player = system.getNodeAddress() + "/" + system.getRandom().nextInt(6);
                  system.ask(KIND.getRef("main"), player, outcome -> {});
                }));
  }

  @Override
  public void onMessage(ActorContext<String, String> context, String player, Reply<String> reply) {
    addPlayer(player);
    reply.send(player);
  }

  private void addPlayer(String name) {
    players.add(new Player(name, name.hashCode()));
  }

  @Override
  public byte[] saveState() {
    return Codecs.toBytes(
        Codecs.STRING, String.join("\n", players.stream().map(Player::name).toList()));
  }

  @Override
  public void restoreState(byte[] state) {
    Codecs.fromBytes(Codecs.STRING, state).lines().forEach(this::addPlayer);
  }
}
