package io.kinetra.api;

import java.util.function.Consumer;

/** Collects the parts of an {@link Application}. */
public interface ApplicationBuilder {
  /** Lets this node host actors of {@code kind}. Every node must add the same kinds. */
  ApplicationBuilder addKind(ActorKind<?, ?> kind);

  /**
   * Sets the version that this node advertises and {@code kinetra cluster status} shows. The
   * versions of several applications on one node are joined with {@code +}.
   */
  default ApplicationBuilder setVersion(String version) {
    return this;
  }

  /** Sets the handler of {@code effect}, replacing any earlier one. */
  <I, O> ApplicationBuilder addEffect(Effect<I, O> effect, EffectHandler<I, O> handler);

  /** Runs {@code task} on the data loop when the node holds its first lease. */
  ApplicationBuilder addStartTask(Consumer<ActorSystem> task);
}
