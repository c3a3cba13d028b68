package io.kinetra.replay;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.event.RegistrationEvent;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.trace.ActorName;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.NodeTrace;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives a data loop's activations a consistent life cycle although its recording begins mid-life or
 * has gaps. The activations that run when its control loop's recording begins enter the trace then,
 * marked as already running. If it held no lease then, as in a freeze, they were suspended in
 * effect, and enter it only if they resume. Those that outlast a gap are marked as running again
 * after it.
 */
final class ActivationFilter implements PeriodFilter {
  private record Start(String kindName, ActorKey key, long fencingToken, int generation) {}

  private final NodeTrace next;
  private final @Nullable ActorSelector selector;
  private final LongSet startedTokens = new LongOpenHashSet();
  private final Long2ObjectLinkedOpenHashMap<Start> heldStarts =
      new Long2ObjectLinkedOpenHashMap<>();
  private final boolean beginsWithoutLease;
  private int heldGeneration;
  private boolean isOpen;
  private boolean isBaseline;

  /** Passes on only the actor of {@code selector}, unless that is null. */
  ActivationFilter(NodeTrace next, @Nullable ActorSelector selector, boolean beginsWithoutLease) {
    this.beginsWithoutLease = beginsWithoutLease;
    this.selector = selector;
    this.next = next;
  }

  @Override
  public void open(long nowNanos) {
    isOpen = true;
    if (heldGeneration != 0) {
      next.onGeneration(nowNanos, heldGeneration);
    }
    if (beginsWithoutLease) {
      heldStarts.clear();
    }
    for (Start start : heldStarts.values()) {
      startedTokens.add(start.fencingToken());
      next.recordRunningActor(
          nowNanos, start.kindName(), start.key(), start.fencingToken(), start.generation());
    }
    heldStarts.clear();
  }

  @Override
  public void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {
    if (selector != null && !selector.matches(kindName, key.getName())) {
      return;
    }
    boolean isRunning = event == ActorEvent.STARTED || event == ActorEvent.RESUMED;
    if (!isOpen && isRunning) {
      heldStarts.put(fencingToken, new Start(kindName, key, fencingToken, generation));
    } else if (!isOpen) {
      heldStarts.remove(fencingToken);
    } else if (isRunning && (startedTokens.add(fencingToken) || isBaseline)) {
      if (event == ActorEvent.STARTED && !isBaseline) {
        next.onActor(nowNanos, kindName, key, fencingToken, generation, event, null);
      } else {
        next.recordRunningActor(nowNanos, kindName, key, fencingToken, generation);
      }
    } else if (event != ActorEvent.STARTED
        && (stopReason == null
            ? startedTokens.contains(fencingToken)
            : startedTokens.remove(fencingToken))) {
      next.onActor(nowNanos, kindName, key, fencingToken, generation, event, stopReason);
    }
  }

  @Override
  public void setBaseline(boolean isInBaseline) {
    isBaseline = isInBaseline;
  }

  @Override
  public void onGeneration(long nowNanos, int generation) {
    if (isOpen) {
      next.onGeneration(nowNanos, generation);
    } else {
      heldGeneration = generation;
    }
  }

  @Override
  public void onRegistration(
      long nowNanos, ActorKey key, long fencingToken, RegistrationEvent event) {
    if (isPassed(key)) {
      next.onRegistration(nowNanos, key, fencingToken, event);
    }
  }

  @Override
  public void onRecordedMove(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      NodeAddress target,
      MoveCause cause,
      long pauseNanos) {
    if (isOpen && (selector == null || selector.matches(kindName, key.getName()))) {
      next.recordMove(
          nowNanos,
          new ActorName(kindName, key.getName()),
          fencingToken,
          target,
          cause,
          pauseNanos);
    }
  }

  @Override
  public void onRoute(long nowNanos, ActorKey key, NodeAddress host) {
    if (isPassed(key)) {
      next.onRoute(nowNanos, key, host);
    }
  }

  @Override
  public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
    if (isOpen) {
      next.onDatagramRejected(nowNanos, source, reason);
    }
  }

  private boolean isPassed(ActorKey key) {
    return isOpen && (selector == null || selector.listNames().contains(key.getName()));
  }
}
