package io.kinetra.core.actor;

import io.kinetra.api.Codec;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.DataOutput;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** The effects that have been passed to the driver and have no result yet. */
final class Effects {
  private record Pending<O>(Codec<O> codec, Consumer<Outcome<O>> callback) {}

  private final ActorRuntime runtime;
  private final DataOutput output;
  private final int maxPendingCount;
  private final Long2ObjectOpenHashMap<Pending<?>> pendingEffects = new Long2ObjectOpenHashMap<>();
  private long nextId = 1;

  Effects(ActorRuntime runtime, DataOutput output, int maxPendingCount) {
    this.runtime = runtime;
    this.output = output;
    this.maxPendingCount = maxPendingCount;
  }

  int getPendingCount() {
    return pendingEffects.size();
  }

  <I, O> void start(Effect<I, O> effect, I input, Consumer<Outcome<O>> callback) {
    Refusal refusal;
    if (!runtime.catalog.hasEffect(effect.name())) {
      refusal = Refusal.UNKNOWN_KIND;
    } else if (pendingEffects.size() >= maxPendingCount) {
      refusal = Refusal.OVERLOADED;
    } else {
      runtime.plane.getMessage().clear();
      refusal = runtime.plane.appendPayload(effect.inputCodec(), input);
    }
    if (refusal != null) {
      runtime.deferOutcome(callback, new Outcome.Refused<>(refusal));
      return;
    }
    pendingEffects.put(nextId, new Pending<>(effect.outputCodec(), callback));
    output.startEffect(nextId++, effect.name(), runtime.plane.getMessage().toByteArray());
  }

  void handleResult(long effectId, EffectResult result) {
    Pending<?> pending = pendingEffects.remove(effectId);
    if (pending != null) {
      complete(pending, result);
    }
  }

  private <O> void complete(Pending<O> pending, EffectResult result) {
    Outcome<O> outcome;
    if (result.isSuccess()) {
      O value = runtime.plane.tryDecode(pending.codec(), new WireReader().wrap(result.bytes()));
      outcome =
          value == null
              ? new Outcome.Unknown<>("the effect's output could not be decoded")
              : new Outcome.Ok<>(value, runtime.nodeAddress, 0);
    } else {
      outcome = new Outcome.Unknown<>(new String(result.bytes(), StandardCharsets.UTF_8));
    }
    runtime.deferOutcome(pending.callback(), outcome);
  }
}
