package io.kinetra.core.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.api.Service;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.MemberProfile;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The kinds, effects and start tasks of one node. It does not change after {@link #of}. */
public final class ApplicationCatalog {
  private record Binding<I, O>(Effect<I, O> effect, EffectHandler<I, O> handler) {
    byte[] execute(byte[] input) throws Exception {
      O output = handler.handle(effect.inputCodec().decode(new WireReader().wrap(input)));
      WireWriter writer = new WireWriter();
      effect.outputCodec().encode(output, writer);
      return writer.toByteArray();
    }
  }

  private final class Builder implements ApplicationBuilder {
    @Override
    public ApplicationBuilder addKind(ActorKind<?, ?> kind) {
      ActorKind<?, ?> existing = kinds.putIfAbsent(ActorKey.computeKindId(kind.name()), kind);
      if (existing != null && !existing.equals(kind)) {
        throw new IllegalArgumentException(
            "actor kind '"
                + kind.name()
                + "' has the same id as actor kind '"
                + existing.name()
                + "'; rename one of them");
      }
      return this;
    }

    @Override
    public ApplicationBuilder setVersion(String version) {
      versions.add(version);
      return this;
    }

    @Override
    public <I, O> ApplicationBuilder addEffect(Effect<I, O> effect, EffectHandler<I, O> handler) {
      bindings.put(effect.name(), new Binding<>(effect, handler));
      return this;
    }

    @Override
    public ApplicationBuilder addService(Service service) {
      if (!services.contains(service)) {
        services.add(service);
      }
      return this;
    }

    @Override
    public ApplicationBuilder addStartTask(Consumer<ActorSystem> task) {
      startTasks.add(task);
      return this;
    }
  }

  private final Int2ObjectOpenHashMap<ActorKind<?, ?>> kinds = new Int2ObjectOpenHashMap<>();
  private final Map<String, Binding<?, ?>> bindings = new TreeMap<>();
  private final List<Consumer<ActorSystem>> startTasks = new ArrayList<>();

  private final List<String> versions = new ArrayList<>();
  private final List<Service> services = new ArrayList<>();

  private ApplicationCatalog() {}

  /** Configures the applications in order, so a later one can replace an effect handler. */
  public static ApplicationCatalog of(List<? extends Application> applications) {
    ApplicationCatalog catalog = new ApplicationCatalog();
    Builder builder = catalog.new Builder();
    applications.forEach(application -> application.configure(builder));
    return catalog;
  }

  /** Returns what a node with this catalog and {@code roles} advertises. */
  public MemberProfile createProfile(List<String> roles) {
    return MemberProfile.of(
        kinds.values().stream().map(ActorKind::name).toList(), String.join("+", versions), roles);
  }

  /** Runs an effect's handler on the calling thread, which must not be a node's event loop. */
  public EffectResult executeEffect(String name, byte[] input) {
    Binding<?, ?> binding = bindings.get(name);
    String cause = "effect '" + name + "' has no handler";
    if (binding != null) {
      try {
        return new EffectResult(true, binding.execute(input));
      } catch (Exception | AssertionError | LinkageError | StackOverflowError failure) {
        cause = failure.toString();
      }
    }
    return new EffectResult(false, cause.getBytes(StandardCharsets.UTF_8));
  }

  public List<Service> getServices() {
    return List.copyOf(services);
  }

  @Nullable ActorKind<?, ?> findKind(ActorKey key) {
    return kinds.get(key.getKindId());
  }

  boolean hasEffect(String name) {
    return bindings.containsKey(name);
  }

  List<Consumer<ActorSystem>> getStartTasks() {
    return startTasks;
  }
}
