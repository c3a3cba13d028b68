package io.kinetra.events;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Service;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The durable actor through which a server ends players' access on every gateway. Call {@link
 * #configure} and add a store on each node, and send a {@link Revocation} to {@link #REF}. The
 * reply means that it is saved, and that every gateway has applied it or has lost its lease. Repeat
 * it after any other outcome.
 */
public final class Revocations {
  private static final ActorKind<Command, Entries> KIND =
      DurableKind.<Entries, Command, Entries>of(
              "kinetra.revocations",
              Codecs.forType(Entries.class),
              () -> new Entries(0, List.of(), List.of()),
              Codecs.forType(Command.class),
              Codecs.forType(Entries.class),
              RevocationActor::new)
          .toKind()
          .withParallelExecution();

  public static final ActorRef<Command, Entries> REF = KIND.getRef("all");

  private static final Duration MAX_BAN_DURATION = Duration.ofDays(7);
  private static final int MAX_TEXT_LENGTH = 512;

  /** How long an entry outlasts its ban, for clients that resume and gateways that lag. */
  public static final Duration MIN_RETENTION = Duration.ofMinutes(2);

  /**
   * While the store lacks a gateway's registration, a crash of the actor would lose it. So the
   * gateway serves players only for this long after sending a {@link Confirm} that was answered,
   * and a new activation answers no revocation before that has passed.
   */
  public static final Duration UNSAVED_REGISTRATION_LEASE = Duration.ofSeconds(1);

  /** In a {@link Confirm}, it ends every silent gateway of its address. No member has it. */
  static final int ANY_GENERATION = 0;

  /** In the ended gateways of a {@link Confirm}, it matches every gateway of its member. */
  public static final long ANY_INSTANCE = 0;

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

  /**
   * Returns the message which states that the node at {@code nodeAddress} has stopped. Under the
   * {@code available} policy an evicted node may serve another side, so no revocation is answered
   * until it has returned or this message has been answered. A gateway that still confirms stays.
   *
   * @throws IllegalArgumentException if {@code nodeAddress} is no {@code IP:PORT}
   */
  public static Command createForgetGateway(String nodeAddress) {
    GatewayId id =
        new GatewayId(NodeAddress.parse(nodeAddress).toString(), ANY_GENERATION, ANY_INSTANCE);
    return new Confirm(id, 0, List.of(id));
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

  /**
   * A gateway's report that it has applied {@code version}. The first one makes later revocations
   * wait for it. The reply names some other gateways that may have ended, and this one while its
   * registration is unsaved.
   *
   * @param endedGateways those that can no longer serve a player
   */
  public record Confirm(GatewayId gateway, long version, List<GatewayId> endedGateways)
      implements Command {}

  /** One gateway while its node is one member; {@code instance} is random. */
  public record GatewayId(String nodeAddress, int generation, long instance) {
    /** Returns the id that matches every gateway of this one's member. */
    public GatewayId withAnyInstance() {
      return new GatewayId(nodeAddress, generation, ANY_INSTANCE);
    }
  }

  /** A revocation, and the version that has added it. */
  public record Entry(long version, Instant time, Revocation revocation) {
    /** Returns the end of its ban, which is {@code time} if it has none. */
    public Instant getBanEnd() {
      return revocation instanceof Disconnect disconnect
          ? time.plus(disconnect.banDuration())
          : time;
    }

    /** Returns what remains of this entry after a {@link LiftBan}. */
    public Entry withoutBan() {
      return revocation instanceof Disconnect disconnect
          ? new Entry(
              version,
              time,
              new Disconnect(disconnect.player(), disconnect.message(), Duration.ZERO))
          : this;
    }

    /** Returns whether its ban and the {@link #MIN_RETENTION} have ended before {@code now}. */
    public boolean isExpired(Instant now) {
      return getBanEnd().plus(MIN_RETENTION).isBefore(now);
    }

    boolean isBan() {
      return getBanEnd().isAfter(time);
    }

    int getSize() {
      int size = ENTRY_OVERHEAD + revocation.player().length();
      if (revocation instanceof Disconnect disconnect) {
        return size + disconnect.message().length();
      }
      return revocation instanceof RevokeGrant grant ? size + grant.actor().length() : size;
    }
  }

  /**
   * The bans and the recent revocations in order, or the one that {@code version} has added.
   *
   * @param gateways in the state all that have confirmed, and otherwise as {@link Confirm} says
   */
  public record Entries(long version, List<Entry> entries, List<GatewayId> gateways)
      implements Versioned {}

  private static void checkText(String name, String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          name + " has length=" + text.length() + ", expected at most " + MAX_TEXT_LENGTH);
    }
  }
}
