package io.kinetra.system;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/** Replies with the balance. A caller repeats a purchase with the same id until it has a reply. */
final class Wallet implements DurableActor<Wallet.State, Wallet.Buy, Long> {
  record State(long coins, Set<UUID> purchases) {}

  record Buy(UUID id, long price) {}

  static final State NEW = new State(1_000_000_000, Set.of());
  static final ActorKind<Buy, Long> KIND =
      DurableKind.of(
              "wallet",
              Codecs.forType(State.class),
              () -> NEW,
              Codecs.forType(Buy.class),
              Codecs.LONG,
              Wallet::new)
          .toKind()
          .withParallelExecution();

  @Override
  public void onMessage(DurableContext<State, Buy, Long> context, Buy buy, Reply<Long> reply) {
    Set<UUID> purchases = new HashSet<>(context.getState().purchases());
    if (buy.price() <= context.getState().coins() && purchases.add(buy.id())) {
      context.persist(new State(context.getState().coins() - buy.price(), purchases));
    }
    reply.send(context.getState().coins());
  }
}
