package io.kinetra.core.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.BatchEffectHandler;
import io.kinetra.api.Codec;
import io.kinetra.api.DeadLetter;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.api.FencedStore;
import io.kinetra.api.Service;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Configures a process's applications once, and fills a catalog for each of its cores. The cores
 * share the handlers of effects. Code that may share state with serial kinds runs on the first.
 */
public final class CoreCatalogs implements ApplicationBuilder {
  /** Takes tasks from the other cores' loops to the first one's. */
  public interface FirstCore {
    /** A task that {@code isDroppable} is dropped while the loop's queue is full. */
    void execute(Consumer<ActorSystem> task, boolean isDroppable);
  }

  private final List<ApplicationCatalog> catalogs;
  private final List<ApplicationCatalog.Builder> builders;
  private final FirstCore firstCore;

  private CoreCatalogs(int coreCount, FirstCore firstCore) {
    this.firstCore = firstCore;
    catalogs = Stream.generate(ApplicationCatalog::new).limit(coreCount).toList();
    builders = catalogs.stream().map(catalog -> catalog.new Builder()).toList();
  }

  public static List<ApplicationCatalog> create(
      List<? extends Application> applications, int coreCount, FirstCore firstCore) {
    CoreCatalogs builder = new CoreCatalogs(coreCount, firstCore);
    applications.forEach(application -> application.configure(builder));
    return builder.catalogs;
  }

  @Override
  public ApplicationBuilder addKind(ActorKind<?, ?> kind) {
    boolean isNew = false;
    for (ApplicationCatalog.Builder builder : builders) {
      isNew |= builder.tryRegisterKind(kind);
    }
    if (isNew && kind.factory() instanceof Application parts) {
      if (kind.isParallel()) {
        builders.forEach(parts::configure);
      } else {
        parts.configure(this);
      }
    }
    return this;
  }

  @Override
  public ApplicationBuilder addToEachCore(Application part) {
    for (int index = 0; index < catalogs.size(); index++) {
      ApplicationCatalog catalog = catalogs.get(index);
      List<ActorKind<?, ?>> earlierKinds = catalog.getKinds();
      part.configure(builders.get(index));
      catalog.getKinds().stream()
          .filter(kind -> !earlierKinds.contains(kind))
          .forEach(catalog.perCoreKinds::add);
    }
    return this;
  }

  @Override
  public ApplicationBuilder setVersion(String version) {
    builders.forEach(builder -> builder.setVersion(version));
    return this;
  }

  @Override
  public ApplicationBuilder addSharedType(String name, Codec<?> codec) {
    builders.forEach(builder -> builder.addSharedType(name, codec));
    return this;
  }

  @Override
  public <I, O> ApplicationBuilder addEffect(Effect<I, O> effect, EffectHandler<I, O> handler) {
    builders.forEach(builder -> builder.addEffect(effect, handler));
    return this;
  }

  @Override
  public <I, O> ApplicationBuilder addBatchEffect(
      Effect<I, O> effect, BatchEffectHandler<I, O> handler) {
    builders.forEach(builder -> builder.addBatchEffect(effect, handler));
    return this;
  }

  @Override
  public ApplicationBuilder addService(Service service) {
    builders.forEach(builder -> builder.addService(service));
    return this;
  }

  @Override
  public ApplicationBuilder setFencedStore(FencedStore store) {
    builders.forEach(builder -> builder.setFencedStore(store));
    return this;
  }

  @Override
  public ApplicationBuilder addStartTask(Consumer<ActorSystem> task) {
    builders.get(0).addStartTask(task);
    return this;
  }

  @Override
  public ApplicationBuilder addStopHandler(
      ActorKind<?, ?> kind, BiConsumer<ActorSystem, ActorRef<?, ?>> handler) {
    builders.get(0).addStopHandler(kind, handler);
    builders.stream()
        .skip(1)
        .forEach(
            builder -> builder.addStopHandler(kind, forward(handler, /* isDroppable= */ false)));
    return this;
  }

  @Override
  public ApplicationBuilder addDeadLetterHandler(BiConsumer<ActorSystem, DeadLetter> handler) {
    builders.get(0).addDeadLetterHandler(handler);
    builders.stream()
        .skip(1)
        .forEach(
            builder -> builder.addDeadLetterHandler(forward(handler, /* isDroppable= */ true)));
    return this;
  }

  private <T> BiConsumer<ActorSystem, T> forward(
      BiConsumer<ActorSystem, T> handler, boolean isDroppable) {
    return (unused, value) ->
        firstCore.execute(system -> handler.accept(system, value), isDroppable);
  }
}
