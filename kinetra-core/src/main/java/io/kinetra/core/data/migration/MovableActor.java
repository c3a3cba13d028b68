package io.kinetra.core.data.migration;

import io.kinetra.api.Cancellable;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.registry.Registration;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.HostingMessages.Watermark;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The data loop's record of an activation, as far as moves are concerned. */
public abstract class MovableActor extends Registration {
  @Nullable OutboundMigration migration;

  /** Whether this activation only holds one of the {@link HeldStates}. */
  boolean isHoldingState;

  /**
   * Whether the heap has made room for this name's checkpoint: this activation has restored it, or
   * the one that it directly replaces on this node has.
   */
  public boolean hasRestored;

  /** Whether it starts from a copy whose activation may have missed the store's acceptance. */
  public boolean isOriginBeforeAcceptance;

  /**
   * By slot, the callers whose last message was {@link Envelope#OVERTAKING}. Only faults cause such
   * messages, so this is null for most actors. It moves with the actor.
   */
  private @Nullable Int2ObjectOpenHashMap<Watermark> watermarks;

  protected MovableActor(ActorKey key) {
    super(key);
  }

  public abstract String getKindName();

  public abstract boolean isRunning();

  /**
   * Asks the running actor to stop after the messages that it has received. It answers through
   * {@link OutboundMigrations#handleEnd} or {@link OutboundMigrations#handleDecline}.
   */
  protected abstract Cancellable requestHandOver(HandOverRequest request);

  /** Lets the timers, updates and calls run that declined requests still hold back. */
  protected abstract void releaseHandOver();

  /** Removes and returns the messages in the mailbox, unless the actor itself holds them back. */
  protected abstract List<BufferedMessage> takeBacklog();

  /** Passes a message that was buffered to the actor, which has not ended. */
  protected abstract void deliverBuffered(BufferedMessage message);

  public final boolean isInTransit() {
    return migration != null;
  }

  /** Returns whether this actor has no move, or only prepares one that would lose nothing. */
  public final boolean canPreemptMove() {
    return migration == null
        || (migration.phase == OutboundMigration.Phase.PREPARING
            && migration.request.urgency() == HandOverRequest.Urgency.URGENT_OPTIONAL);
  }

  /**
   * Returns the member to name in a redirect. A move's target is named only once it has confirmed,
   * unless a further redirect by this node would take most of a request's timeout.
   */
  public final int selectRedirectSlot(int selfSlot) {
    return migration != null
            && migration.phase == OutboundMigration.Phase.OFFERED
            && migration.request.urgency() == HandOverRequest.Urgency.URGENT_UNASKED
        ? migration.targetSlot
        : selfSlot;
  }

  /**
   * Returns whether messages must go to {@link MigrationBuffers#tryBuffer}, although the actor
   * runs.
   */
  public final boolean isHoldingMessages() {
    return migration != null && migration.phase == OutboundMigration.Phase.STOPPING;
  }

  /** Returns false if a later message of the caller in {@code slot} has overtaken this one. */
  public final boolean tryAcceptInOrder(View view, int slot, Envelope envelope) {
    if (watermarks != null) {
      Watermark mark = watermarks.get(slot);
      if (mark != null
          && mark.generation() == view.getGeneration(slot)
          && envelope.firstId() < mark.firstId()) {
        return false;
      }
      watermarks.remove(slot);
      watermarks = watermarks.isEmpty() ? null : watermarks;
    }
    if (envelope.hasFlag(Envelope.OVERTAKING)) {
      addWatermark(new Watermark(slot, view.getGeneration(slot), envelope.firstId()));
    }
    return true;
  }

  final void addWatermark(Watermark mark) {
    watermarks = watermarks == null ? new Int2ObjectOpenHashMap<>(1) : watermarks;
    watermarks.put(mark.slot(), mark);
  }

  final List<Watermark> listWatermarks() {
    return watermarks == null ? List.of() : List.copyOf(watermarks.values());
  }
}
