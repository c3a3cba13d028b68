package io.kinetra.verify.history;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.Channel;
import io.kinetra.trace.ActorName;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.EventType;
import io.kinetra.trace.LocalViolation;
import io.kinetra.trace.OneWayStep;
import io.kinetra.trace.Records;
import io.kinetra.trace.RegistrationStep;
import io.kinetra.trace.StateChange;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.WorkloadNames;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Recognizes every event of one actor: also its messages, routes, handlers and datagrams. */
public final class ActorEvents implements Predicate<TraceEvent> {
  private final ActorSelector selector;
  private final Set<ActorName> actors = new LinkedHashSet<>();
  private final Set<String> activations = new TreeSet<>();

  /** The end that all names of the selector have in common. */
  private final byte[] nameSuffix;

  private final LongSet tokens = new LongOpenHashSet();
  private final LongSet nameIds = new LongOpenHashSet();

  /** Learns the actor's activations from its {@link TraceIndex#readActor indexed events}. */
  public ActorEvents(ActorSelector selector, List<TraceEvent> indexedEvents) {
    this.selector = selector;
    for (TraceEvent event : indexedEvents) {
      actors.add(Objects.requireNonNull(ActorName.find(event)));
      if (event.getType() == EventType.ACTOR) {
        Records.ActorChange change = Records.ActorChange.read(event);
        tokens.add(change.fencingToken());
        activations.add(Records.formatActivation(event.getNode(), change.fencingToken()));
        nameIds.add(change.name().id());
      }
    }
    // A workload name may have had calls but no activation.
    long workloadId = selector.findWorkloadId();
    if (workloadId != WorkloadNames.NO_ID) {
      nameIds.add(workloadId);
      actors.add(new ActorName(WorkloadNames.KIND_NAME, WorkloadNames.format(workloadId)));
    }
    nameSuffix =
        actors.stream()
            .map(ActorName::name)
            .min(Comparator.comparingInt(String::length))
            .orElse("")
            .getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public boolean test(TraceEvent event) {
    return switch (event.getType()) {
      case REQUEST -> nameIds.contains(Records.Request.read(event).nameId());
      case ONE_WAY -> isTarget(OneWayStep.read(event).target());
      case LOOKUP -> nameIds.contains(Records.Lookup.read(event).nameId());
      case ROUTE -> nameIds.contains(Records.Route.read(event).name().id());
      case REGISTRATION -> isTarget(RegistrationStep.read(event).name());
      case VIOLATION -> nameIds.contains(LocalViolation.read(event).nameId());
      case HANDLED -> isActivation(event.getNode(), Records.Handled.read(event).fencingToken());
      case STATE -> isActivation(event.getNode(), StateChange.read(event).fencingToken());
      case NOTE ->
          actors.stream().anyMatch(actor -> Records.readNote(event).startsWith(actor + " threw "));
      case DATAGRAM -> isNamedIn(Records.Datagram.read(event));
      default -> selector.matches(event);
    };
  }

  /** Returns whether {@code event} is a request or a step of a one-way message to this actor. */
  public boolean isCall(TraceEvent event) {
    return (event.getType() == EventType.REQUEST || event.getType() == EventType.ONE_WAY)
        && test(event);
  }

  /** Returns the first such event of {@code trace}, or an empty list. */
  public List<TraceEvent> findFirstCall(Trace trace) {
    List<TraceEvent> calls = new ArrayList<>();
    trace
        .scanActorStreams(Long.MIN_VALUE / 2, Long.MAX_VALUE)
        .forEachInOrder(
            this::isCall,
            event -> {
              calls.add(event.copy());
              return false;
            });
    return calls;
  }

  private boolean isTarget(Records.Name target) {
    return nameIds.contains(target.id()) || selector.text().equals(target.text());
  }

  private boolean isActivation(int node, long fencingToken) {
    return tokens.contains(fencingToken)
        && activations.contains(Records.formatActivation(node, fencingToken));
  }

  /** Costs a small part of decoding the datagram, and rules out nearly all. */
  private static boolean containsBytes(WireReader payload, byte[] name) {
    byte[] buffer = payload.getBuffer();
    int lastOffset = payload.getPosition() + payload.getRemaining() - name.length;
    for (int offset = payload.getPosition(); offset <= lastOffset; offset++) {
      int length = 0;
      while (length < name.length && buffer[offset + length] == name[length]) {
        length++;
      }
      if (length == name.length) {
        return true;
      }
    }
    return false;
  }

  private boolean isNamedIn(Records.Datagram datagram) {
    return datagram.channel() == Channel.DATA
        && datagram.hasPayload()
        && containsBytes(datagram.payload(), nameSuffix)
        && datagram.describeMessages().stream()
            .anyMatch(
                message ->
                    actors.stream().anyMatch(actor -> actor.name().equals(message.get("name"))));
  }
}
