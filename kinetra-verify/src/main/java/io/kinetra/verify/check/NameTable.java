package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.verify.model.Limits;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The activations of one shard's names, newest first. An ended one is remembered for a while. */
final class NameTable {
  static final long RETENTION_NANOS = 120 * Limits.SECOND;

  private final Long2ObjectOpenHashMap<Activation> newestByName = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Activation> endedActivations = new ArrayDeque<>();

  private final CheckContext context;

  NameTable(CheckContext context) {
    this.context = context;
  }

  /** Returns the distance below which the two starts are ordered by their fencing tokens. */
  long getOrderErrorNanos(Activation activation, Activation other) {
    return context.getManifest().isExclusive()
        ? context.getLimits().getClockErrorNanos(activation.getHost(), other.getHost())
        : 0;
  }

  @Nullable Activation findNewest(long nameId) {
    return newestByName.get(nameId);
  }

  @Nullable Activation find(long nameId, int host, long fencingToken) {
    Activation activation = findNewest(nameId);
    while (activation != null
        && (activation.fencingToken != fencingToken || activation.getHost() != host)) {
      activation = activation.previous;
    }
    return activation;
  }

  /** Returns the remembered activations on {@code host}, in no particular order. */
  Stream<Activation> listActivations(int host) {
    return newestByName.values().stream()
        .flatMap(newest -> Stream.iterate(newest, Objects::nonNull, older -> older.previous))
        .filter(activation -> activation.getHost() == host);
  }

  void apply(NameEvent.Transition transition) {
    Activation activation = transition.activation();
    boolean isRunning =
        transition.event() == ActorEvent.STARTED || transition.event() == ActorEvent.RESUMED;
    activation.runEndNanos =
        isRunning ? Limits.NEVER : Math.min(activation.runEndNanos, transition.timeNanos());
    activation.state = transition.event();
    activation.stateNanos = transition.timeNanos();
    activation.stopReason = transition.stopReason();
    // An activation that ends during a rejoin may report generation 0.
    activation.generation = activation.hasEnded() ? activation.generation : transition.generation();
    if (transition.event() == ActorEvent.STARTED) {
      activation.startNanos = transition.timeNanos();
      insert(activation);
      activation.previousUnended = activation.previous;
      activation.findPreviousUnended();
      // A name may start thousands of times a second, and this walks all that are remembered.
      if (activation.previous != null && isInLaterSecond(activation, activation.previous)) {
        removeExpiredPredecessors(activation, transition.timeNanos() - RETENTION_NANOS);
      }
    } else if (activation.hasEnded()) {
      endedActivations.add(activation);
    }
  }

  /** Adds a started activation, before any successor that only another clock puts earlier. */
  private void insert(Activation activation) {
    Activation successor = null;
    Activation older = findNewest(activation.nameId);
    while (older != null
        && older.fencingToken > activation.fencingToken
        && older.startNanos + getOrderErrorNanos(activation, older) > activation.startNanos) {
      successor = older;
      older = older.previous;
      successor.previousUnended = older;
    }
    if (successor == null || (older != null && older.fencingToken >= activation.fencingToken)) {
      activation.previous = newestByName.put(activation.nameId, activation);
    } else {
      activation.previous = older;
      activation.markSuperseded(successor);
      successor.previous = activation;
      successor.previousUnended = activation;
    }
  }

  /** Forgets the names whose activations all ended long ago. */
  void expire(long nowNanos) {
    long limitNanos = nowNanos - RETENTION_NANOS;
    while (!endedActivations.isEmpty() && endedActivations.getFirst().stateNanos < limitNanos) {
      Activation newest = findNewest(endedActivations.removeFirst().nameId);
      if (newest != null && isExpired(newest, limitNanos)) {
        removeExpiredPredecessors(newest, limitNanos);
        if (newest.previous == null) {
          newestByName.remove(newest.nameId);
        }
      }
    }
  }

  private static void removeExpiredPredecessors(Activation newest, long limitNanos) {
    Activation activation = newest;
    while (activation.previous != null) {
      if (isExpired(activation.previous, limitNanos)) {
        activation.previous = activation.previous.previous;
      } else {
        activation = activation.previous;
      }
    }
  }

  private static boolean isInLaterSecond(Activation activation, Activation previous) {
    return activation.startNanos / Limits.SECOND > previous.startNanos / Limits.SECOND;
  }

  private static boolean isExpired(Activation activation, long limitNanos) {
    return activation.hasEnded()
        ? activation.stateNanos < limitNanos
        : activation.supersededNanos < limitNanos && activation.process.getEndNanos() < limitNanos;
  }
}
