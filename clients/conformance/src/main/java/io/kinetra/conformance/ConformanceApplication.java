package io.kinetra.conformance;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.conformance.Log.Append;
import io.kinetra.events.OnlinePlayers;
import io.kinetra.events.Revocations;
import io.kinetra.events.TopicKind;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A {@link Log} in each class of actor, a topic in each, an echo of bytes, revocations and
 * presence. The example game beside it adds the store.
 */
public final class ConformanceApplication implements GatewayApplication {
  private static final int FRIEND_COUNT = 500;
  private static final Duration ANCHOR_CHANGE_INTERVAL = Duration.ofMillis(200);
  private static final Codec<Log> LOG_CODEC = Codecs.forType(Log.class);
  private static final Codec<Append> APPEND_CODEC = Codecs.forType(Append.class);
  private static final List<ActorKind<Append, Log>> LOG_KINDS =
      List.of(
          ActorKind.of("plain", APPEND_CODEC, LOG_CODEC, PlainLog::new).withActivationOnDemand(),
          defineDurableKind("durable").toKind(),
          defineDurableKind("replicated").withReplication().toKind());
  private static final ActorKind<byte[], byte[]> ECHO =
      ActorKind.of("echo", Codecs.BYTES, Codecs.BYTES, Echo::new);
  private static final List<TopicKind<Append>> TOPIC_KINDS =
      List.of(
          TopicKind.of("plain-topic", APPEND_CODEC),
          TopicKind.of("durable-topic", APPEND_CODEC).withPersistence(),
          TopicKind.of("replicated-topic", APPEND_CODEC).withReplication());
  private static final TopicKind<byte[]> INBOX =
      TopicKind.of("inbox", Codecs.BYTES).withRetention(64 << 10);
  private static final ActorKind<String, String> PIN =
      ActorKind.of("pin", Codecs.STRING, Codecs.STRING, ConformanceApplication::createPin)
          .withActivationOnDemand();

  @Override
  public void configure(ApplicationBuilder builder) {
    TOPIC_KINDS.forEach(kind -> kind.configure(builder));
    INBOX.configure(builder);
    Revocations.configure(builder);
    OnlinePlayers.configure(builder);
    LOG_KINDS.forEach(builder::addKind);
    builder.addKind(ECHO).addKind(PIN);
  }

  @Override
  public void configureRoutes(Routes routes) {
    for (ActorKind<Append, Log> kind : LOG_KINDS) {
      routes
          .expose(kind)
          .addMethod("append", Integer.class, (caller, number) -> new Append(caller.id(), number))
          .addMethod("read", caller -> new Append(caller.id(), 0))
          .allowWatch();
    }
    for (TopicKind<Append> kind : TOPIC_KINDS) {
      routes
          .exposeTopic(kind)
          .addJsonMethod(
              "append", Integer.class, (call, number) -> new Append(call.caller().id(), number));
    }
    routes
        .exposeTopic(INBOX)
        .addBinaryMethod("send", (call, body) -> body)
        .renderBytesWith(bytes -> bytes)
        .restrictToOwner();
    routes.exposePresence(
        access ->
            CompletableFuture.completedFuture(
                IntStream.range(0, FRIEND_COUNT)
                    .mapToObj(index -> access.getActorName() + ".friend-" + index)
                    .toList()));
    routes
        .expose(ECHO)
        .addBinaryMethod("echo", (call, body) -> body)
        .renderBytesWith(bytes -> bytes)
        .allowCreate()
        .allowWatch();
    routes.expose(PIN).addMethod("pin", String.class, (caller, actor) -> actor);
  }

  private static Pin createPin() {
    List<ActorKind<?, ?>> kinds = new ArrayList<>(LOG_KINDS);
    TOPIC_KINDS.forEach(kind -> kinds.add(kind.getActorKind()));
    return new Pin(kinds);
  }

  private static DurableKind<Log, Append, Log> defineDurableKind(String name) {
    return DurableKind.of(
        name, LOG_CODEC, () -> Log.EMPTY, APPEND_CODEC, LOG_CODEC, DurableLog::new);
  }

  /** Keeps a log with the name {@code NAME~ANCHOR~ANCHOR} moving between those plain logs. */
  private static void startMoves(ActorContext<Append, Log> context) {
    String[] names = context.getSelf().getName().split("~", -1);
    if (names.length > 1) {
      context.scheduleAtFixedRate(
          ANCHOR_CHANGE_INTERVAL,
          (skippedCount, latenessNanos) ->
              context.placeNear(
                  LOG_KINDS.get(0).getRef(names[context.getRandom().nextInt(1, names.length)])));
    }
  }

  private static final class PlainLog implements Actor<Append, Log> {
    private Log log = Log.EMPTY;

    @Override
    public void onStart(ActorContext<Append, Log> context, StartReason reason) {
      startMoves(context);
    }

    @Override
    public void onMessage(ActorContext<Append, Log> context, Append message, Reply<Log> reply) {
      log = log.append(message, context.getRandom().nextInt());
      context.publish(log);
      reply.send(log);
    }

    @Override
    public byte[] saveState() {
      return Codecs.toBytes(LOG_CODEC, log);
    }

    @Override
    public void restoreState(byte[] state) {
      log = Codecs.fromBytes(LOG_CODEC, state);
    }
  }

  /** It writes nothing itself, so only an input's confirmation protects a number from a crash. */
  private static final class DurableLog implements DurableActor<Log, Append, Log> {
    @Override
    public void onStart(DurableContext<Log, Append, Log> context, StartReason reason) {
      startMoves(context);
    }

    @Override
    public void onMessage(
        DurableContext<Log, Append, Log> context, Append message, Reply<Log> reply) {
      context.setState(context.getState().append(message, context.getRandom().nextInt()));
      context.publish(context.getState());
      reply.send(context.getState());
    }
  }

  private static final class Echo implements Actor<byte[], byte[]> {
    @Override
    public void onMessage(ActorContext<byte[], byte[]> context, byte[] bytes, Reply<byte[]> reply) {
      context.publish(bytes);
      reply.send(bytes);
    }
  }
}
