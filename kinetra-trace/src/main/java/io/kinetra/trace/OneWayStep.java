package io.kinetra.trace;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import java.util.ArrayList;
import java.util.List;

/** The start or the end of a traced one-way message, on the event's node. */
public record OneWayStep(Records.Name target, int sender, long id, Detail detail) {
  static final int ACCEPTED_CODE = 0;
  static final int HANDLED_CODE = 1;
  static final int DROPPED_CODE = 2;

  private static final List<Refusal> REASONS = List.of(Refusal.values());

  /** What happened to the message. */
  public sealed interface Detail {}

  /**
   * {@code tell} returned true. The nodes are those of the target's shard in the sender's view;
   * {@code backups} includes its former primaries during a transition.
   */
  public record Accepted(int viewNumber, int primary, List<Integer> backups) implements Detail {}

  /** The activation with {@code fencingToken} handled the message. */
  public record Handled(long fencingToken) implements Detail {}

  /** The message became a dead letter. */
  public record Dropped(Refusal reason, String text) implements Detail {}

  public static OneWayStep read(TraceEvent event) {
    WireReader body = event.openBody();
    return new OneWayStep(
        Records.Name.read(body), body.readVarInt(), body.readLong(), readDetail(body));
  }

  public String formatId() {
    return LedgerIds.formatId(sender, id);
  }

  /** Reads the nodes with which {@code body} ends. */
  static List<Integer> readBackups(WireReader body) {
    List<Integer> backups = new ArrayList<>();
    while (body.getRemaining() > 0) {
      backups.add(body.readVarInt() - 1);
    }
    return backups;
  }

  private static Detail readDetail(WireReader body) {
    int code = body.readUnsignedByte();
    return switch (code) {
      case ACCEPTED_CODE ->
          new Accepted(body.readVarInt(), body.readVarInt() - 1, readBackups(body));
      case HANDLED_CODE -> new Handled(body.readLong());
      case DROPPED_CODE -> new Dropped(body.readChoice(REASONS), body.readString());
      default -> throw new MalformedMessageException("one-way step code=" + code + " is unknown");
    };
  }
}
