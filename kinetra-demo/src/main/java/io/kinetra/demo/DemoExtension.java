package io.kinetra.demo;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Placement;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Channel;
import io.kinetra.example.match.Match;
import io.kinetra.example.match.MatchApplication;
import io.kinetra.harness.child.NodeExtension;
import io.kinetra.harness.child.NodePlan;
import io.kinetra.harness.child.RunFiles;
import io.kinetra.node.NodeBuilder;
import io.kinetra.store.JdbcCheckpointStore;
import io.kinetra.trace.NodeAddresses;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts one match of the example game on each node, and lets node 0 play and report all of them.
 */
public final class DemoExtension implements NodeExtension {
  private static final int PLAYING_NODE = 0;
  private static final long STEERING_PERIOD_NANOS = 100_000_000;

  /** Lets every node create its match before a player could activate that match elsewhere. */
  private static final long FIRST_MOVE_DELAY_NANOS = 1_000_000_000;

  @Override
  public Consumer<ActorSystem> install(
      NodeBuilder builder, NodePlan plan, NodeAddresses addresses, Consumer<String> notes) {
    Path database =
        plan.files()
            .dataRoot()
            .resolve(RunFiles.NODES)
            .resolve(RunFiles.SHARED)
            .resolve("matches.db");
    builder.addApplication(new MatchApplication(JdbcCheckpointStore.openEmbedded(database)));
    builder.addEventSink(Channel.DATA, new MatchObserver(notes));
    if (plan.node() == PLAYING_NODE) {
      builder.addEventSink(Channel.CONTROL, new MembershipObserver(addresses, notes));
    }
    return system -> {
      if (plan.processIndex() == 0) {
        system.create(
            Match.KIND.getRef(Demo.MATCH_NAMES.get(plan.node())), Placement.LOCAL, outcome -> {});
      }
      if (plan.node() == PLAYING_NODE) {
        List<Bots> teams =
            Demo.MATCH_NAMES.stream().map(name -> new Bots(name, addresses, notes)).toList();
        system.schedule(
            FIRST_MOVE_DELAY_NANOS,
            () ->
                system.scheduleAtFixedRate(
                    STEERING_PERIOD_NANOS,
                    (skippedCount, latenessNanos) -> teams.forEach(bots -> bots.steer(system))));
      }
    };
  }

  private record MatchObserver(Consumer<String> notes) implements EventSink {
    @Override
    public void onActor(
        long nowNanos,
        String kindName,
        ActorKey key,
        long fencingToken,
        int generation,
        ActorEvent event,
        @Nullable StopReason stopReason) {
      if ((event == ActorEvent.SUSPENDED || event == ActorEvent.LOST)
          && kindName.equals(Match.KIND.name())) {
        notes.accept(
            (event == ActorEvent.LOST ? DemoNote.LOST : DemoNote.SUSPENDED).format(key.getName()));
      }
    }
  }

  private record MembershipObserver(NodeAddresses addresses, Consumer<String> notes)
      implements EventSink {
    @Override
    public void onMember(
        long nowNanos,
        NodeAddress member,
        int generation,
        int refutation,
        MemberStatus status,
        MemberCause cause,
        NodeAddress reporter) {
      notes.accept(DemoNote.MEMBER.format(addresses.findIndex(member), status));
    }

    @Override
    public void onView(long nowNanos, View previous, View view) {
      for (int slot = 0; slot < view.getSlotCount(); slot++) {
        if (view.getGeneration(slot) != previous.getGeneration(slot)) {
          NodeAddress address = (view.isOccupied(slot) ? view : previous).getAddress(slot);
          notes.accept(
              DemoNote.VIEW.format(
                  view.getNumber(), addresses.findIndex(address), view.getGeneration(slot)));
        }
      }
    }
  }
}
