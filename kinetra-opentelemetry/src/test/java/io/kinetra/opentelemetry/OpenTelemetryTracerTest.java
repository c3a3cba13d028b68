package io.kinetra.opentelemetry;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.RetryPolicy;
import io.kinetra.client.ActorMethod;
import io.kinetra.client.KinetraClient;
import io.kinetra.client.NoBody;
import io.kinetra.gateway.Gateway;
import io.kinetra.gateway.GatewayApplication;
import io.kinetra.gateway.Routes;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/**
 * Real nodes export through the SDK and OTLP over HTTP, to a receiver that has the protocol's own
 * message classes.
 */
@Timeout(90)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OpenTelemetryTracerTest {
  private static final String ROOT_SPAN_ID = "00000000000000aa";
  private static final long BLOCKED_MILLIS = 200;
  private static final Effect<Long, Long> PRICE = new Effect<>("price", Codecs.LONG, Codecs.LONG);
  private static final ActorKind<Long, Long> LOG =
      ActorKind.<Long, Long>of(
              "log",
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, message, reply) -> reply.send(message))
          .withActivationOnDemand();
  private static final ActorKind<Long, Long> WALLET =
      DurableKind.<Long, Long, Long>of(
              "wallet",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, amount, reply) -> {
                    context.persist(context.getState() + amount);
                    reply.send(amount);
                  })
          .toKind()
          .withParallelExecution();
  private static final ActorKind<Long, Long> MATCH =
      DurableKind.<Long, Long, Long>of(
              "match",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () -> OpenTelemetryTracerTest::handleInMatch)
          .withReplication()
          .toKind();
  private static final ActorKind<Long, Long> WORKER =
      ActorKind.<Long, Long>of(
              "worker", Codecs.LONG, Codecs.LONG, () -> OpenTelemetryTracerTest::handleInWorker)
          .withActivationOnDemand();

  /** Refuses the first two messages. */
  private static final ActorKind<Long, Long> BUSY =
      ActorKind.<Long, Long>of(
              "busy",
              Codecs.LONG,
              Codecs.LONG,
              () -> {
                AtomicInteger messageCount = new AtomicInteger();
                return (context, message, reply) -> {
                  if (messageCount.incrementAndGet() <= 2) {
                    reply.refuse(Refusal.OVERLOADED, "");
                  }
                  reply.send(message);
                };
              })
          .withActivationOnDemand();

  private static final ActorKind<Long, Long> RETRIER =
      DurableKind.<Long, Long, Long>of(
              "retrier",
              Codecs.LONG,
              () -> 0L,
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, message, reply) ->
                      context
                          .retry(RetryPolicy.REFUSALS, () -> context.ask(BUSY.getRef("b"), message))
                          .thenCompose(value -> context.ask(LOG.getRef("audit"), value))
                          .replyTo(reply))
          .toKind();

  private final List<Span> spans = new CopyOnWriteArrayList<>();
  private final HttpServer receiver =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final OpenTelemetrySdk sdk;
  private final EmbeddedCluster cluster;
  private final KinetraNode node;
  private final String gatewayAddress;

  private static void handleInMatch(
      DurableContext<Long, Long, Long> context, Long amount, Reply<Long> reply) {
    context.replicate(amount);
    context.tell(LOG.getRef("audit"), amount);
    context
        .runEffect(PRICE, amount)
        .thenCompose(price -> context.ask(WALLET.getRef("ann"), price))
        .map(
            price -> {
              context.tellDurably(WALLET.getRef("bob"), price);
              return price;
            })
        .replyTo(reply);
  }

  private static void handleInWorker(
      ActorContext<Long, Long> context, Long command, Reply<Long> reply) {
    if (command == 0) {
      throw new IllegalStateException("planned");
    } else if (command < 0) {
      context.schedule(Duration.ofMillis(BLOCKED_MILLIS), context.holdMessages()::cancel);
    } else if (command > 1) {
      context.tell(context.getSelf(), command - 1);
    }
    reply.send(command);
  }

  OpenTelemetryTracerTest() throws Exception {
    receiver.createContext(
        "/v1/traces",
        exchange -> {
          ExportTraceServiceRequest.parseFrom(exchange.getRequestBody())
              .getResourceSpansList()
              .forEach(
                  resource ->
                      resource
                          .getScopeSpansList()
                          .forEach(scope -> spans.addAll(scope.getSpansList())));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    receiver.start();
    var exporter =
        OtlpHttpSpanExporter.builder()
            .setEndpoint("http://127.0.0.1:" + receiver.getAddress().getPort() + "/v1/traces")
            .build();
    sdk =
        OpenTelemetrySdk.builder()
            .setTracerProvider(
                SdkTracerProvider.builder()
                    .addSpanProcessor(BatchSpanProcessor.builder(exporter).build())
                    .build())
            .build();
    InMemoryCheckpointStore store = new InMemoryCheckpointStore();
    GatewayApplication application =
        new GatewayApplication() {
          @Override
          public void configure(ApplicationBuilder builder) {
            store.configure(builder);
            builder
                .addKind(LOG)
                .addKind(WALLET)
                .addKind(MATCH)
                .addKind(WORKER)
                .addKind(BUSY)
                .addKind(RETRIER)
                .addEffect(PRICE, amount -> amount)
                .addService(new OpenTelemetryTracer(sdk));
          }

          @Override
          public void configureRoutes(Routes routes) {
            routes.expose(MATCH).addMethod("play", caller -> 1L);
          }
        };
    cluster = new EmbeddedCluster(3, application);
    node = cluster.startAll(builder -> builder).get(0);
    gatewayAddress = node.getAddress().withPort(node.getAddress().port() + 2).toString();
    Gateway.builder().bind(gatewayAddress).addApplication(application).start(node);
    waitUntil(() -> node.ask(MATCH.getRef("m"), 1L).join() instanceof Outcome.Ok);
  }

  @AfterAll
  void closeAll() {
    cluster.close();
    sdk.close();
    receiver.stop(0);
  }

  private static String formatId(com.google.protobuf.ByteString id) {
    return HexFormat.of().formatHex(id.toByteArray());
  }

  private List<Span> waitForSpans(String traceId, int count) throws Exception {
    Supplier<List<Span>> selection =
        () -> spans.stream().filter(span -> formatId(span.getTraceId()).equals(traceId)).toList();
    waitUntil(
        () ->
            sdk.getSdkTracerProvider().forceFlush().join(5, TimeUnit.SECONDS).isSuccess()
                && selection.get().size() >= count);
    return selection.get();
  }

  /** Returns the names from the root to {@code span}. */
  private String formatPath(Span span) {
    return spans.stream()
            .filter(parent -> parent.getSpanId().equals(span.getParentSpanId()))
            .findAny()
            .map(parent -> formatPath(parent) + " > ")
            .orElse("")
        + span.getName();
  }

  private void play(String traceId, String flags) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + gatewayAddress + "/v1/actors/match/m/play"))
            .header("traceparent", "00-" + traceId + "-" + ROOT_SPAN_ID + "-" + flags)
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    assertThat(
            HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body())
        .contains("\"ok\"");
  }

  private String askInNewTrace(ActorRef<Long, Long> target, long message) {
    var root = sdk.getTracer("test").spanBuilder("root").startSpan();
    try (var unusedScope = root.makeCurrent()) {
      node.ask(target, message).join();
    }
    return root.getSpanContext().getTraceId();
  }

  @Test
  void followsOneCallOfAWebSocket() throws Exception {
    String traceId = "c1".repeat(16);
    AtomicReference<String> traceParent =
        new AtomicReference<>("00-" + traceId + "-" + ROOT_SPAN_ID + "-01");
    try (KinetraClient client =
        KinetraClient.builder("http://" + gatewayAddress)
            .setTraceParentSupplier(() -> traceParent.getAndSet(null))
            .start()) {
      for (int index = 0; index < 2; index++) {
        assertThat(
                client.ask("match/m", ActorMethod.ofJson("play", NoBody.class, Long.class)).join())
            .isInstanceOf(io.kinetra.client.Outcome.Ok.class);
      }
    }

    assertThat(waitForSpans(traceId, 15))
        .map(this::formatPath)
        .containsOnlyOnce("ask match", "ask match > handle match");
  }

  @Test
  void followsAClientsRequestThroughEveryKindOfStepAndNoOtherRequest() throws Exception {
    String traceId = "a".repeat(32);
    String unsampledId = "b".repeat(32);

    play(unsampledId, "00");
    play(traceId, "01");
    play(unsampledId, "00");

    String match = "ask match > handle match > ";
    List<Span> trace = waitForSpans(traceId, 15);
    assertThat(trace)
        .map(this::formatPath)
        .containsExactlyInAnyOrder(
            "ask match",
            "ask match > mailbox match",
            "ask match > handle match",
            match + "replicate match",
            match + "mailbox log",
            match + "handle log",
            match + "effect price",
            match + "ask wallet",
            match + "ask wallet > mailbox wallet",
            match + "ask wallet > handle wallet",
            match + "ask wallet > handle wallet > save wallet",
            match + "save match",
            match + "mailbox wallet",
            match + "handle wallet",
            match + "handle wallet > save wallet");
    assertThat(trace)
        .filteredOn(span -> formatId(span.getParentSpanId()).equals(ROOT_SPAN_ID))
        .singleElement()
        .satisfies(
            span -> {
              assertThat(span.getAttributes(0).getValue().getStringValue()).isEqualTo("m");
              assertThat(Instant.ofEpochSecond(0, span.getStartTimeUnixNano()))
                  .isBetween(Instant.now().minusSeconds(90), Instant.now());
            });
    assertThat(waitForSpans(unsampledId, 0)).isEmpty();
  }

  @Test
  void showsTheWaitInAMailboxAndAFailure() throws Exception {
    ActorRef<Long, Long> worker = WORKER.getRef("busy");
    node.ask(worker, 1L).join();
    var blockingCall = node.ask(worker, -1L);

    List<Span> trace = waitForSpans(askInNewTrace(worker, 0), 3);

    assertThat(blockingCall.join()).isInstanceOf(Outcome.Ok.class);
    assertThat(trace)
        .filteredOn(span -> !span.getStatus().getMessage().isEmpty())
        .map(Span::getName)
        .containsExactlyInAnyOrder("ask worker", "handle worker");
    assertThat(trace)
        .filteredOn(span -> span.getName().equals("mailbox worker"))
        .singleElement()
        .matches(span -> span.getEndTimeUnixNano() > span.getStartTimeUnixNano());
  }

  @Test
  void followsEveryAttemptOfARetriedCallAndTheStepsAfterIt() throws Exception {
    List<Span> trace = waitForSpans(askInNewTrace(RETRIER.getRef("r"), 1), 15);

    String prefix = "ask retrier > handle retrier > ask ";
    assertThat(trace)
        .map(this::formatPath)
        .filteredOn(path -> path.endsWith("ask busy") || path.endsWith("ask log"))
        .containsExactlyInAnyOrder(
            prefix + "busy", prefix + "busy", prefix + "busy", prefix + "log");
  }

  @Test
  void endsTheTraceOfALongChain() throws Exception {
    String traceId = askInNewTrace(WORKER.getRef("loop"), 500);

    waitForSpans(traceId, 127);
    node.ask(WORKER.getRef("loop"), 1L).join();

    assertThat(waitForSpans(traceId, 127)).hasSize(127);
  }
}
