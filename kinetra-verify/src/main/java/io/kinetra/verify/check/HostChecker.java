package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.DeliveryParts;
import io.kinetra.trace.Records;
import io.kinetra.trace.Sequences;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts of S1, S3 and S4 that concern one process alone: each activation follows its life
 * cycle, and handles messages only while it runs under a lease.
 */
final class HostChecker {
  /** The allowance for rounding when a drifting clock is converted to run time. */
  private static final long ROUNDING_NANOS = 1_000;

  private final ProcessLife process;
  private final long handoffNanos;
  private final boolean isExclusive;
  private final Violations violations;
  private final Long2ObjectOpenHashMap<Activation> activationsByToken =
      new Long2ObjectOpenHashMap<>();
  private int suspendedCount;

  /** The first activation that acted without a lease since the last lease event. */
  private @Nullable Activation unleased;

  private long unleasedNanos;

  HostChecker(ProcessLife process, CheckContext context, Violations violations) {
    this.process = process;
    this.violations = violations;
    handoffNanos = context.getLimits().handoffNanos();
    isExclusive = context.getManifest().isExclusive();
  }

  /** Returns the activation that the change concerns, or null if the change is not valid. */
  @Nullable Activation onActor(long nowNanos, Records.ActorChange change) {
    ActorEvent event = change.event();
    Activation activation = activationsByToken.get(change.fencingToken());
    if (!isValid(activation, change)) {
      if (process.isObserved(nowNanos)) {
        violations.addForName(
            "S4",
            nowNanos,
            process.getNode(),
            change.name().format(),
            "activation=%s of name=%s reported event=%s while it was %s",
            Records.formatActivation(process.getNode(), change.fencingToken()),
            change.name().format(),
            Records.formatConstant(event),
            describeState(activation));
      }
      return null;
    }
    if (activation == null) {
      activation = new Activation(change.name(), change.fencingToken(), process);
      activationsByToken.put(change.fencingToken(), activation);
    }
    suspendedCount +=
        (event == ActorEvent.SUSPENDED ? 1 : 0) - (activation.isSuspendedOnHost ? 1 : 0);
    activation.isSuspendedOnHost = event == ActorEvent.SUSPENDED;
    if (event == ActorEvent.STARTED || event == ActorEvent.RESUMED) {
      activation.generationOnHost = change.generation();
      checkLease(nowNanos, activation);
    } else if (event != ActorEvent.SUSPENDED) {
      activationsByToken.remove(change.fencingToken());
    }
    return activation;
  }

  @Nullable Activation findActivation(long fencingToken) {
    return activationsByToken.get(fencingToken);
  }

  /** Returns the handling activation, or null if there is none. */
  @Nullable Activation onHandled(long nowNanos, Records.Handled handled) {
    Activation activation = activationsByToken.get(handled.fencingToken());
    if (!process.isObserved(nowNanos)) {
      return activation;
    }
    if (activation == null || activation.isSuspendedOnHost) {
      violations.add(
          "S1",
          nowNanos,
          process.getNode(),
          "activation=%s handled request_id=%s while it was %s",
          Records.formatActivation(process.getNode(), handled.fencingToken()),
          Sequences.formatRequestId(handled.sender(), handled.sequence()),
          describeState(activation));
      return activation;
    }
    checkLease(nowNanos, activation);
    if ((int) handled.counter() != ++activation.handledCount) {
      violations.addForName(
          DeliveryParts.CONTENT,
          nowNanos,
          process.getNode(),
          activation.getName(),
          "activation=%s of name=%s reported counter=%d for its message number %d",
          activation,
          activation.getName(),
          handled.counter(),
          activation.handledCount);
      activation.handledCount = (int) handled.counter();
    }
    return activation;
  }

  /** Runs at each lease event, and with {@link Limits#NEVER} when no further one can come. */
  void settleLease(long nowNanos) {
    // A data loop that read its clock just before a renewal reached it acts with the earlier time.
    if (unleased == null || nowNanos - handoffNanos <= unleasedNanos) {
      unleased = null;
      return;
    }
    if (nowNanos == Limits.NEVER && process.isUnflushed(unleasedNanos)) {
      // A killed process may have flushed an activation's start, and not the lease before it.
      violations.addUndecidedCheck(
          "an actor ran on node="
              + process.getNode()
              + " after its last recorded lease, in the last second of a recording that may be incomplete");
    } else {
      violations.addForName(
          "S1",
          unleasedNanos,
          process.getNode(),
          unleased.getName(),
          "activation=%s of name=%s ran while node=%d held no lease",
          unleased,
          unleased.getName(),
          process.getNode());
    }
    unleased = null;
  }

  boolean hasSuspended() {
    return suspendedCount > 0;
  }

  private void checkLease(long nowNanos, Activation activation) {
    if (isExclusive
        && process
            .getGenerations()
            .hasExpired(activation.generationOnHost, nowNanos - ROUNDING_NANOS)
        && process.isObserved(nowNanos)) {
      violations.addForName(
          "S1",
          nowNanos,
          process.getNode(),
          activation.getName(),
          "activation=%s of name=%s ran after the last lease of its generation=%d",
          activation,
          activation.getName(),
          activation.generationOnHost);
    }
    if (nowNanos - ROUNDING_NANOS >= process.getLeaseExpiryNanos()
        && unleased == null
        && process.isObserved(nowNanos)) {
      unleased = activation;
      unleasedNanos = nowNanos;
    }
  }

  private static boolean isValid(@Nullable Activation activation, Records.ActorChange change) {
    if (activation == null || activation.nameId != change.name().id()) {
      return activation == null && change.event() == ActorEvent.STARTED;
    }
    return switch (change.event()) {
      case STARTED -> false;
      case SUSPENDED -> !activation.isSuspendedOnHost;
      case RESUMED -> activation.isSuspendedOnHost;
      case LOST, STOPPED -> true;
    };
  }

  private static String describeState(@Nullable Activation activation) {
    if (activation == null) {
      return "not started or already ended";
    }
    return (activation.isSuspendedOnHost ? "suspended" : "running")
        + " as name="
        + activation.getName();
  }
}
