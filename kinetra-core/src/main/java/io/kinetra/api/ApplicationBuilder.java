package io.kinetra.api;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Collects the parts of an {@link Application}. */
public interface ApplicationBuilder {
  /**
   * Lets this node host actors of {@code kind}. Every node must add the same kinds. If the kind's
   * factory is an {@link Application}, that is configured too; for a parallel kind, once for each
   * core.
   */
  ApplicationBuilder addKind(ActorKind<?, ?> kind);

  /**
   * Sets the version that this node advertises and {@code kinetra cluster status} shows. The
   * versions of several applications on one node are joined with {@code +}.
   */
  default ApplicationBuilder setVersion(String version) {
    return this;
  }

  /**
   * Declares a type that nodes exchange. The node joins no cluster in which a member's type of that
   * {@code name} would be misread. {@link #addKind} declares the kind's messages, replies and moved
   * state. A hand-written codec is not compared.
   */
  default ApplicationBuilder addSharedType(String name, Codec<?> codec) {
    return this;
  }

  /** Sets the handler of {@code effect}, replacing any earlier one. */
  <I, O> ApplicationBuilder addEffect(Effect<I, O> effect, EffectHandler<I, O> handler);

  /**
   * Like {@link #addEffect}, for a handler that takes many calls at once. Calls wait only while the
   * handler is busy, so batches grow with the load and add no delay without it.
   */
  default <I, O> ApplicationBuilder addBatchEffect(
      Effect<I, O> effect, BatchEffectHandler<I, O> handler) {
    return addEffect(effect, input -> handler.handle(List.of(input)).get(0));
  }

  /** Adds a part that a real node starts, and includes in its readiness and metrics. */
  default ApplicationBuilder addService(Service service) {
    return this;
  }

  /**
   * Adds a store that all nodes with a store must share. After a founding or a forced recovery, no
   * actor starts until one of them has read the highest token of each. Nodes compare one id: the
   * checkpoint store's, or else that of the last store that has one.
   */
  default ApplicationBuilder setFencedStore(FencedStore store) {
    return this;
  }

  /**
   * Adds a checkpoint store, or another fenced store. The node calls exactly this object, so it may
   * be a proxy, such as Spring's for {@code @Transactional}.
   */
  default ApplicationBuilder addStore(FencedStore store) {
    store.register(this, store);
    return this;
  }

  /**
   * Runs {@code handler} as a task after each activation of {@code kind} on this node has ended.
   */
  default ApplicationBuilder addStopHandler(
      ActorKind<?, ?> kind, BiConsumer<ActorSystem, ActorRef<?, ?>> handler) {
    return this;
  }

  /**
   * Configures {@code part} once for each of {@code node.cores}, in order. Its kinds, tasks and
   * handlers run on that core's data loop, and may share state only with each other. Any other code
   * that is not a parallel actor runs on the first core.
   */
  default ApplicationBuilder addToEachCore(Application part) {
    part.configure(this);
    return this;
  }

  /** Runs {@code task} on the data loop when the node holds its first lease. */
  ApplicationBuilder addStartTask(Consumer<ActorSystem> task);

  /**
   * Passes {@code handler} each one-way message that this node drops, whether as its sender, as its
   * host or on its way. It runs on the data loop, outside any actor.
   */
  default ApplicationBuilder addDeadLetterHandler(BiConsumer<ActorSystem, DeadLetter> handler) {
    return this;
  }
}
