package io.kinetra.node.recording;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codec;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Tick;
import io.kinetra.api.Watcher;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.random.SeededRandom;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Records what code from outside the data loop, such as a gateway, does to the actor system. A
 * replay cannot run that code, so it repeats the calls instead. Calls are numbered in order, and a
 * callback or cancellation names its call by that number.
 */
final class CallRecorder {
  private final EntrySink sink;
  private final WireWriter payload = new WireWriter();
  private long callCount;

  CallRecorder(EntrySink sink) {
    this.sink = sink;
  }

  Consumer<ActorSystem> wrapTask(Consumer<ActorSystem> task) {
    return system -> runOutsideCode(() -> task.accept(new RecordingSystem(system)));
  }

  private void runOutsideCode(Runnable code) {
    boolean isCompleted = false;
    try {
      code.run();
      isCompleted = true;
    } finally {
      sink.append(EntryType.RETURN, payload.clear().writeBoolean(isCompleted));
    }
  }

  private void runCallback(long callIndex, Runnable code) {
    sink.append(EntryType.CALLBACK, payload.clear().writeVarLong(callIndex));
    runOutsideCode(code);
  }

  private <T> Consumer<T> wrapCallback(long callIndex, Consumer<T> callback) {
    return value -> runCallback(callIndex, () -> callback.accept(value));
  }

  private Cancellable wrapCancellable(long callIndex, Cancellable cancellable) {
    return () -> {
      beginCall(CallType.CANCEL).writeVarLong(callIndex);
      appendCall();
      cancellable.cancel();
    };
  }

  private WireWriter beginCall(CallType type) {
    return payload.clear().writeByte(CallType.ALL.indexOf(type));
  }

  private WireWriter beginCall(CallType type, ActorRef<?, ?> target) {
    return beginCall(type)
        .writeString(target.kind().name())
        .writeString(target.getName())
        .writeVarLong(target.pinnedToken());
  }

  /** Ends the payload with {@code value}, or with only a false flag if the codec rejects it. */
  private <T> void writeValue(Codec<T> codec, T value) {
    int length = payload.getLength();
    try {
      codec.encode(value, payload.writeBoolean(true));
    } catch (RuntimeException e) {
      payload.truncate(length).writeBoolean(false);
    }
  }

  private long appendCall() {
    sink.append(EntryType.CALL, payload);
    return callCount++;
  }

  private final class RecordingSystem implements ActorSystem {
    private final ActorSystem system;
    private @Nullable RandomGenerator random;

    RecordingSystem(ActorSystem system) {
      this.system = system;
    }

    @Override
    public long getNanoTime() {
      return system.getNanoTime();
    }

    /** Returns a separate stream, so that the loop's own stream advances by one recorded draw. */
    @Override
    public RandomGenerator getRandom() {
      if (random == null) {
        beginCall(CallType.DRAW_RANDOM);
        appendCall();
        random = new SeededRandom(system.getRandom().nextLong());
      }
      return random;
    }

    @Override
    public String getNodeAddress() {
      return system.getNodeAddress();
    }

    @Override
    public boolean isReady() {
      return system.isReady();
    }

    @Override
    public <M> boolean tell(ActorRef<M, ?> target, M message) {
      beginCall(CallType.TELL, target);
      writeValue(target.kind().messageCodec(), message);
      appendCall();
      return system.tell(target, message);
    }

    @Override
    public <M, R> void ask(ActorRef<M, R> target, M message, Consumer<Outcome<R>> callback) {
      beginCall(CallType.ASK, target).writeBoolean(false);
      writeValue(target.kind().messageCodec(), message);
      system.ask(target, message, wrapCallback(appendCall(), callback));
    }

    @Override
    public <M, R> void ask(
        ActorRef<M, R> target, M message, Duration timeout, Consumer<Outcome<R>> callback) {
      beginCall(CallType.ASK, target)
          .writeBoolean(true)
          .writeSignedVarLong(timeout.getSeconds())
          .writeVarLong(timeout.getNano());
      writeValue(target.kind().messageCodec(), message);
      system.ask(target, message, timeout, wrapCallback(appendCall(), callback));
    }

    @Override
    public void create(
        ActorRef<?, ?> target, Placement placement, Consumer<Outcome<Owner>> callback) {
      beginCall(CallType.CREATE, target).writeString(placement.name());
      system.create(target, placement, wrapCallback(appendCall(), callback));
    }

    @Override
    public void lookup(ActorRef<?, ?> target, Consumer<Outcome<Owner>> callback) {
      beginCall(CallType.LOOKUP, target);
      system.lookup(target, wrapCallback(appendCall(), callback));
    }

    @Override
    public <R> Cancellable watch(ActorRef<?, R> target, Watcher<R> watcher) {
      beginCall(CallType.WATCH, target);
      long callIndex = appendCall();
      return wrapCancellable(
          callIndex, system.watch(target, new RecordingWatcher<>(callIndex, watcher)));
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      beginCall(CallType.SCHEDULE).writeSignedVarLong(delayNanos);
      long callIndex = appendCall();
      return wrapCancellable(
          callIndex, system.schedule(delayNanos, () -> runCallback(callIndex, task)));
    }

    @Override
    public Cancellable scheduleAtFixedRate(long periodNanos, Tick tick) {
      beginCall(CallType.SCHEDULE_AT_FIXED_RATE).writeSignedVarLong(periodNanos);
      long callIndex = appendCall();
      return wrapCancellable(
          callIndex,
          system.scheduleAtFixedRate(
              periodNanos,
              (skippedCount, latenessNanos) ->
                  runCallback(callIndex, () -> tick.run(skippedCount, latenessNanos))));
    }

    @Override
    public <I, O> void runEffect(Effect<I, O> effect, I input, Consumer<Outcome<O>> callback) {
      beginCall(CallType.RUN_EFFECT).writeString(effect.name());
      writeValue(effect.inputCodec(), input);
      system.runEffect(effect, input, wrapCallback(appendCall(), callback));
    }
  }

  private final class RecordingWatcher<R> implements Watcher<R> {
    private final long callIndex;
    private final Watcher<R> watcher;

    RecordingWatcher(long callIndex, Watcher<R> watcher) {
      this.callIndex = callIndex;
      this.watcher = watcher;
    }

    @Override
    public void onAttached(Owner owner) {
      runCallback(callIndex, () -> watcher.onAttached(owner));
    }

    @Override
    public void onUpdate(long fencingToken, long sequence, R update) {
      runCallback(callIndex, () -> watcher.onUpdate(fencingToken, sequence, update));
    }

    @Override
    public void onTerminated() {
      runCallback(callIndex, watcher::onTerminated);
    }
  }
}
