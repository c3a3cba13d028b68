package io.kinetra.testkit;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import java.util.function.Consumer;

/** Adds an application's kinds and effects with wrappers that write to a {@link CallLog}. */
record LoggedApplication(Application application, int node, CallLog log) implements Application {
  @Override
  public void configure(ApplicationBuilder target) {
    application.configure(
        new ApplicationBuilder() {
          @Override
          public ApplicationBuilder addKind(ActorKind<?, ?> kind) {
            target.addKind(wrapKind(kind));
            return this;
          }

          @Override
          public <I, O> ApplicationBuilder addEffect(
              Effect<I, O> effect, EffectHandler<I, O> handler) {
            target.addEffect(
                effect,
                input -> {
                  log.add(
                      node, "effect " + effect.name() + " received", effect.inputCodec(), input);
                  O output = handler.handle(input);
                  log.add(
                      node, "effect " + effect.name() + " returned", effect.outputCodec(), output);
                  return output;
                });
            return this;
          }

          @Override
          public ApplicationBuilder setVersion(String version) {
            target.setVersion(version);
            return this;
          }

          @Override
          public ApplicationBuilder addStartTask(Consumer<ActorSystem> task) {
            target.addStartTask(task);
            return this;
          }
        });
  }

  private <M, R> ActorKind<M, R> wrapKind(ActorKind<M, R> kind) {
    return new ActorKind<>(
        kind.name(),
        kind.messageCodec(),
        kind.replyCodec(),
        new LoggedActor.Factory<>(kind, node, log),
        kind.isActivatedOnDemand(),
        kind.isParallel());
  }
}
