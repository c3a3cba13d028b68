package io.kinetra.independent;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.DeadLetter;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import io.kinetra.independent.Counter.Count;
import io.kinetra.independent.Counter.Increment;
import io.kinetra.independent.Journal.Receipt;
import io.kinetra.independent.Journal.Request;
import io.kinetra.independent.StreamSender.Item;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Exposes {@link Counter} on demand (counter), by creation (room) and with checkpoints (ledger),
 * {@link HarmfulActor}, {@link Alarm}, {@link Courier}, {@link Flooder}, and {@link Journal} in the
 * version that {@code CHECK_VERSION} selects. {@code CHECK_STREAMS} adds the traffic of {@link
 * StreamSender}, and {@code CHECK_PARALLEL} lets the counters use every core.
 */
public final class CheckApplication implements GatewayApplication {
  private final ActorLog log = new ActorLog("actors");
  private final ActorLog courierLog = new ActorLog("couriers");
  private final List<ActorKind<Courier.Letter, Long>> courierKinds =
      Courier.createKinds(courierLog);
  private final List<ActorKind<Increment, Count>> kinds =
      List.of(
          createKind("counter", false).withActivationOnDemand(),
          createKind("room", false),
          createKind("ledger", true).withActivationOnDemand(),
          ActorKind.of(
                  "harmful",
                  Codecs.forType(Increment.class),
                  Codecs.forType(Count.class),
                  HarmfulActor::new)
              .withActivationOnDemand()
              .withParallelExecution());

  private final List<ActorKind<Alarm.Request, Alarm.State>> alarmKinds =
      List.of(
          createAlarmKind("alarm").withIdleTimeout(Duration.ofSeconds(1)).toKind(),
          createAlarmKind("restarting").withRestartAfterHostLoss().toKind());

  private final List<ActorKind<Request, Receipt>> journalKinds =
      switch (System.getenv().getOrDefault("CHECK_VERSION", "1")) {
        case "3" -> createJournalKinds(new Versions.Third(), "", "new-");
        case "2" -> createJournalKinds(new Versions.Second(), "", "new-");
        default -> createJournalKinds(new Versions.First(), "");
      };

  private static DurableKind<Alarm.State, Alarm.Request, Alarm.State> createAlarmKind(String name) {
    Codec<Alarm.State> states = Codecs.forType(Alarm.State.class);
    return DurableKind.of(
        name,
        states,
        () -> new Alarm.State(0, 0),
        Codecs.forType(Alarm.Request.class),
        states,
        Alarm::new);
  }

  private static <S> List<ActorKind<Request, Receipt>> createJournalKinds(
      Journal.Schema<S> schema, String... prefixes) {
    Codec<Request> requests = Codecs.forType(Request.class);
    Codec<Receipt> receipts = Codecs.forType(Receipt.class);
    List<ActorKind<Request, Receipt>> journals = new ArrayList<>();
    for (String prefix : prefixes) {
      journals.add(
          ActorKind.of(prefix + "journal", requests, receipts, () -> new Journal<>(schema))
              .withActivationOnDemand());
      journals.add(
          DurableKind.of(
                  prefix + "durable",
                  Codecs.forType(schema.getType()),
                  schema::createEmpty,
                  requests,
                  receipts,
                  () -> new DurableJournal<>(schema))
              .toKind()
              .withParallelExecution());
    }
    return journals;
  }

  private ActorKind<Increment, Count> createKind(String name, boolean isDurable) {
    ActorKind<Increment, Count> kind =
        ActorKind.of(
            name,
            Codecs.forType(Increment.class),
            Codecs.forType(Count.class),
            () -> new Counter(log, isDurable));
    return System.getenv("CHECK_PARALLEL") == null ? kind : kind.withParallelExecution();
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    JdbcCheckpointStore.openDefault().configure(builder);
    kinds.forEach(builder::addKind);
    journalKinds.forEach(builder::addKind);
    alarmKinds.forEach(builder::addKind);
    builder.addKind(Flooder.KIND).addKind(Flooder.WORKER_KIND).addKind(Ticker.KIND);
    if (System.getenv("CHECK_COURIERS") != null) {
      courierKinds.forEach(builder::addKind);
      builder.addDeadLetterHandler(this::logDeadLetter);
    }
    if (System.getenv("CHECK_STREAMS") != null) {
      addStreams(builder);
    }
  }

  private void logDeadLetter(ActorSystem system, DeadLetter deadLetter) {
    for (ActorKind<Courier.Letter, Long> kind : courierKinds) {
      Courier.Letter letter = deadLetter.decodeMessage(kind);
      if (letter != null) {
        courierLog.appendDeadLetter(system, deadLetter, 0, letter.id());
      }
    }
  }

  private static void addStreams(ApplicationBuilder builder) {
    SegmentLog segments = new SegmentLog();
    ActorKind<Item, Long> sinkKind =
        ActorKind.of(
                "sink", Codecs.forType(Item.class), Codecs.LONG, () -> new StreamSink(segments))
            .withActivationOnDemand()
            .withParallelExecution();
    builder.addKind(sinkKind);
    ActorLog dropLog = new ActorLog("stream-drops");
    builder.addDeadLetterHandler(
        (system, deadLetter) -> {
          Item item = deadLetter.decodeMessage(sinkKind);
          if (item != null) {
            dropLog.appendDeadLetter(system, deadLetter, item.senderId(), item.sequence());
          }
        });
    builder.addStartTask(system -> new StreamSender(system, sinkKind).startSendingToAll());
  }

  @Override
  public void configureRoutes(Routes routes) {
    ActorLog threadLog =
        System.getenv("CHECK_PARALLEL") == null ? null : new ActorLog("gateway-threads");
    for (ActorKind<Increment, Count> kind : kinds) {
      routes
          .expose(kind)
          .addMethod(
              "increment",
              Increment.class,
              (caller, body) -> {
                if (threadLog != null) {
                  threadLog.appendThread(body.id());
                }
                return body;
              })
          .allowCreate()
          .allowWatch();
    }
    courierKinds.forEach(
        kind ->
            routes
                .expose(kind)
                .addMethod("increment", Courier.Letter.class, (caller, body) -> body));
    routes.expose(Flooder.KIND).addMethod("flood", Flooder.Request.class, (caller, body) -> body);
    routes.expose(Ticker.KIND).addMethod("read", Ticker.Request.class, (caller, body) -> body);
    alarmKinds.forEach(
        kind -> routes.expose(kind).addMethod("set", Alarm.Request.class, (caller, body) -> body));
    journalKinds.forEach(
        kind -> routes.expose(kind).addMethod("append", Request.class, (caller, body) -> body));
  }
}
