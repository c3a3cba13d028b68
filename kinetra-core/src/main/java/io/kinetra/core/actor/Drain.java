package io.kinetra.core.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.api.StartReason;
import io.kinetra.core.cluster.ControlCommand;
import io.kinetra.core.cluster.DataOutput;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.link.AckFence;
import io.kinetra.core.routing.Envelope;
import io.kinetra.core.routing.SendBarrier;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Moves a draining node's actors to their shards' primaries, and receives those of other nodes.
 *
 * <p>A batch of actors stops, a barrier waits for their last output, and their states are sent
 * together with the messages that arrived meanwhile. The old host holds each registration until the
 * new one confirms. If the new host is evicted first, it may already have run the actor, so the
 * state is discarded as after a crash. When no actor is left, a last barrier tells all peers to
 * stop sending, and the node asks to leave.
 */
final class Drain {
  private static final int BATCH_SIZE = 256;

  /**
   * A batch ends at this many bytes of state, because its actors wait for each other's transfer.
   */
  private static final int BATCH_STATE_BYTES = 128 << 10;

  private static final int MAX_BUFFERED_BYTES = 32 << 20;
  private static final long POLL_INTERVAL_NANOS = 2_000_000;

  /** How long an actor that awaits a reply or an effect is passed over. */
  private static final long BUSY_ACTOR_WAIT_NANOS = 3_000_000_000L;

  /** How long a state is offered to primaries that reject it, for example because they are full. */
  private static final long OFFER_TIMEOUT_NANOS = 10_000_000_000L;

  private static final class Migration {
    final Activation<?, ?> activation;
    final byte[] state;
    final Mailbox mailbox = new Mailbox();
    long expiryNanos = Long.MAX_VALUE;
    long retryNanos;

    /** The member that has the state and has not answered, or -1. */
    int targetSlot = -1;

    Migration(Activation<?, ?> activation, byte[] state) {
      this.activation = activation;
      this.state = state;
    }

    int getLength() {
      return state.length + mailbox.getLength();
    }
  }

  private final ActorRuntime runtime;
  private final DataPlane plane;
  private final DataOutput output;
  private final ArrayDeque<Activation<?, ?>> candidates = new ArrayDeque<>();
  private final Object2ObjectLinkedOpenHashMap<ActorKey, Migration> migrations =
      new Object2ObjectLinkedOpenHashMap<>();
  private @Nullable SendBarrier barrier;
  private @Nullable AckFence lastFence;
  private long startNanos;
  private long bufferedBytes;
  private boolean isLeaving;
  private boolean hasAskedToLeave;

  Drain(ActorRuntime runtime, DataPlane plane, DataOutput output) {
    this.runtime = runtime;
    this.plane = plane;
    this.output = output;
  }

  long getNextDeadlineNanos() {
    return isActive() ? plane.getNowNanos() + POLL_INTERVAL_NANOS : Long.MAX_VALUE;
  }

  void poll() {
    if (!isActive()) {
      return;
    }
    if (startNanos == 0) {
      // An empty first batch keeps all actors running while some peer is unresponsive.
      startNanos = plane.getNowNanos();
      barrier = runtime.router.startBarrier(false);
    }
    if (barrier != null && !barrier.pollCompletion()) {
      return;
    }
    barrier = null;
    if (!migrations.isEmpty()) {
      new ArrayList<>(migrations.values()).forEach(this::offer);
    } else if (runtime.registrar.getCount() > 0) {
      stopBatch();
    } else {
      leave();
    }
  }

  /**
   * Buffers a message for an actor whose state has yet to be sent; returns false if there is none
   * or no room. Bouncing it instead could deadlock, because the barrier may be waiting for this
   * message.
   */
  boolean tryBuffer(int slot, Envelope envelope, WireReader payload) {
    Migration migration = migrations.get(envelope.key());
    if (migration == null
        || migration.targetSlot >= 0
        || bufferedBytes >= MAX_BUFFERED_BYTES
        || plane.isOversized(migration.getLength() + payload.getRemaining())) {
      return false;
    }
    int previousLength = migration.getLength();
    migration.mailbox.add(plane.getView(), slot, envelope, payload);
    bufferedBytes += migration.getLength() - previousLength;
    return true;
  }

  /** Starts the actor whose state {@code slot} has sent, if this node may host it. */
  void handleMigrate(int slot, WireReader reader) {
    ActorKey key = ActorKey.read(reader);
    long previousToken = reader.readVarLong();
    byte[] state = reader.readBytes();
    ActorKind<?, ?> kind = runtime.catalog.findKind(key);
    boolean canHost =
        plane.isLeased()
            && !plane.isDraining()
            && !runtime.isFull()
            && runtime.registrar.find(key) == null;
    long token =
        kind != null && canHost ? runtime.directory.transferLocally(key, previousToken) : 0;
    key.write(plane.beginMessage(MessageType.MIGRATED).writeBoolean(token != 0));
    plane.sendMessage(slot);
    if (kind != null && token != 0) {
      Activation<?, ?> activation = new Activation<>(runtime, kind, key, null);
      runtime.registrar.addGranted(activation, token);
      activation.start(StartReason.MIGRATED, state);
      Mailbox.read(
          reader,
          plane.getView(),
          (caller, envelope, payload) ->
              runtime.deliveries.handleBuffered(activation, caller, envelope, payload));
    }
  }

  void handleMigrated(int slot, WireReader reader) {
    boolean isAccepted = reader.readBoolean();
    Migration migration = migrations.get(ActorKey.read(reader));
    if (migration == null || migration.targetSlot != slot) {
      return;
    }
    if (isAccepted) {
      finish(migration);
    } else {
      migration.targetSlot = -1;
      migration.retryNanos = plane.getNowNanos() + POLL_INTERVAL_NANOS;
      migration.expiryNanos =
          Math.min(migration.expiryNanos, plane.getNowNanos() + OFFER_TIMEOUT_NANOS);
      migration.activation.setMigrating(false);
    }
  }

  void handleView(ShardTable previous) {
    for (Migration migration : new ArrayList<>(migrations.values())) {
      if (migration.targetSlot >= 0
          && !plane.getShards().hasSameMember(migration.targetSlot, previous)) {
        // The evicted target's activation may run until the fence, and no primary need know of it.
        migrations.remove(migration.activation.getKey());
        plane
            .getTimers()
            .scheduleAt(
                plane.getState().fenceNanos(),
                () -> runtime.registrar.release(migration.activation));
      }
    }
  }

  void handleGenerationEnd() {
    candidates.clear();
    migrations.clear();
    barrier = null;
    lastFence = null;
    startNanos = 0;
    isLeaving = false;
    hasAskedToLeave = false;
  }

  private boolean isActive() {
    return plane.isDraining() && plane.isLeased() && !hasAskedToLeave;
  }

  private void stopBatch() {
    bufferedBytes = 0;
    if (candidates.isEmpty()) {
      candidates.addAll(runtime.registrar.listAll());
    }
    boolean isWaitOver = plane.getNowNanos() - startNanos >= BUSY_ACTOR_WAIT_NANOS;
    long stateBytes = 0;
    while (!candidates.isEmpty()
        && migrations.size() < BATCH_SIZE
        && stateBytes < BATCH_STATE_BYTES) {
      Activation<?, ?> activation = candidates.remove();
      if (activation.isRunning() && (isWaitOver || !activation.isAwaitingOutcome())) {
        byte[] state = activation.stopForDrain(findTarget(activation) >= 0);
        if (state != null) {
          migrations.put(activation.getKey(), new Migration(activation, state));
          stateBytes += state.length;
        }
      }
    }
    if (!migrations.isEmpty()) {
      barrier = runtime.router.startBarrier(false);
    }
  }

  private void offer(Migration migration) {
    Activation<?, ?> activation = migration.activation;
    if (migration.targetSlot >= 0 || plane.getNowNanos() < migration.retryNanos) {
      return;
    }
    int target = findTarget(activation);
    if (!activation.isRegistered()) {
      finish(migration);
    } else if (target < 0 || plane.getNowNanos() >= migration.expiryNanos) {
      plane.reportFailure(
          activation.toString(),
          new IllegalStateException("no member accepted the migrating actor; its state is lost"));
      finish(migration);
    } else if (!plane.isUnresponsive(target)
        && plane.getLinks().hasCapacity(target, migration.getLength())) {
      WireWriter writer = plane.beginMessage(MessageType.MIGRATE);
      activation.getKey().write(writer);
      writer.writeVarLong(activation.getFencingToken()).writeBytes(migration.state);
      migration.mailbox.write(writer);
      plane.sendMessage(target);
      migration.targetSlot = target;
      activation.setMigrating(true);
    }
  }

  /** Returns the primary of the actor's shard, or -1 if every member is draining. */
  private int findTarget(Activation<?, ?> activation) {
    int primary = plane.getShards().getPrimary(ShardTable.getShard(activation.getKey()));
    return plane.getView().isDraining(primary) ? -1 : primary;
  }

  private void finish(Migration migration) {
    migrations.remove(migration.activation.getKey());
    runtime.registrar.release(migration.activation);
  }

  private void leave() {
    if (!isLeaving) {
      isLeaving = true;
      barrier = runtime.router.startBarrier(true);
    } else if (lastFence == null) {
      if (runtime.router.getStatus().pendingRequestCount() == 0
          && runtime.effects.getPendingCount() == 0) {
        lastFence = plane.getLinks().createFence();
      }
    } else if (lastFence.isComplete()) {
      hasAskedToLeave = true;
      output.sendCommand(new ControlCommand.Leave());
    }
  }
}
