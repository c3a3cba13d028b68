package io.kinetra.replay.verify;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The actor kinds and effects of some applications, by name. */
public final class ApplicationParts implements ApplicationBuilder {
  private final Map<String, ActorKind<?, ?>> kindsByName = new HashMap<>();
  private final Map<String, Effect<?, ?>> effectsByName = new HashMap<>();

  public ApplicationParts(List<Application> applications) {
    applications.forEach(application -> application.configure(this));
  }

  public boolean hasKind(String name) {
    return kindsByName.containsKey(name);
  }

  /** Returns the kind, or a stand-in for one that the node only called and did not host. */
  ActorKind<?, ?> getKind(String name) {
    return kindsByName.computeIfAbsent(
        name,
        unused ->
            ActorKind.of(
                name, createRawCodec(), createRawCodec(), () -> (context, message, reply) -> {}));
  }

  Effect<?, ?> getEffect(String name) {
    return effectsByName.computeIfAbsent(
        name, unused -> new Effect<>(name, createRawCodec(), createRawCodec()));
  }

  private static Codec<byte[]> createRawCodec() {
    return Codecs.of(
        (bytes, writer) -> writer.writeRawBytes(bytes, 0, bytes.length),
        reader -> reader.readRawBytes(reader.getRemaining()));
  }

  @Override
  public ApplicationBuilder addKind(ActorKind<?, ?> kind) {
    kindsByName.put(kind.name(), kind);
    return this;
  }

  @Override
  public <I, O> ApplicationBuilder addEffect(Effect<I, O> effect, EffectHandler<I, O> handler) {
    effectsByName.put(effect.name(), effect);
    return this;
  }

  @Override
  public ApplicationBuilder addStartTask(Consumer<ActorSystem> task) {
    return this;
  }
}
