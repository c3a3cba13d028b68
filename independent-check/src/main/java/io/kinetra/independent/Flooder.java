package io.kinetra.independent;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Calls the workers of one node at a fixed rate, and replies with the counts of the outcomes. */
final class Flooder implements Actor<Flooder.Request, Flooder.Counts> {
  /** Asks for {@code rate} calls a second to the node with the address {@code host}. */
  public record Request(String host, int rate, int durationMs) {}

  /** The keys are {@code OK}, {@code UNKNOWN} and the reasons of refusals. */
  public record Counts(Map<String, Long> byOutcome) {}

  static final ActorKind<Request, Counts> KIND =
      ActorKind.of(
              "flooder", Codecs.forType(Request.class), Codecs.forType(Counts.class), Flooder::new)
          .withActivationOnDemand();

  /** Each call keeps the data loop for this long, so a node can answer 5,000 a second. */
  private static final long WORK_NANOS = 200_000;

  private static final int WORKER_COUNT = 200;
  private static final Duration TICK_PERIOD = Duration.ofMillis(10);

  static final ActorKind<Long, Long> WORKER_KIND =
      ActorKind.<Long, Long>of(
              "worker",
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, message, reply) -> reply.send(spinFor(message)))
          .withActivationOnDemand();

  private final Map<String, List<ActorRef<Long, Long>>> workersByHost = new HashMap<>();
  private final Map<String, Long> countsByOutcome = new TreeMap<>();

  @Override
  public void onStart(ActorContext<Request, Counts> context, StartReason reason) {
    for (int index = 0; index < WORKER_COUNT; index++) {
      ActorRef<Long, Long> worker = WORKER_KIND.getRef(Integer.toString(index));
      context.ask(
          worker,
          0L,
          outcome -> {
            if (outcome instanceof Outcome.Ok<Long> ok) {
              workersByHost.computeIfAbsent(ok.host(), unused -> new ArrayList<>()).add(worker);
            }
          });
    }
  }

  /** Starts the calls, and replies with the outcomes since the previous request. */
  @Override
  public void onMessage(
      ActorContext<Request, Counts> context, Request request, Reply<Counts> reply) {
    reply.send(new Counts(Map.copyOf(countsByOutcome)));
    countsByOutcome.clear();
    List<ActorRef<Long, Long>> workers = workersByHost.getOrDefault(request.host(), List.of());
    long callsPerTick = workers.isEmpty() ? 0 : request.rate() * TICK_PERIOD.toMillis() / 1_000;
    Cancellable timer =
        context.scheduleAtFixedRate(
            TICK_PERIOD,
            (skippedCount, latenessNanos) -> {
              for (long i = 0; i < callsPerTick; i++) {
                context.ask(
                    workers.get(context.getRandom().nextInt(workers.size())),
                    WORK_NANOS,
                    this::countOutcome);
              }
            });
    context.schedule(Duration.ofMillis(request.durationMs()), timer::cancel);
  }

  private void countOutcome(Outcome<Long> outcome) {
    String failure =
        outcome instanceof Outcome.Refused<Long> refused ? refused.reason().name() : "UNKNOWN";
    countsByOutcome.merge(outcome instanceof Outcome.Ok ? "OK" : failure, 1L, Long::sum);
  }

  private static long spinFor(long nanos) {
    long endNanos = System.nanoTime() + nanos;
    while (System.nanoTime() < endNanos) {
      Thread.onSpinWait();
    }
    return nanos;
  }
}
