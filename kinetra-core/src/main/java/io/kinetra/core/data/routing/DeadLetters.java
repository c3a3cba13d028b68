package io.kinetra.core.data.routing;

import io.kinetra.api.DeadLetter;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The one place that drops an accepted one-way message. It counts and reports each. */
public final class DeadLetters extends DataComponent {
  /** The refusal of a message whose node has lost its lease or its membership. */
  public static final Outcome.Refused<?> LEASE_LOST =
      new Outcome.Refused<>(Refusal.UNAVAILABLE, "the node lost its lease");

  /** The refusal of a message that would be handled out of order. */
  private static final Outcome.Refused<?> OVERTAKEN =
      new Outcome.Refused<>(Refusal.UNAVAILABLE, "later messages went around an unresponsive node");

  private static final Outcome.Refused<?> OVERTAKEN_REQUEST =
      new Outcome.Refused<>(Refusal.OVERLOADED, "later messages went around a slow node");

  /** Kind ids come from the network, so all that no member runs share one name. */
  private static final String UNKNOWN_KIND_NAME = "unknown";

  private final Int2ObjectOpenHashMap<String> kindNames = new Int2ObjectOpenHashMap<>(0);
  private final Map<String, Map<Refusal, Long>> countsByKind = new TreeMap<>();
  private Consumer<DeadLetter> listener = letter -> {};

  DeadLetters(DataContext context) {
    super(context);
  }

  /** Sets the receiver of each dead letter, which must not call the router. */
  public void setListener(Consumer<DeadLetter> listener) {
    this.listener = listener;
  }

  public void drop(ActorKey key, byte[] payload, Outcome.Refused<?> refusal) {
    String kindName = kindNames.getOrDefault(key.getKindId(), UNKNOWN_KIND_NAME);
    countsByKind
        .computeIfAbsent(kindName, unused -> new TreeMap<>())
        .merge(refusal.reason(), 1L, Long::sum);
    DeadLetter letter = new DeadLetter(kindName, key, payload, refusal.reason(), refusal.detail());
    events.onDeadLetter(time.getNowNanos(), letter);
    listener.accept(letter);
  }

  /** Returns the counts above zero, by kind and reason. */
  public List<DeadLetterCount> getCounts() {
    List<DeadLetterCount> result = new ArrayList<>();
    countsByKind.forEach(
        (kindName, counts) ->
            counts.forEach(
                (reason, count) -> result.add(new DeadLetterCount(kindName, reason, count))));
    return result;
  }

  /** Learns the kinds of new members. Their names stay known after they or this node have left. */
  void handleView(ShardTable previous) {
    View view = cluster.getView();
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      if (view.isOccupied(slot) && !cluster.getShards().hasSameMember(slot, previous)) {
        for (String name : view.getProfile(slot).kinds()) {
          kindNames.put(ActorKey.computeKindId(name), name);
        }
      }
    }
  }

  /** Returns the refusal of an overtaken message. A request that can still get it was only late. */
  public static Outcome.Refused<?> explainOvertaking(Envelope message) {
    return message.type() == DataMessageType.TELL ? OVERTAKEN : OVERTAKEN_REQUEST;
  }
}
