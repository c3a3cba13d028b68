package io.kinetra.trace;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The start or the end of a traced one-way message, or the drop of any, on the event's node. */
public record OneWayStep(Records.Name target, int sender, long id, Detail detail) {
  static final int ACCEPTED_CODE = 0;
  static final int HANDLED_CODE = 1;
  static final int DROPPED_CODE = 2;
  static final int COUNTED_DROP_CODE = 3;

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

  /**
   * The message became a dead letter.
   *
   * @param isCounted whether it is untraced, and so counted in {@link LedgerCounters}
   * @param shard the target's shard in the dropping node's view; null before release 0.4.0
   */
  public record Dropped(Refusal reason, String text, boolean isCounted, @Nullable Accepted shard)
      implements Detail {}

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

  private static Accepted readShard(WireReader body) {
    return new Accepted(body.readVarInt(), body.readVarInt() - 1, readBackups(body));
  }

  private static Detail readDetail(WireReader body) {
    int code = body.readUnsignedByte();
    return switch (code) {
      case ACCEPTED_CODE -> readShard(body);
      case HANDLED_CODE -> new Handled(body.readLong());
      case DROPPED_CODE, COUNTED_DROP_CODE ->
          new Dropped(
              body.readChoice(REASONS),
              body.readString(),
              code == COUNTED_DROP_CODE,
              body.getRemaining() == 0 ? null : readShard(body));
      default -> throw new MalformedMessageException("one-way step code=" + code + " is unknown");
    };
  }
}
