package io.kinetra.benchmarks.worker;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeConfig;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Kinetra through its public API. Every request is an {@code ask} with a deadline. Ordinary code
 * derives its codecs and calls {@code getRef} for each request.
 */
final class KinetraBackend extends LoopBackend {
  /** Exceeds the time between two steps of a node's slow start. */
  private static final long STABLE_VIEW_MILLIS = 3_000;

  private static final Codec<Request> DERIVED_REQUEST_CODEC = Codecs.forType(Request.class);
  private static final Codec<Response> DERIVED_RESPONSE_CODEC = Codecs.forType(Response.class);
  private static final Codec<Request> REQUEST_CODEC =
      Codecs.of(
          (request, writer) ->
              writer
                  .writeInt(request.nameIndex())
                  .writeLong(request.tag())
                  .writeBytes(request.payload()),
          reader -> new Request(reader.readInt(), reader.readLong(), reader.readBytes()));
  private static final Codec<Response> RESPONSE_CODEC =
      Codecs.of(
          (response, writer) ->
              writer
                  .writeInt(response.nameIndex())
                  .writeLong(response.tag())
                  .writeInt(response.digest())
                  .writeInt(response.counter())
                  .writeByte(response.host()),
          reader ->
              new Response(
                  reader.readInt(),
                  reader.readLong(),
                  reader.readInt(),
                  reader.readInt(),
                  reader.readUnsignedByte()));

  private final WorkerSettings settings;
  private final ActorKind<Request, Response> kind;
  private final @Nullable DurableSessions durableSessions;
  private final KinetraNode node;
  private final Consumer<Outcome<Response>> callback;
  private final List<@Nullable ActorRef<Request, Response>> cachedRefs;

  private static final class SessionActor implements Actor<Request, Response> {
    private final Session session;
    private int nameIndex;
    private int counter;

    SessionActor(Session session) {
      this.session = session;
    }

    @Override
    public void onStart(ActorContext<Request, Response> context, StartReason reason) {
      nameIndex = Session.parseNameIndex(context.getSelf().getName());
    }

    @Override
    public void onMessage(
        ActorContext<Request, Response> context, Request request, Reply<Response> reply) {
      reply.send(session.handleRequest(nameIndex, ++counter, request));
    }
  }

  KinetraBackend(WorkerSettings settings, Session session, LoadGenerator generator)
      throws IOException {
    this.settings = settings;
    boolean isTuned = settings.system().isTuned();
    cachedRefs = new ArrayList<>(Collections.nCopies(isTuned ? Load.TRACKED_NAME_COUNT : 0, null));
    StateSettings state = settings.state();
    durableSessions = state == null ? null : new DurableSessions(state, session);
    kind = durableSessions == null ? createKind(session, isTuned) : durableSessions.kind;
    callback = createCallback(generator);
    List<String> addresses =
        IntStream.range(0, settings.ports().size()).mapToObj(settings::getAddress).toList();
    node =
        KinetraNode.builder()
            .config(createConfig(settings))
            .bind(addresses.get(settings.index()))
            .seeds(addresses)
            .machine("machine-" + settings.index())
            .roles(settings.isHost() ? MemberProfile.DEFAULT_ROLES : List.of("caller"))
            .dataDirectory(Path.of(settings.dataDirectory()))
            .addApplication(builder -> builder.addKind(kind).addKind(OperationRun.KIND))
            .addApplication(
                state == null ? builder -> {} : JdbcCheckpointStore.open(state.storeUrl()))
            .start();
  }

  static ActorKind<Request, Response> createKind(Session session, boolean isTuned) {
    return ActorKind.of(
            "session",
            isTuned ? REQUEST_CODEC : DERIVED_REQUEST_CODEC,
            isTuned ? RESPONSE_CODEC : DERIVED_RESPONSE_CODEC,
            () -> new SessionActor(session))
        .withActivationOnDemand()
        .withParallelExecution();
  }

  static Consumer<Outcome<Response>> createCallback(LoadGenerator generator) {
    return outcome -> {
      if (outcome instanceof Outcome.Ok<Response> ok) {
        generator.handleResponse(0, ok.value());
      } else {
        generator.handleFailure(0, outcome instanceof Outcome.Refused);
      }
    };
  }

  static Config createConfig(WorkerSettings settings) {
    Config config = Config.DEFAULT;
    for (Map.Entry<String, String> entry : settings.kinetraConfig().entrySet()) {
      config = config.with(NodeConfig.ALL_KEYS, entry.getKey(), entry.getValue());
    }
    return config;
  }

  @Override
  boolean offerTask(Consumer<ActorSystem> task) {
    return node.execute(task);
  }

  KinetraNode getNode() {
    return node;
  }

  @Override
  public void awaitCluster() throws InterruptedException {
    if (settings.index() == 0) {
      node.initialize();
    }
    while (!node.isReady() || node.getStatus().members().size() < settings.ports().size()) {
      Thread.sleep(100);
    }
    // Actors that start before every node has its shards would stay on the first nodes.
    for (int viewNumber = 0; viewNumber != node.getStatus().viewNumber(); ) {
      viewNumber = node.getStatus().viewNumber();
      Thread.sleep(STABLE_VIEW_MILLIS);
    }
    DurableSessions sessions = durableSessions;
    if (sessions != null) {
      execute(0, () -> sessions.startMatches(getSystem(), settings.index()));
    }
  }

  @Override
  public long getConfirmedTickCount() {
    return durableSessions == null ? 0 : durableSessions.confirmedTickCount.sum();
  }

  @Override
  public void send(int lane, Request request) {
    getSystem().ask(getRef(request.nameIndex()), request, callback);
  }

  private ActorRef<Request, Response> getRef(int nameIndex) {
    boolean isCached = nameIndex < cachedRefs.size();
    ActorRef<Request, Response> ref = isCached ? cachedRefs.get(nameIndex) : null;
    if (ref == null) {
      ref = kind.getRef(Session.formatName(nameIndex));
      if (isCached) {
        cachedRefs.set(nameIndex, ref);
      }
    }
    return ref;
  }
}
