package io.kinetra.benchmarks.worker;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.ExtensibleBehavior;
import org.apache.pekko.actor.typed.Props;
import org.apache.pekko.actor.typed.Signal;
import org.apache.pekko.actor.typed.TypedActorContext;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.MemberStatus;
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope;
import org.apache.pekko.cluster.sharding.typed.ShardingMessageExtractor;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.apache.pekko.cluster.typed.Cluster;
import org.jspecify.annotations.Nullable;

/**
 * Pekko Cluster Sharding at its cheapest: unencrypted, and with long-lived reply actors in place of
 * {@code ask}, so its requests have no deadline. Ordinary code uses Jackson CBOR and {@code
 * entityRefFor}; tuned code has a binary serializer, cached names and no envelope.
 */
final class PekkoBackend implements Backend {
  private static final String SYSTEM_NAME = "benchmark";
  private static final EntityTypeKey<Call> SESSION_KEY =
      EntityTypeKey.create(Call.class, "session");
  private static final String HOST_ROLE = "host";
  private static final int LANE_COUNT = 2;
  private static final int MIN_SHARD_COUNT = 60;
  private static final int SHARDS_PER_NODE = 5;

  /** A request; {@code name} is empty if an envelope holds it. */
  record Call(String name, Request request, ActorRef<Object> replyTo) {}

  private final int nodeCount;
  private final ActorSystem<Void> system;
  private final ClusterSharding sharding;

  /** Null for ordinary code. */
  private final @Nullable ActorRef<Call> region;

  private final List<ActorRef<Object>> lanes;
  private final String[] cachedNames = new String[Load.TRACKED_NAME_COUNT];

  private static final class SessionBehavior extends ExtensibleBehavior<Call> {
    private final Session session;
    private final int nameIndex;
    private int counter;

    SessionBehavior(Session session, String name) {
      this.session = session;
      nameIndex = Session.parseNameIndex(name);
    }

    @Override
    public Behavior<Call> receive(TypedActorContext<Call> context, Call call) {
      call.replyTo().tell(session.handleRequest(nameIndex, ++counter, call.request()));
      return Behaviors.same();
    }

    @Override
    public Behavior<Call> receiveSignal(TypedActorContext<Call> context, Signal signal) {
      return Behaviors.same();
    }
  }

  private static final class CallExtractor extends ShardingMessageExtractor<Call, Call> {
    private final List<String> shardIds;

    CallExtractor(int shardCount) {
      shardIds = IntStream.range(0, shardCount).mapToObj(Integer::toString).toList();
    }

    @Override
    public String entityId(Call call) {
      return call.name();
    }

    @Override
    public String shardId(String name) {
      return shardIds.get(Math.floorMod(name.hashCode(), shardIds.size()));
    }

    @Override
    public Call unwrapMessage(Call call) {
      return call;
    }
  }

  PekkoBackend(WorkerSettings settings, Session session, LoadGenerator generator) {
    nodeCount = settings.ports().size();
    boolean isTuned = settings.system().isTuned();
    int shardCount = Math.max(MIN_SHARD_COUNT, SHARDS_PER_NODE * nodeCount);
    String serializer = isTuned ? "benchmark" : "jackson-cbor";
    Config overrides =
        ConfigFactory.parseMap(
            Map.of(
                "pekko.remote.artery.canonical.port",
                settings.ports().get(settings.index()),
                "pekko.cluster.seed-nodes",
                List.of("pekko://" + SYSTEM_NAME + "@127.0.0.1:" + settings.ports().get(0)),
                "pekko.actor.serialization-bindings.\"" + Call.class.getName() + "\"",
                serializer,
                "pekko.actor.serialization-bindings.\"" + Response.class.getName() + "\"",
                serializer,
                "pekko.cluster.sharding.number-of-shards",
                shardCount,
                "pekko.cluster.min-nr-of-members",
                nodeCount,
                "pekko.cluster.roles",
                List.of(settings.isHost() ? HOST_ROLE : "caller")));
    ActorSystem<Void> actorSystem =
        ActorSystem.create(
            Behaviors.empty(),
            SYSTEM_NAME,
            overrides.withFallback(ConfigFactory.load("pekko-benchmark")));
    system = actorSystem;
    sharding = ClusterSharding.get(actorSystem);
    Entity<Call, ShardingEnvelope<Call>> entity =
        Entity.of(SESSION_KEY, context -> new SessionBehavior(session, context.getEntityId()))
            .withRole(HOST_ROLE);
    if (isTuned) {
      region = sharding.init(entity.withMessageExtractor(new CallExtractor(shardCount)));
    } else {
      sharding.init(entity);
      region = null;
    }
    lanes =
        IntStream.range(0, LANE_COUNT)
            .mapToObj(
                lane ->
                    actorSystem.systemActorOf(
                        createLaneBehavior(lane, generator), "c" + lane, Props.empty()))
            .toList();
  }

  private static Behavior<Object> createLaneBehavior(int lane, LoadGenerator generator) {
    return Behaviors.receiveMessage(
        message -> {
          if (message instanceof Response response) {
            generator.handleResponse(lane, response);
          } else {
            ((Runnable) message).run();
          }
          return Behaviors.same();
        });
  }

  @Override
  public int getLaneCount() {
    return LANE_COUNT;
  }

  @Override
  public void awaitCluster() throws InterruptedException {
    while (StreamSupport.stream(Cluster.get(system).state().getMembers().spliterator(), false)
            .filter(member -> member.status().equals(MemberStatus.up()))
            .count()
        < nodeCount) {
      Thread.sleep(100);
    }
    Thread.sleep(
        2_500); // Regions register with the coordinator every 2 s; shards then spread evenly.
  }

  @Override
  public void execute(int lane, Runnable task) {
    lanes.get(lane).tell(task);
  }

  /** Uses a thread, since Pekko's scheduler has a resolution of 10 ms. */
  @Override
  public void repeat(long periodNanos, BooleanSupplier task) {
    new Thread(
            () -> {
              for (long dueNanos = System.nanoTime() + periodNanos;
                  task.getAsBoolean();
                  dueNanos += periodNanos) {
                ProcessMeter.sleepUntil(dueNanos);
              }
            })
        .start();
  }

  @Override
  public void send(int lane, Request request) {
    if (region != null) {
      region.tell(new Call(getName(request.nameIndex()), request, lanes.get(lane)));
    } else {
      sharding
          .entityRefFor(SESSION_KEY, Session.formatName(request.nameIndex()))
          .tell(new Call("", request, lanes.get(lane)));
    }
  }

  private String getName(int nameIndex) {
    if (nameIndex >= cachedNames.length) {
      return Session.formatName(nameIndex);
    }
    String name = cachedNames[nameIndex];
    if (name == null) {
      name = Session.formatName(nameIndex);
      cachedNames[nameIndex] = name;
    }
    return name;
  }
}
