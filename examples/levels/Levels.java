import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;

/** Guilds that collect points and rise in level. It has a bug, which docs/incidents.md finds. */
public final class Levels implements GatewayApplication {
  public record Points(int amount) {}

  public record Award(String player, int amount) {}

  public record Standing(int total, String level) {}

  private static final String[] LEVELS = {"bronze", "silver", "gold"};
  private static final int POINTS_PER_LEVEL = 1_000;
  private static final ActorKind<Award, Standing> KIND =
      ActorKind.of("guild", Codecs.forType(Award.class), Codecs.forType(Standing.class), Guild::new)
          .withActivationOnDemand();

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(KIND);
  }

  @Override
  public void configureRoutes(Routes routes) {
    routes
        .expose(KIND)
        .addMethod("award", Points.class, (caller, body) -> new Award(caller.id(), body.amount()));
  }

  private static final class Guild implements Actor<Award, Standing> {
    private int total;

    @Override
    public void onMessage(
        ActorContext<Award, Standing> context, Award award, Reply<Standing> reply) {
      total += award.amount();
      int levelIndex = total / POINTS_PER_LEVEL;
      reply.send(new Standing(total, LEVELS[levelIndex]));
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(Codecs.LONG, (long) total);
    }

    @Override
    public void restoreState(byte[] state) {
      total = Codecs.fromBytes(Codecs.LONG, state).intValue();
    }
  }
}
