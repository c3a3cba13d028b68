package io.kinetra.testkit;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.RetryPolicy;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.store.DeliveryFailure;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Durable actors whose callbacks run generated programs. Each run of a program is an attempt, which
 * sets its own bit in the state, in place. A deletion first sends those bits to an archive.
 */
final class GeneratedHandlers implements Application {
  static final int ACTOR_COUNT = 12;

  /** A program of this depth defers no other. */
  static final int MAX_DEPTH = 3;

  /** The message that only reads the state. */
  static final long READ = -1;

  private static final int STATE_LENGTH = 128;
  private static final Codec<long[]> BITS_CODEC = Codecs.forType(long[].class);

  /** The kinds of callback. */
  enum Trigger {
    REQUEST,
    KEYED_CALL,
    DURABLE_MESSAGE,
    /** Its receiver refuses it, and the sender runs it in {@code onDeliveryFailure}. */
    REFUSED_MESSAGE,
    REMINDER,
    TIMER,
    TICK,
    RETRY,
    BACKGROUND_SAVE,
    START,
    STOP
  }

  enum Action {
    PERSIST,
    REPLICATE,
    OUTPUT,
    CANCEL_REMINDER,
    DELETE,
    STOP,
    /** Arranges the callback that runs the step's child. */
    DEFER
  }

  record Step(Action action, Program child, int parameter) {}

  /** The code of one callback. */
  static final class Program {
    final List<Step> steps = new ArrayList<>();
    final List<Attempt> attempts = new ArrayList<>();
    int id;
    Trigger trigger;

    /** That of the program that defers this one, or null. */
    Trigger parentTrigger;

    /** How many of its first attempts throw, before the step at {@link #throwIndex}. */
    int throwCount;

    int throwIndex;
    int refusalCount;

    boolean hasAction(Action action) {
      return steps.stream().anyMatch(step -> step.action() == action);
    }

    @Override
    public String toString() {
      return trigger + "#" + id + steps.stream().map(Step::action).toList();
    }
  }

  /** One run of a program. */
  static final class Attempt {
    int id;
    Program program;
    String host;

    /** Whether it has returned, in an activation that still saves changes. */
    boolean isComplete;

    boolean hasOutputLeft;
  }

  final List<Program> programs = new ArrayList<>();
  final List<Attempt> attempts = new ArrayList<>();
  final List<String> violations = new ArrayList<>();
  final ActorKind<Long, long[]> kind;
  final ActorKind<long[], long[]> archive =
      DurableKind.<long[], long[], long[]>of(
              "archive",
              BITS_CODEC,
              () -> new long[STATE_LENGTH],
              BITS_CODEC,
              BITS_CODEC,
              () ->
                  (context, bits, reply) -> {
                    BitSet union = BitSet.valueOf(context.getState());
                    union.or(BitSet.valueOf(bits));
                    context.persist(union.toLongArray());
                    reply.send(context.getState());
                  })
          .toKind();

  /** Records each output. It refuses the first attempts of a retry, which are negative. */
  final ActorKind<Long, Long> observer =
      ActorKind.<Long, Long>of(
          "observer",
          Codecs.LONG,
          Codecs.LONG,
          () -> (context, id, reply) -> observeMessage(id.intValue(), reply));

  /** By name, whether the next {@code onStart} must be that of a move, or must not. */
  final Map<String, Boolean> expectedMoves = new TreeMap<>();

  /** Whether starts and stops have no code, and nothing throws. */
  boolean isQuiet;

  /** By name, the program of the next {@code onStart}, in place of a random one. */
  final Map<String, Program> nextStartPrograms = new TreeMap<>();

  /** The message that a receiver has last refused. */
  Program lastRefusedMessage;

  Attempt lastDeferredOutput;
  private final RandomGenerator random;
  private final boolean hasCrashes;

  GeneratedHandlers(RandomGenerator random, boolean isReplicated, boolean hasCrashes) {
    this.random = random;
    this.hasCrashes = hasCrashes;
    DurableKind<long[], Long, long[]> definition =
        DurableKind.of(
                "generated",
                BITS_CODEC,
                () -> new long[STATE_LENGTH],
                Codecs.LONG,
                BITS_CODEC,
                Handler::new)
            .withIdleTimeout(Duration.ofSeconds(1));
    kind = (isReplicated ? definition.withReplication() : definition).toKind();
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder.addKind(kind).addKind(archive).addKind(observer);
  }

  private void observeMessage(int id, Reply<Long> reply) {
    if (id >= 0) {
      Attempt attempt = attempts.get(id);
      attempt.hasOutputLeft = true;
      Program program = attempt.program;
      if (program.parentTrigger == Trigger.KEYED_CALL
          && (program.trigger == Trigger.TIMER || program.trigger == Trigger.TICK)) {
        lastDeferredOutput = attempt;
      }
    } else if (programs.get(~id).refusalCount-- > 0) {
      reply.refuse(Refusal.UNAVAILABLE, "");
    } else {
      reply.send(0L);
    }
  }

  Program generateProgram(Trigger trigger, int depth) {
    Program program = new Program();
    program.id = programs.size();
    program.trigger = trigger;
    program.refusalCount = random.nextInt(9);
    programs.add(program);
    for (int count = random.nextInt(4); count > 0; count--) {
      Action action = selectAction(trigger, depth);
      Program child =
          action == Action.DEFER ? generateProgram(selectTrigger(trigger), depth + 1) : null;
      addStep(program, action, child);
    }
    int throwPercent = trigger == Trigger.REFUSED_MESSAGE ? 40 : 8;
    program.throwCount = random.nextInt(100) < throwPercent ? 1 + random.nextInt(2) : 0;
    program.throwIndex = random.nextInt(program.steps.size() + 1);
    return program;
  }

  void addStep(Program program, Action action, Program child) {
    addStep(program, action, child, random.nextInt(1_000));
  }

  void addStep(Program program, Action action, Program child, int parameter) {
    program.steps.add(new Step(action, child, parameter));
    if (child != null) {
      child.parentTrigger = program.trigger;
    }
  }

  private Action selectAction(Trigger trigger, int depth) {
    int percent = random.nextInt(100);
    if (percent < 45 && depth < MAX_DEPTH) {
      return Action.DEFER;
    } else if (percent < 70) {
      return Action.OUTPUT;
    }
    Action action = Action.values()[random.nextInt(Action.DEFER.ordinal())];
    return action == Action.STOP && trigger == Trigger.STOP ? Action.OUTPUT : action;
  }

  /** A durable message may begin no call or timer, and none runs after a stop callback. */
  private Trigger selectTrigger(Trigger parent) {
    List<Trigger> triggers =
        new ArrayList<>(
            List.of(Trigger.DURABLE_MESSAGE, Trigger.REFUSED_MESSAGE, Trigger.REMINDER));
    if (parent != Trigger.STOP) {
      triggers.add(Trigger.TICK);
    }
    if (parent != Trigger.STOP && parent != Trigger.DURABLE_MESSAGE) {
      triggers.addAll(List.of(Trigger.TIMER, Trigger.TIMER, Trigger.BACKGROUND_SAVE));
      triggers.add(parent == Trigger.START ? Trigger.TIMER : Trigger.RETRY);
    }
    return triggers.get(random.nextInt(triggers.size()));
  }

  /** One activation. */
  private final class Handler implements DurableActor<long[], Long, long[]> {
    private final ArrayDeque<Program> tickQueue = new ArrayDeque<>();

    /** By name, the due time that this activation has set, or {@code Instant.MIN} for none. */
    private final Map<String, Instant> dueTimes = new TreeMap<>();

    private DurableContext<long[], Long, long[]> context;
    private int retryCount;
    private boolean hasThrown;
    private boolean hasCalledStop;

    @Override
    public void onStart(DurableContext<long[], Long, long[]> started, StartReason reason) {
      context = started;
      Boolean isMoveExpected = expectedMoves.remove(context.getSelf().getName());
      if (isMoveExpected != null && isMoveExpected != (reason == StartReason.MIGRATED)) {
        violations.add(context.getSelf() + " started as " + reason);
      }
      context.scheduleAtFixedRate(
          Duration.ofMillis(50),
          (skippedCount, latenessNanos) -> {
            if (!tickQueue.isEmpty()) {
              runProgram(tickQueue.remove());
            }
          });
      Program chosen = nextStartPrograms.remove(context.getSelf().getName());
      if (chosen != null) {
        runProgram(chosen);
      } else if (!isQuiet && random.nextInt(4) == 0) {
        runProgram(generateProgram(Trigger.START, MAX_DEPTH - 1));
      }
    }

    @Override
    public void onMessage(
        DurableContext<long[], Long, long[]> unused, Long id, Reply<long[]> reply) {
      if (id == READ) {
        reply.send(context.getState());
        return;
      }
      Program program = programs.get(id.intValue());
      if (program.trigger == Trigger.REFUSED_MESSAGE) {
        lastRefusedMessage = program;
        reply.refuse(Refusal.NOT_FOUND, "");
        return;
      }
      runProgram(program);
      if (program.trigger != Trigger.KEYED_CALL || program.id % 2 == 0) {
        reply.send(new long[0]);
      }
    }

    @Override
    public void onReminder(
        DurableContext<long[], Long, long[]> unused, String name, Instant dueTime) {
      if (!dueTimes.getOrDefault(name, dueTime).equals(dueTime)) {
        violations.add(context.getSelf() + " fired the replaced reminder " + name);
      }
      runProgram(programs.get(dueTime.getNano() % 1_000_000));
    }

    @Override
    public void onDeliveryFailure(
        DurableContext<long[], Long, long[]> current, DeliveryFailure failure) {
      context = current;
      Program program = programs.get(failure.decodeMessage(kind).intValue());
      if (program.trigger != Trigger.REFUSED_MESSAGE) {
        violations.add(program + " has ended as " + failure);
      }
      runProgram(program);
    }

    @Override
    public void onStop(DurableContext<long[], Long, long[]> unused, StopReason reason) {
      hasThrown |= reason == StopReason.FAILED || reason == StopReason.LOST;
      if (retryCount > 0 && !hasThrown && !hasCalledStop) {
        violations.add(context.getSelf() + " dropped a retry as " + reason);
      }
      if (!hasThrown && !hasCrashes && (reason == StopReason.FINISHED || !hasCalledStop)) {
        expectedMoves.put(context.getSelf().getName(), reason == StopReason.MIGRATED);
      }
      if (!isQuiet && random.nextInt(4) == 0) {
        runProgram(generateProgram(Trigger.STOP, MAX_DEPTH - 1));
      }
    }

    private void runProgram(Program program) {
      Attempt attempt = new Attempt();
      attempt.id = attempts.size();
      attempt.program = program;
      attempt.host = context.getNodeAddress();
      attempts.add(attempt);
      program.attempts.add(attempt);
      context.getState()[attempt.id / Long.SIZE] |= 1L << attempt.id;
      context.setState(context.getState());
      for (int index = 0; index <= program.steps.size(); index++) {
        if (index == program.throwIndex && !isQuiet && program.throwCount-- > 0) {
          hasThrown = true;
          expectedMoves.remove(context.getSelf().getName());
          throw new IllegalStateException("planted");
        } else if (index < program.steps.size()) {
          runStep(program.steps.get(index), attempt);
        }
      }
      attempt.isComplete = !hasThrown;
    }

    private void runStep(Step step, Attempt attempt) {
      switch (step.action()) {
        case PERSIST -> context.persist(context.getState());
        case REPLICATE -> context.replicate(context.getState());
        case OUTPUT -> context.tell(observer.getRef("o"), (long) attempt.id);
        case CANCEL_REMINDER -> {
          context.cancelReminder("r" + step.parameter() % 2);
          dueTimes.put("r" + step.parameter() % 2, Instant.MIN);
        }
        case DELETE -> {
          context.tellDurably(archive.getRef("a"), context.getState());
          context.getReminders().keySet().forEach(name -> dueTimes.put(name, Instant.MIN));
          context.deleteState();
        }
        case STOP -> {
          hasCalledStop = true;
          context.stop();
        }
        case DEFER -> deferProgram(step.child(), step.parameter());
      }
    }

    private void deferProgram(Program child, int parameter) {
      switch (child.trigger) {
        case DURABLE_MESSAGE, REFUSED_MESSAGE ->
            context.tellDurably(kind.getRef("g" + parameter % ACTOR_COUNT), (long) child.id);
        case REMINDER -> {
          // The nanoseconds name the program.
          Instant dueTime =
              Instant.ofEpochMilli(context.getWallTime().toEpochMilli() + 7L * parameter)
                  .plusNanos(child.id);
          context.setReminder("r" + parameter % 2, dueTime);
          dueTimes.put("r" + parameter % 2, dueTime);
        }
        case TIMER -> context.schedule(10_000L * parameter, () -> runProgram(child));
        case TICK -> tickQueue.add(child);
        case BACKGROUND_SAVE -> context.saveInBackground(failure -> runProgram(child));
        case RETRY -> {
          retryCount++;
          context
              .retry(
                  RetryPolicy.REFUSALS, () -> context.ask(observer.getRef("o"), ~(long) child.id))
              .onComplete(
                  outcome -> {
                    retryCount--;
                    runProgram(child);
                  });
        }
        default -> throw new IllegalArgumentException("trigger=" + child.trigger);
      }
    }
  }
}
