package io.kinetra.core.data.migration;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.routing.OutputLog;
import io.kinetra.core.wire.HostingMessages;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends a state that exceeds one link message, or is slow to send, in parts, ahead of its offer and
 * one state at a time to each member. Only the offer lets the target start the actor, so until then
 * its failure loses nothing.
 */
final class StateSender extends DataComponent {
  enum Progress {
    PENDING,
    REJECTED,
    COMPLETE
  }

  private static final int PART_LENGTH = 64 << 10;

  /** No part joins a link whose messages already wait this long. */
  private static final long MAX_WAIT_NANOS = 25_000_000;

  private static final class Transfer {
    final OutboundMigration migration;
    final int slot;
    final int generation;
    boolean isAwaitingSync;
    boolean isReserved;
    int sentLength;

    Transfer(OutboundMigration migration, int slot, int generation) {
      this.migration = migration;
      this.slot = slot;
      this.generation = generation;
    }
  }

  private final OutputLog outputs;
  private final Int2ObjectOpenHashMap<Transfer> transfersBySlot = new Int2ObjectOpenHashMap<>(0);

  StateSender(DataContext context, OutputLog outputs) {
    super(context);
    this.outputs = outputs;
  }

  /** Starts or continues to send the state of {@code migration} to the member in {@code slot}. */
  Progress sendState(OutboundMigration migration, int slot) {
    Transfer own = findTransfer(migration);
    if (own != null && (own.slot != slot || !hasSameTarget(own))) {
      cancelTransfer(migration);
    }
    Transfer running = transfersBySlot.get(slot);
    Transfer current = running == null ? startTransfer(migration, slot) : running;
    if (!current.migration.equals(migration) || current.isAwaitingSync) {
      return Progress.PENDING;
    }
    if (current.isReserved && current.sentLength < migration.getStateLength()) {
      sendParts(current);
      return Progress.PENDING;
    }
    return current.isReserved ? Progress.COMPLETE : Progress.REJECTED;
  }

  void handleReserved(int slot, ActorKey key) {
    Transfer transfer = transfersBySlot.get(slot);
    if (transfer != null && transfer.migration.actor.getKey().equals(key)) {
      transfer.isReserved = true;
    }
  }

  /** Makes the target free whatever it still holds of the state of {@code migration}. */
  void cancelTransfer(OutboundMigration migration) {
    Transfer transfer = findTransfer(migration);
    if (transfer != null) {
      if (hasSameTarget(transfer)) {
        sender.send(transfer.slot, new HostingMessages.ReserveState(migration.actor.getKey(), 0));
      }
      migration.isSendingParts = false;
      transfersBySlot.remove(transfer.slot);
    }
  }

  private @Nullable Transfer findTransfer(OutboundMigration migration) {
    Transfer transfer = transfersBySlot.get(migration.targetSlot);
    return transfer != null && transfer.migration.equals(migration) ? transfer : null;
  }

  private Transfer startTransfer(OutboundMigration migration, int slot) {
    Transfer started = new Transfer(migration, slot, cluster.getView().getGeneration(slot));
    transfersBySlot.put(slot, started);
    migration.isSendingParts = true;
    migration.targetSlot = slot;
    migration.targetGeneration = started.generation;
    sender.send(
        slot,
        new HostingMessages.ReserveState(migration.actor.getKey(), migration.getStateLength()));
    // A member that has no room, or that runs release 0.2.0, answers only the SYNC.
    awaitSync(started);
    return started;
  }

  private void sendParts(Transfer current) {
    byte[] state = Objects.requireNonNull(current.migration.state);
    while (current.sentLength < state.length) {
      int windowBytes = links.getWindowBytes(current.slot);
      if (!links.hasCapacity(current.slot, PART_LENGTH)
          || links.getQueuedBytes(current.slot) >= (long) MovePacer.WINDOW_COUNT * windowBytes
          || links.estimateWaitNanos(current.slot) > MAX_WAIT_NANOS) {
        return;
      }
      int start = current.sentLength;
      current.sentLength = Math.min(state.length, start + Math.min(PART_LENGTH, windowBytes));
      sender.send(
          current.slot,
          new HostingMessages.StatePart(Arrays.copyOfRange(state, start, current.sentLength)));
    }
    // The requests in an offer can no longer be refused, so it must not wait behind the parts.
    awaitSync(current);
  }

  private void awaitSync(Transfer current) {
    current.isAwaitingSync = true;
    outputs.probeMember(current.slot, () -> current.isAwaitingSync = false);
  }

  private boolean hasSameTarget(Transfer current) {
    return cluster.getView().getGeneration(current.slot) == current.generation;
  }
}
