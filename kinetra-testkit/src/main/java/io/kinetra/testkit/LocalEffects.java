package io.kinetra.testkit;

import io.kinetra.api.AsyncEffectHandler;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.store.CheckpointStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The effect handlers of a {@link LocalNode}, and its store. One activation of a name runs at a
 * time, so the store needs no claims.
 */
final class LocalEffects {
  private static final Codec<CheckpointStore.WakeUp> WAKE_UP_CODEC =
      Codecs.forType(CheckpointStore.WakeUp.class);

  private final Map<String, Consumer<Call<?>>> handlersByName = new HashMap<>();
  private final Map<List<String>, byte[]> states = new HashMap<>();
  private final Map<List<String>, CheckpointStore.WakeUp> wakeUps = new HashMap<>();

  /** The kind and name of the one actor that can be replicated. */
  List<String> replicatedKey = List.of();

  LocalEffects() {
    setHandler(CheckpointStore.LOAD, this::load);
    setHandler(
        CheckpointStore.SAVE, write -> save(getKey(write.writer()), write.state(), write.wakeUp()));
    setHandler(
        new Effect<>(
            Call.STORE_EFFECT_PREFIX + "load_and_save",
            CheckpointStore.SAVE.inputCodec(),
            CheckpointStore.LOAD.outputCodec()),
        write -> {
          CheckpointStore.Loaded loaded = load(write.writer());
          save(getKey(write.writer()), write.state(), write.wakeUp());
          return loaded;
        });
    setHandler(
        ReplicaEffects.RESTORE,
        restore ->
            new ReplicaEffects.Restored(
                ReplicaEffects.Verdict.PROVEN, 0, states.getOrDefault(replicatedKey, new byte[0])));
    setHandler(
        ReplicaEffects.REPLICATE,
        change ->
            save(
                replicatedKey,
                change.state().length == 0 ? null : change.state(),
                change.wakeUp().length == 0
                    ? null
                    : Codecs.fromBytes(WAKE_UP_CODEC, change.wakeUp())));
  }

  <I, O> void setHandler(Effect<I, O> effect, EffectHandler<I, O> handler) {
    handlersByName.put(
        effect.name(),
        call -> {
          BiConsumer<O, @Nullable Throwable> completion =
              (output, failure) ->
                  call.finish(
                      failure == null
                          ? new Outcome.Ok<>(
                              Codecs.toBytes(effect.outputCodec(), output), LocalNode.ADDRESS, 0)
                          : new Outcome.Unknown<>(failure.toString(), true));
          try {
            I input = Codecs.fromBytes(effect.inputCodec(), call.takePayload());
            if (handler instanceof AsyncEffectHandler<I, O> async) {
              async.start(input).whenComplete(completion);
            } else {
              completion.accept(handler.handle(input), null);
            }
          } catch (Exception e) {
            call.finish(new Outcome.Unknown<>(e.toString(), true));
          }
        });
  }

  void runEffect(Call<?> call) {
    handlersByName
        .getOrDefault(
            call.getEffect().name(),
            unhandled ->
                unhandled.finish(
                    new Outcome.Refused<>(
                        Refusal.UNKNOWN_KIND, "the test has set no handler for this effect")))
        .accept(call);
  }

  /** Returns when the store starts a stopped actor: at once if it is of a kind that restarts. */
  long getWakeMillis(String kindName, String name) {
    CheckpointStore.WakeUp wakeUp = wakeUps.get(List.of(kindName, name));
    if (wakeUp == null) {
      return CheckpointStore.WakeUp.NEVER;
    }
    return wakeUp.host().isEmpty() ? wakeUp.wakeMillis() : 0;
  }

  private CheckpointStore.Loaded load(CheckpointStore.Writer writer) {
    return new CheckpointStore.Loaded(true, states.get(getKey(writer)), writer.fencingToken());
  }

  private boolean save(
      List<String> key, byte @Nullable [] state, CheckpointStore.@Nullable WakeUp wakeUp) {
    states.compute(key, (unusedKey, unusedState) -> state);
    if (wakeUp != null) {
      wakeUps.put(key, wakeUp);
    }
    return true;
  }

  private static List<String> getKey(CheckpointStore.Writer writer) {
    return List.of(writer.kind(), writer.name());
  }
}
