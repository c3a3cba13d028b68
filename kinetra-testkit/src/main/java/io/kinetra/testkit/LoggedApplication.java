package io.kinetra.testkit;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.AsyncEffectHandler;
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

/** Adds an application's kinds and effects with wrappers that write to a {@link CallLog}. */
record LoggedApplication(Application application, int node, CallLog log) implements Application {
  @Override
  public void configure(ApplicationBuilder target) {
    application.configure(new LoggingBuilder(target));
  }

  private final class LoggingBuilder implements ApplicationBuilder {
    private final ApplicationBuilder target;

    LoggingBuilder(ApplicationBuilder target) {
      this.target = target;
    }

    @Override
    public ApplicationBuilder addKind(ActorKind<?, ?> kind) {
      target.addKind(wrapKind(kind));
      return this;
    }

    @Override
    public ApplicationBuilder addSharedType(String name, Codec<?> codec) {
      target.addSharedType(name, codec);
      return this;
    }

    @Override
    public ApplicationBuilder addService(Service service) {
      target.addService(service);
      return this;
    }

    @Override
    public <I, O> ApplicationBuilder addEffect(Effect<I, O> effect, EffectHandler<I, O> handler) {
      target.addEffect(
          effect,
          handler instanceof AsyncEffectHandler<I, O> async
              ? EffectHandler.ofAsync(
                  input ->
                      async
                          .start(logInput(effect, input))
                          .thenApply(output -> logOutput(effect, output)))
              : input -> logOutput(effect, handler.handle(logInput(effect, input))));
      return this;
    }

    @Override
    public <I, O> ApplicationBuilder addBatchEffect(
        Effect<I, O> effect, BatchEffectHandler<I, O> handler) {
      target.addBatchEffect(
          effect,
          inputs -> {
            inputs.forEach(input -> logInput(effect, input));
            List<O> outputs = handler.handle(inputs);
            outputs.forEach(output -> logOutput(effect, output));
            return outputs;
          });
      return this;
    }

    @Override
    public ApplicationBuilder setVersion(String version) {
      target.setVersion(version);
      return this;
    }

    @Override
    public ApplicationBuilder addDeadLetterHandler(BiConsumer<ActorSystem, DeadLetter> handler) {
      target.addDeadLetterHandler(handler);
      return this;
    }

    @Override
    public ApplicationBuilder addStore(FencedStore store) {
      target.addStore(store);
      return this;
    }

    @Override
    public ApplicationBuilder setFencedStore(FencedStore store) {
      target.setFencedStore(store);
      return this;
    }

    @Override
    public ApplicationBuilder addStopHandler(
        ActorKind<?, ?> kind, BiConsumer<ActorSystem, ActorRef<?, ?>> handler) {
      target.addStopHandler(kind, handler);
      return this;
    }

    @Override
    public ApplicationBuilder addToEachCore(Application part) {
      target.addToEachCore(builder -> part.configure(new LoggingBuilder(builder)));
      return this;
    }

    @Override
    public ApplicationBuilder addStartTask(Consumer<ActorSystem> task) {
      target.addStartTask(task);
      return this;
    }
  }

  private <I> I logInput(Effect<I, ?> effect, I input) {
    log.add(node, "effect " + effect.name() + " received", effect.inputCodec(), input);
    return input;
  }

  private <O> O logOutput(Effect<?, O> effect, O output) {
    log.add(node, "effect " + effect.name() + " returned", effect.outputCodec(), output);
    return output;
  }

  private <M, R> ActorKind<M, R> wrapKind(ActorKind<M, R> kind) {
    return new ActorKind<>(
        kind.name(),
        kind.messageCodec(),
        kind.replyCodec(),
        new LoggedActor.Factory<>(kind, node, log),
        kind.isActivatedOnDemand(),
        kind.isParallel(),
        kind.stateCodec(),
        kind.anchorFunction());
  }
}
