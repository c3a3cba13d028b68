package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Owner;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActivationRecord;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.HandOver;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.data.migration.BufferedMessage;
import io.kinetra.core.data.placement.PlacedActor;
import io.kinetra.core.model.ViewNumbers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The data loop's record of an activation. {@link Activations} changes its phase, and the executor
 * learns of that through inputs.
 *
 * <p>Transitions: NEW to RUNNING when registered and leased; RUNNING to SUSPENDED when the lease
 * lapses; SUSPENDED to RUNNING when registered and leased; any of these to ENDED, LOST or FENCED.
 * An actor stops running when the lease lapses, even if its phase changes only in a later turn.
 */
public final class HostedActor extends PlacedActor implements ActivationRecord {

  // Bytes, because an idle actor may take only 256 of them.
  static final byte NEW = 0;
  static final byte RUNNING = 1;
  static final byte SUSPENDED = 2;
  static final byte ENDED = 3;
  static final byte LOST = 4;

  /** Like ENDED, because another activation has claimed its checkpoint. */
  static final byte FENCED = 5;

  private static final int MAX_COST_NANOS = 1_000_000_000;
  private static final int CHEAP_INPUT_NANOS = 5_000;
  private static final int COST_WEIGHT_SHIFT = 3;
  private static final long OUTLIER_RATIO = 8;
  private static final byte DISCARD_INTERVAL_TURN_COUNT = 64;

  /** The load's history is halved after each epoch of about two seconds. */
  private static final int EPOCH_SHIFT = 31;

  final HostedKind hostedKind;
  final Activation<?, ?> activation;

  /** Null while the actor has no work. */
  @Nullable ActorMailbox mailbox;

  @Nullable InputSource firstSource;

  /** The entries of {@link LocalTargets}; null or not empty. */
  Object @Nullable [] localTargets;

  /** Whether no message of this node to this name is in flight; see {@link LocalTargets}. */
  boolean isLocalTarget;

  byte phase = NEW;

  /** The {@link HostedKind#leaseTerm} in which the phase last became RUNNING. */
  byte leaseTerm;

  /** A moving average of the time of one input, or 0 before the first. */
  private int costNanos;

  private float recentHandlerNanos;
  private float recentMessageCount;
  private short epoch;

  /** The cheap turns before another may discard an estimate; see {@link #addCostSample}. */
  private byte turnsUntilDiscard;

  HostedActor(HostedKind hostedKind, ActorKey key, ActorExecutor serialExecutor) {
    super(key);
    this.hostedKind = hostedKind;
    activation = new Activation<>(hostedKind.kind, this, serialExecutor);
  }

  @Override
  public String getKindName() {
    return hostedKind.kind.name();
  }

  @Override
  public DiscardDecision getDiscardDecision() {
    // A recording has one decision for each activation, so a later one does not apply.
    DiscardDecision decision = hostedKind.runtime.discardDecision;
    return getFencingToken() < ViewNumbers.toLowestToken(decision.viewNumber())
        ? DiscardDecision.NONE
        : decision;
  }

  @Override
  public boolean isRunning() {
    return phase == RUNNING && leaseTerm == hostedKind.leaseTerm;
  }

  @Override
  public double getMessageRate(long nowNanos) {
    return 1e9 * recentMessageCount * getDecay(nowNanos) / getHistoryNanos(nowNanos);
  }

  @Override
  public double getCoreShare(long nowNanos) {
    return recentHandlerNanos * getDecay(nowNanos) / getHistoryNanos(nowNanos);
  }

  public ActorLoad getLoad(long nowNanos) {
    return new ActorLoad(
        getKindName(),
        getKey().getName(),
        getCoreShare(nowNanos),
        getMessageRate(nowNanos),
        mailbox == null ? 0 : mailbox.getCount());
  }

  @Override
  public String toString() {
    return getKindName() + "/" + getKey().getName();
  }

  @Override
  public boolean isEnded() {
    return phase >= ENDED;
  }

  /** Reads fields from each of this object's cache lines; returns a checksum. */
  int prefetchFields() {
    return (isLocalTarget ? 1 : 0) + phase + (isInTransit() ? 1 : 0) + (mailbox == null ? 0 : 1);
  }

  boolean hasLostName() {
    return phase == LOST;
  }

  /** Returns the expected time of the next input. */
  int getCostNanos() {
    return costNanos == 0 ? hostedKind.costNanos : costNanos;
  }

  /**
   * Accounts for a turn of {@code inputCount} inputs, of which {@code messageCount} were messages.
   */
  void addTurn(long nowNanos, long handlerNanos, int inputCount, int messageCount) {
    int sampleNanos =
        1
            + (int)
                Math.min(
                    inputCount == 1 ? handlerNanos : handlerNanos / inputCount, MAX_COST_NANOS);
    // A turn that takes far longer than the actor's usual ones was most likely preempted.
    hostedKind.slowHandlerNanos +=
        inputCount * Math.max(0, Math.min(sampleNanos, 2L * getCostNanos()) - CHEAP_INPUT_NANOS);
    addCostSample(sampleNanos);
    hostedKind.costNanos += (sampleNanos - hostedKind.costNanos) >> COST_WEIGHT_SHIFT;
    hostedKind.handlerNanos += handlerNanos;
    hostedKind.handledCount += messageCount;
    float decay = getDecay(nowNanos);
    epoch = (short) (nowNanos >> EPOCH_SHIFT);
    recentHandlerNanos = recentHandlerNanos * decay + (float) handlerNanos;
    recentMessageCount = recentMessageCount * decay + messageCount;
  }

  @Override
  protected void onGranted() {
    hostedKind.runtime.activations.handleGrant(this);
    hostedKind.runtime.router.handleClaimEnd(getKey());
  }

  @Override
  protected void onDenied(@Nullable Owner winner) {
    hostedKind.runtime.activations.handleDenial(this, winner);
    hostedKind.runtime.router.handleClaimEnd(getKey());
  }

  @Override
  protected Cancellable requestHandOver(HandOverRequest request) {
    return hostedKind.runtime.activations.requestHandOver(this, request);
  }

  @Override
  protected void releaseHandOver() {
    if (phase == RUNNING || phase == SUSPENDED) {
      hostedKind.runtime.mailboxes.add(this, HandOver.createRelease());
    }
  }

  @Override
  protected List<BufferedMessage> takeBacklog() {
    return hostedKind.runtime.activations.takeBacklog(this);
  }

  @Override
  protected void deliverBuffered(BufferedMessage message) {
    hostedKind.runtime.deliveries.deliverBuffered(this, message);
  }

  /**
   * A preemption, a collection or interpreted code makes one turn slow, and the average would send
   * the next dozens to workers. So a cheap turn discards an estimate that would do so, but not
   * again before the average would have forgotten it too: an actor whose slow turns recur keeps it.
   */
  private void addCostSample(int sampleNanos) {
    boolean isOutlier = false;
    if (sampleNanos < RunQueues.FAST_LIMIT_NANOS
        ? costNanos >= RunQueues.FAST_LIMIT_NANOS
        : costNanos > OUTLIER_RATIO * sampleNanos) {
      isOutlier = turnsUntilDiscard == 0;
      turnsUntilDiscard = DISCARD_INTERVAL_TURN_COUNT;
    } else if (turnsUntilDiscard > 0 && sampleNanos < CHEAP_INPUT_NANOS) {
      turnsUntilDiscard--;
    }

    costNanos += (sampleNanos - costNanos) >> (costNanos == 0 || isOutlier ? 0 : COST_WEIGHT_SHIFT);
  }

  private float getDecay(long nowNanos) {
    int epochCount = (int) ((nowNanos >> EPOCH_SHIFT) - epoch) & 0xFFFF;
    return epochCount >= Integer.SIZE - 1
        ? 0
        : Float.intBitsToFloat(Float.MAX_EXPONENT - epochCount << 23);
  }

  /** The halved earlier epochs add up to one whole epoch. */
  private static double getHistoryNanos(long nowNanos) {
    return (double) ((1L << EPOCH_SHIFT) + (nowNanos & ((1L << EPOCH_SHIFT) - 1)));
  }
}
