import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** One match, match/final, that ticks at 30 Hz; about one node in 150 steers it at 10 Hz. */
public final class TickingMatch implements Application {
  public record Steer(String player, int direction) {}

  public record Frame(long tick, Map<String, Integer> positions) {}

  private static final int NODES_PER_PLAYER = 150;
  private static final Codec<Frame> FRAME_CODEC = Codecs.forType(Frame.class);
  private static final ActorKind<Steer, Frame> KIND =
      ActorKind.of("match", Codecs.forType(Steer.class), FRAME_CODEC, Match::new)
          .withActivationOnDemand();

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(KIND);
    builder.addStartTask(
        system -> {
          if (system.getRandom().nextInt(NODES_PER_PLAYER) == 0) {
            system.scheduleAtFixedRate(
                Duration.ofMillis(100),
                (skippedCount, latenessNanos) ->
                    system.tell(
                        KIND.getRef("final"),
                        new Steer(system.getNodeAddress(), system.getRandom().nextInt(3) - 1)));
          }
        });
  }

  private static final class Match implements Actor<Steer, Frame> {
    private final Map<String, Integer> positions = new TreeMap<>();
    private long tick;

    @Override
    public void onStart(ActorContext<Steer, Frame> context, StartReason reason) {
      context.scheduleAtFixedRate(
          Duration.ofSeconds(1).dividedBy(30),
          (skippedCount, latenessNanos) -> context.publish(new Frame(++tick, positions)));
    }

    @Override
    public void onMessage(ActorContext<Steer, Frame> context, Steer steer, Reply<Frame> reply) {
      positions.merge(steer.player(), steer.direction(), Integer::sum);
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(FRAME_CODEC, new Frame(tick, positions));
    }

    @Override
    public void restoreState(byte[] state) {
      Frame frame = Codecs.fromBytes(FRAME_CODEC, state);
      tick = frame.tick();
      positions.putAll(frame.positions());
    }
  }
}
