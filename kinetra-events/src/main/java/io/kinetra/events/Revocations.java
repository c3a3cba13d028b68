package io.kinetra.events;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.Service;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The durable actor through which a server ends players' access on every gateway. Call {@link
 * #configure} and add a store on each node, and send a {@link Revocation} to {@link #REF}. The
 * reply means that it is saved, and on its way to the gateways. It may be repeated after any other
 * outcome.
 */
public final class Revocations {
  private static final ActorKind<Command, Entries> KIND =
      DurableKind.<Entries, Command, Entries>of(
              "kinetra.revocations",
              Codecs.forType(Entries.class),
              () -> new Entries(0, List.of()),
              Codecs.forType(Command.class),
              Codecs.forType(Entries.class),
              () -> Revocations::handleCommand)
          .toKind()
          .withParallelExecution();

  public static final ActorRef<Command, Entries> REF = KIND.getRef("all");

  private static final Duration MAX_BAN_DURATION = Duration.ofDays(7);
  private static final int MAX_TEXT_LENGTH = 512;

  /** By then, a gateway that has not read an entry has lost its lease and its connections. */
  private static final Duration MIN_RETENTION = Duration.ofMinutes(2);

  /** In characters, of which each takes up to three bytes of a checkpoint. */
  private static final int MAX_SIZE = 1 << 20;

  /** Bans leave the rest to the revocations that are kept only briefly. */
  private static final int MAX_SIZE_FOR_BAN = MAX_SIZE / 4 * 3;

  private static final int ENTRY_OVERHEAD = 32;

  /** Shows a node's gateway that it must follow the revocations. */
  private static final Service MARKER = new Service() {};

  private Revocations() {}

  /** Adds the actor, and makes the node's gateway obey it. */
  public static void configure(ApplicationBuilder builder) {
    builder.addKind(KIND).addService(MARKER);
  }

  /** Returns whether the node that has {@code services} was configured. */
  public static boolean isConfigured(List<Service> services) {
    return services.contains(MARKER);
  }

  /** A message to {@link #REF}. */
  public sealed interface Command {}

  /** What every gateway does to one player. */
  public sealed interface Revocation extends Command {
    String player();
  }

  /**
   * Closes the player's WebSockets as {@code forbidden}, and tells the clients not to reconnect.
   *
   * @param message what the client is told
   * @param banDuration how long every request of the player is refused, up to 7 days. It shortens
   *     no earlier ban. Let it outlast the player's tokens, and stop issuing new ones
   */
  public record Disconnect(String player, String message, Duration banDuration)
      implements Revocation {
    /** Validates the components. */
    public Disconnect {
      checkText("player", player);
      checkText("message", message);
      if (banDuration.isNegative() || banDuration.compareTo(MAX_BAN_DURATION) > 0) {
        throw new IllegalArgumentException(
            "banDuration=" + banDuration + " must be between zero and 7 days");
      }
    }
  }

  /** Ends the player's bans. */
  public record LiftBan(String player) implements Revocation {
    /** Validates the component. */
    public LiftBan {
      checkText("player", player);
    }
  }

  /**
   * Suspends the player's access to {@code actor} until the route's hook has decided again.
   *
   * @param actor {@code kind/name}, or empty for all actors
   */
  public record RevokeGrant(String player, String actor) implements Revocation {
    /** Validates the components. */
    public RevokeGrant {
      checkText("player", player);
      checkText("actor", actor);
      if (!actor.isEmpty() && actor.indexOf('/') < 0) {
        throw new IllegalArgumentException("actor='" + actor + "' must be KIND/NAME, or empty");
      }
    }
  }

  /** A gateway's request for the version, and for the entries if {@code includesEntries}. */
  public record Read(boolean includesEntries) implements Command {}

  /** A revocation, and the version that has added it. */
  public record Entry(long version, Instant time, Revocation revocation) {
    /** Returns the end of its ban, which is {@code time} if it has none. */
    public Instant getBanEnd() {
      return revocation instanceof Disconnect disconnect
          ? time.plus(disconnect.banDuration())
          : time;
    }

    private int getSize() {
      int size = ENTRY_OVERHEAD + revocation.player().length();
      if (revocation instanceof Disconnect disconnect) {
        return size + disconnect.message().length();
      }
      return revocation instanceof RevokeGrant grant ? size + grant.actor().length() : size;
    }
  }

  /** The bans and the recent revocations in order, or the one that {@code version} has added. */
  public record Entries(long version, List<Entry> entries) implements Versioned {}

  private static void checkText(String name, String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          name + " has length=" + text.length() + ", expected at most " + MAX_TEXT_LENGTH);
    }
  }

  private static void handleCommand(
      DurableContext<Entries, Command, Entries> context, Command command, Reply<Entries> reply) {
    Entries state = context.getState();
    if (command instanceof Read read) {
      reply.send(read.includesEntries() ? state : new Entries(state.version(), List.of()));
      return;
    }
    Entry added = new Entry(state.version() + 1, context.getWallTime(), (Revocation) command);
    List<Entry> entries = new ArrayList<>(state.entries());
    entries.removeIf(entry -> isObsolete(entry, added));
    entries.add(added);
    boolean isBan = added.getBanEnd().isAfter(added.time());
    if (entries.stream().mapToInt(Entry::getSize).sum() > (isBan ? MAX_SIZE_FOR_BAN : MAX_SIZE)) {
      reply.refuse(Refusal.OVERLOADED, "the list is full with entry count=" + entries.size());
      return;
    }
    context.persist(new Entries(added.version(), entries));
    context.publish(new Entries(added.version(), List.of(added)));
    reply.send(new Entries(added.version(), List.of()));
  }

  /** A lifted ban goes at once, because it would outlast the entry that lifts it. */
  private static boolean isObsolete(Entry entry, Entry added) {
    return entry.getBanEnd().plus(MIN_RETENTION).isBefore(added.time())
        || (added.revocation() instanceof LiftBan lift
            && entry.revocation() instanceof Disconnect disconnect
            && disconnect.player().equals(lift.player()));
  }
}
