package io.kinetra.replay.verify;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Watcher;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.node.recording.CallType;
import io.kinetra.node.recording.Entry;
import io.kinetra.node.recording.EntryType;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Stands in for the code outside the data loop by repeating its recorded calls. */
final class CallReplayer {
  private final OutputComparator comparator;
  private final ApplicationParts parts;
  private final WireWriter payload = new WireWriter();
  private final Long2ObjectOpenHashMap<Cancellable> cancellablesByCall =
      new Long2ObjectOpenHashMap<>();
  private long callCount;

  CallReplayer(OutputComparator comparator, ApplicationParts parts) {
    this.comparator = comparator;
    this.parts = parts;
  }

  /** Repeats the calls of one task or callback, and its exception if it ended in one. */
  void repeatCalls(ActorSystem system) {
    for (Entry entry = comparator.peekInStep(); entry != null; entry = comparator.peekInStep()) {
      if (entry.getType() == EntryType.RETURN) {
        comparator.acceptInput(entry);
        if (!entry.openPayload().readBoolean()) {
          throw new IllegalStateException("the recorded code threw an exception");
        }
        return;
      } else if (entry.getType() == EntryType.CALL) {
        comparator.acceptInput(entry);
        try {
          repeatCall(system, entry.openPayload(), callCount++);
        } catch (IllegalArgumentException e) {
          // The original call was refused in the same way, and the entries show what followed.
          LoggerFactory.getLogger(CallReplayer.class).debug("A recorded call was refused", e);
        }
      } else {
        comparator.reportDivergence("no further output");
      }
    }
  }

  private void repeatCall(ActorSystem system, WireReader call, long callIndex) {
    Runnable callback =
        () -> {
          comparator.append(EntryType.CALLBACK, payload.clear().writeVarLong(callIndex));
          repeatCalls(system);
        };
    switch (call.readChoice(CallType.ALL)) {
      case TELL -> repeatTell(system, readTarget(call), call);
      case ASK -> repeatAsk(system, readTarget(call), call, callback);
      case CREATE ->
          system.create(
              readTarget(call), Placement.valueOf(call.readString()), outcome -> callback.run());
      case LOOKUP -> system.lookup(readTarget(call), outcome -> callback.run());
      case WATCH ->
          cancellablesByCall.put(
              callIndex, system.watch(readTarget(call), new CallbackWatcher<>(callback)));
      case SCHEDULE ->
          cancellablesByCall.put(
              callIndex,
              system.schedule(
                  call.readSignedVarLong(),
                  () -> {
                    cancellablesByCall.remove(callIndex);
                    callback.run();
                  }));
      case SCHEDULE_AT_FIXED_RATE ->
          cancellablesByCall.put(
              callIndex,
              system.scheduleAtFixedRate(
                  call.readSignedVarLong(), (skippedCount, latenessNanos) -> callback.run()));
      case RUN_EFFECT -> repeatEffect(system, parts.getEffect(call.readString()), call, callback);
      case CANCEL ->
          Optional.ofNullable(cancellablesByCall.remove(call.readVarLong()))
              .ifPresent(Cancellable::cancel);
      case DRAW_RANDOM -> system.getRandom().nextLong();
    }
  }

  private ActorRef<?, ?> readTarget(WireReader call) {
    return parts.getKind(call.readString()).getRef(call.readString()).pinTo(call.readVarLong());
  }

  private static <M> void repeatTell(ActorSystem system, ActorRef<M, ?> target, WireReader call) {
    if (call.readBoolean()) {
      system.tell(target, target.kind().messageCodec().decode(call));
    } else {
      system.tell(makeUnencodable(target), true);
    }
  }

  private static <M, R> void repeatAsk(
      ActorSystem system, ActorRef<M, R> target, WireReader call, Runnable callback) {
    Duration timeout =
        call.readBoolean()
            ? Duration.ofSeconds(call.readSignedVarLong(), call.readVarLong())
            : null;
    if (call.readBoolean()) {
      sendRequest(system, target, target.kind().messageCodec().decode(call), timeout, callback);
    } else {
      sendRequest(system, makeUnencodable(target), true, timeout, callback);
    }
  }

  private static <M, R> void sendRequest(
      ActorSystem system,
      ActorRef<M, R> target,
      M message,
      @Nullable Duration timeout,
      Runnable callback) {
    if (timeout == null) {
      system.ask(target, message, outcome -> callback.run());
    } else {
      system.ask(target, message, timeout, outcome -> callback.run());
    }
  }

  private static <I, O> void repeatEffect(
      ActorSystem system, Effect<I, O> effect, WireReader call, Runnable callback) {
    if (call.readBoolean()) {
      system.runEffect(effect, effect.inputCodec().decode(call), outcome -> callback.run());
    } else {
      system.runEffect(
          new Effect<>(effect.name(), createFailingCodec(), effect.outputCodec()),
          true,
          outcome -> callback.run());
    }
  }

  /** Returns the same target with a codec that fails, as the original one did on this message. */
  private static <R> ActorRef<Boolean, R> makeUnencodable(ActorRef<?, R> target) {
    ActorKind<Boolean, R> kind =
        ActorKind.of(
            target.kind().name(),
            createFailingCodec(),
            target.kind().replyCodec(),
            () -> (context, message, reply) -> {});
    return new ActorRef<>(kind, target.key(), target.pinnedToken());
  }

  private static Codec<Boolean> createFailingCodec() {
    return Codecs.of(
        (value, writer) -> {
          throw new IllegalArgumentException("the recorded value could not be encoded");
        },
        WireReader::readBoolean);
  }

  private record CallbackWatcher<R>(Runnable callback) implements Watcher<R> {
    @Override
    public void onAttached(Owner owner) {
      callback.run();
    }

    @Override
    public void onUpdate(long fencingToken, long sequence, R update) {
      callback.run();
    }

    @Override
    public void onTerminated() {
      callback.run();
    }
  }
}
