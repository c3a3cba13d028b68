package io.kinetra.benchmarks.worker;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.Watcher;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;

/** Sessions with a state, which either requests or their own ticks change. */
final class DurableSessions {
  static final int TICKS_PER_SECOND = 30;

  record State(int counter, byte[] bytes) {}

  /** The ticks whose updates have left their matches, in order. */
  final LongAdder confirmedTickCount = new LongAdder();

  final ActorKind<Request, Response> kind;
  private final StateSettings settings;
  private final Session session;

  private final class SessionActor implements DurableActor<State, Request, Response> {
    private int nameIndex;

    @Override
    public void onStart(DurableContext<State, Request, Response> context, StartReason reason) {
      nameIndex = Session.parseNameIndex(context.getSelf().getName());
      if (settings.matchCount() > 0) {
        context.scheduleAtFixedRate(
            Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND),
            (skippedCount, latenessNanos) ->
                context.publish(new Response(nameIndex, 0, 0, changeState(context), 0)));
      }
    }

    @Override
    public void onMessage(
        DurableContext<State, Request, Response> context, Request request, Reply<Response> reply) {
      reply.send(session.handleRequest(nameIndex, changeState(context), request));
    }

    private int changeState(DurableContext<State, Request, Response> context) {
      int counter = context.getState().counter() + 1;
      State next = new State(counter, settings.applyChange(context.getState().bytes(), counter));
      switch (settings.confirmation()) {
        case NOTHING -> context.setState(next);
        case STORE, STORE_WITH_RESTART -> context.persist(next);
        case COPY -> context.replicate(next);
      }
      return counter;
    }
  }

  DurableSessions(StateSettings settings, Session session) {
    this.settings = settings;
    this.session = session;
    DurableKind<State, Request, Response> definition =
        DurableKind.of(
                "session",
                Codecs.forType(State.class),
                () -> new State(0, createInitialBytes(settings)),
                Codecs.forType(Request.class),
                Codecs.forType(Response.class),
                SessionActor::new)
            .withoutIdleTimeout();
    DurableKind<State, Request, Response> completed =
        switch (settings.confirmation()) {
          case NOTHING, STORE -> definition;
          case STORE_WITH_RESTART -> definition.withRestartAfterHostLoss();
          case COPY -> definition.withReplication();
        };
    kind = completed.toKind().withParallelExecution();
  }

  static byte[] createInitialBytes(StateSettings settings) {
    byte[] bytes = new byte[settings.length()];
    new SplittableRandom(1).nextBytes(bytes);
    return bytes;
  }

  /** Starts the matches of worker {@code workerIndex} on its node, spread over a second. */
  void startMatches(ActorSystem system, int workerIndex) {
    for (int index = 0; index < settings.matchCount(); index++) {
      ActorRef<Request, Response> match =
          kind.getRef(Session.formatName(workerIndex * settings.matchCount() + index));
      system.schedule(
          Duration.ofSeconds(1).dividedBy(settings.matchCount()).multipliedBy(index),
          () -> system.create(match, Placement.LOCAL, outcome -> watch(system, match, outcome)));
    }
  }

  private void watch(ActorSystem system, ActorRef<Request, Response> match, Outcome<?> creation) {
    if (!(creation instanceof Outcome.Ok)) {
      throw new IllegalStateException(match + " was not created: " + creation);
    }
    system.watch(
        match,
        new Watcher<>() {
          private int lastCounter;

          @Override
          public void onUpdate(long fencingToken, long sequence, Response update) {
            confirmedTickCount.add(update.counter() > lastCounter ? 1 : 0);
            lastCounter = update.counter();
          }

          @Override
          public void onTerminated() {}
        });
  }
}
