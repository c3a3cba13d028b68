package io.kinetra.workload;

import io.kinetra.api.Codecs;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.events.Cursor;
import io.kinetra.events.TopicKind;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.InputSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.workload.InputClients.ActorType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The topics of one simulation and their subscribers, which its nodes share. */
final class EventClients {
  private static final int SUBSCRIBERS_PER_TOPIC = 4;

  /** One topic; {@code nameId} follows those of the actors that get inputs. */
  record Topic(ActorType type, TopicKind<Long> kind, long nameId, EventChecker checker) {
    String getName() {
      return WorkloadNames.formatReplicated(nameId);
    }
  }

  /** What one subscriber keeps across its connections. */
  static final class Subscriber {
    final int index;
    final Topic topic;
    @Nullable Cursor cursor;

    /** Counts its connections; only the latest is read. */
    int epoch;

    /** When its connection was last served, on the simulation's clock. */
    long lastHeardNanos;

    Subscriber(int index, Topic topic) {
      this.index = index;
      this.topic = topic;
    }
  }

  final List<TopicKind<Long>> kinds = new ArrayList<>();
  final List<Topic> topics = new ArrayList<>();
  final List<Subscriber> subscribers = new ArrayList<>();

  /** Whether every node is a host, and every fault a drain that may not end an actor. */
  private final boolean hasOnlyDrains;

  private long lastReadyNanos = -1;
  private boolean hasStoppedWhole;

  /** Under the policy {@code available}, each side has its own log of a topic in memory. */
  EventClients(Scenario scenario, InputSpec spec, boolean allowsDuplicates) {
    hasOnlyDrains =
        scenario.faults().stream()
                .allMatch(
                    fault -> fault.effect() instanceof FaultEffect.Leave leave && !leave.isForced())
            && IntStream.range(0, scenario.cluster().nodeCount())
                .allMatch(
                    node -> scenario.cluster().getRoles(node).equals(MemberProfile.DEFAULT_ROLES));
    List<ActorType> types = new ArrayList<>();
    for (ActorType type : ActorType.values()) {
      if (spec.subscriberCount() > 0
          && (type != ActorType.PLAIN || !allowsDuplicates)
          && (type != ActorType.REPLICATED || spec.isReplicated())) {
        types.add(type);
        kinds.add(defineKind(type));
      }
    }
    for (int index = 0; index < spec.subscriberCount(); index++) {
      if (index % SUBSCRIBERS_PER_TOPIC == 0) {
        int typeIndex = topics.size() % types.size();
        long nameId = WorkloadNames.getInputActorId(spec.clientCount() + topics.size());
        topics.add(
            new Topic(types.get(typeIndex), kinds.get(typeIndex), nameId, new EventChecker()));
      }
      subscribers.add(new Subscriber(index, topics.get(topics.size() - 1)));
    }
  }

  /** Runs in each tick of each ready node. */
  void noteReadyNode(long nowNanos) {
    hasStoppedWhole |= lastReadyNanos >= 0 && nowNanos - lastReadyNanos > 2 * InputLoad.TICK_NANOS;
    lastReadyNanos = nowNanos;
  }

  /** Returns whether a topic in memory has always had a ready node to move to. */
  boolean keepsStatesInMemory() {
    return hasOnlyDrains && !hasStoppedWhole;
  }

  private static TopicKind<Long> defineKind(ActorType type) {
    TopicKind<Long> kind =
        TopicKind.of("workload-topic-" + type.ordinal(), Codecs.LONG)
            .withRetention(EventChecker.RETENTION_SIZE);
    return switch (type) {
      case PLAIN -> kind;
      case DURABLE -> kind.withPersistence();
      case REPLICATED -> kind.withReplication();
    };
  }
}
