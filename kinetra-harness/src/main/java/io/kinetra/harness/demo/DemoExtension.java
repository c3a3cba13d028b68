package io.kinetra.harness.demo;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.view.View;
import io.kinetra.harness.child.NodeExtension;
import io.kinetra.node.NodeBuilder;
import io.kinetra.verify.trace.NodeAddresses;
import java.time.Duration;
import java.util.function.Consumer;

/** Starts one featured match on each node, and lets node 0 report what a player would see. */
public final class DemoExtension implements NodeExtension {
  private static final int SPECTATOR_NODE = 0;
  private static final long QUERY_PERIOD_NANOS = 200_000_000;

  /** Lets every node create its match before a query could activate that match elsewhere. */
  private static final long FIRST_QUERY_DELAY_NANOS = 1_000_000_000;

  @Override
  public Consumer<ActorSystem> install(
      NodeBuilder builder, int node, NodeAddresses addresses, Consumer<String> notes) {
    ActorKind<Boolean, Long> kind =
        ActorKind.of("match", Codecs.BOOLEAN, Codecs.LONG, () -> new Match(notes))
            .withActivationOnDemand();
    builder.addApplication(application -> application.addKind(kind));
    Spectator spectator = new Spectator(kind, addresses, notes);
    if (node == SPECTATOR_NODE) {
      builder.addEventSink(Channel.CONTROL, spectator);
    }
    return system -> {
      system.create(kind.getRef(Demo.MATCH_NAMES.get(node)), Placement.LOCAL, outcome -> {});
      if (node == SPECTATOR_NODE) {
        system.schedule(
            FIRST_QUERY_DELAY_NANOS,
            () ->
                system.scheduleAtFixedRate(
                    QUERY_PERIOD_NANOS,
                    (skippedCount, latenessNanos) -> spectator.queryMatches(system)));
      }
    };
  }

  private record Spectator(
      ActorKind<Boolean, Long> kind, NodeAddresses addresses, Consumer<String> notes)
      implements EventSink {
    void queryMatches(ActorSystem system) {
      for (String name : Demo.MATCH_NAMES) {
        system.ask(
            kind.getRef(name),
            true,
            Duration.ofSeconds(1),
            outcome ->
                notes.accept(
                    outcome instanceof Outcome.Ok<Long> ok
                        ? DemoNote.ANSWERED.format(
                            name, addresses.findIndex(ok.host()), ok.fencingToken(), ok.value())
                        : DemoNote.UNANSWERED.format(name)));
      }
    }

    @Override
    public void onMember(
        long nowNanos,
        long member,
        int generation,
        int refutation,
        MemberStatus status,
        MemberCause cause,
        long reporter) {
      notes.accept(DemoNote.MEMBER.format(addresses.findIndex(member), status));
    }

    @Override
    public void onView(long nowNanos, View previous, View view) {
      for (int slot = 0; slot < view.getSlotCount(); slot++) {
        if (view.getGeneration(slot) != previous.getGeneration(slot)) {
          long address = (view.isOccupied(slot) ? view : previous).getAddress(slot);
          notes.accept(
              DemoNote.VIEW.format(
                  view.getNumber(), addresses.findIndex(address), view.getGeneration(slot)));
        }
      }
    }
  }
}
