package io.kinetra.core.data.migration;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.migration.OutboundMigration.Phase;
import io.kinetra.core.data.routing.OutputLog;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The moves and stops of this node that are not complete, by name. */
final class PendingMigrations extends DataComponent {
  final MigrationBuffers buffers;
  final StateSender stateSender;

  /**
   * The moves in STOPPING whose actors are busy, and the replicated actors that have stopped while
   * the store does not answer. They are not active, so they delay no other.
   */
  final ObjectLinkedOpenHashSet<OutboundMigration> busy = new ObjectLinkedOpenHashSet<>(0);

  /** For each actor that came back, the members on which it failed to start. */
  final NameMap<IntSet> failedSlotsByName = new NameMap<>();

  private final ObjectLinkedOpenHashSet<OutboundMigration> migrations =
      new ObjectLinkedOpenHashSet<>(0);
  private final Object2ObjectOpenHashMap<ActorKey, OutboundMigration> offersByName =
      new Object2ObjectOpenHashMap<>();

  PendingMigrations(DataContext context, OutputLog outputs, MigrationBuffers buffers) {
    super(context);
    this.buffers = buffers;
    stateSender = new StateSender(context, outputs);
  }

  int getCount() {
    return migrations.size();
  }

  List<OutboundMigration> listAll() {
    return new ArrayList<>(migrations);
  }

  void add(OutboundMigration migration, int targetSlot) {
    migration.targetSlot = targetSlot;
    migration.targetGeneration = cluster.getView().getGeneration(targetSlot);
    migration.actor.migration = migration;
    migrations.add(migration);
  }

  void markOffered(OutboundMigration migration, int targetSlot) {
    migration.phase = Phase.OFFERED;
    migration.targetSlot = targetSlot;
    migration.targetGeneration = cluster.getView().getGeneration(targetSlot);
    migration.offerViewNumber = cluster.getView().getNumber();
    offersByName.put(migration.actor.getKey(), migration);
  }

  /** Returns the migration of {@code key} that awaits the answer of the member in {@code slot}. */
  @Nullable OutboundMigration findOffer(int slot, ActorKey key) {
    OutboundMigration migration = offersByName.get(key);
    return migration != null && migration.phase == Phase.OFFERED && migration.targetSlot == slot
        ? migration
        : null;
  }

  void addFailedTarget(ActorKey key, int slot) {
    IntSet slots = failedSlotsByName.getOrDefault(key, new IntArraySet(1));
    slots.add(slot);
    failedSlotsByName.put(key, slots);
  }

  void finish(OutboundMigration migration, MoveResult result) {
    migration.phase = Phase.FINISHED;
    migration.timer.cancel();
    migration.handOver.cancel();
    migration.actor.migration = null;
    stateSender.cancelTransfer(migration);
    migrations.remove(migration);
    offersByName.remove(migration.actor.getKey(), migration);
    busy.remove(migration);
    boolean hasActorLeft = result == MoveResult.MOVED || result == MoveResult.ENDED;
    if (hasActorLeft) {
      failedSlotsByName.remove(migration.actor.getKey());
    }
    buffers.handleFinish(migration, hasActorLeft);
    migration.listener.accept(result);
  }

  void reportLoss(OutboundMigration migration, String reason) {
    MovableActor actor = migration.actor;
    events.onMoveFailure(
        time.getNowNanos(), actor.getKindName(), actor.getKey(), actor.getFencingToken(), reason);
  }
}
