package io.kinetra.verify.check;

import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.Sequences;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * S1, for output: once a successor has started, its predecessor handles nothing and no node accepts
 * its replies. The table is filled between two stages and read by all sender shards.
 */
final class SupersededActivations {
  /** An ended activation's reply cannot be accepted later than this, since its request expires. */
  private static final long RETENTION_NANOS = 60 * Limits.SECOND;

  private final Limits limits;
  private final List<Long2ObjectOpenHashMap<Activation>> activationsByHost = new ArrayList<>();
  private final ArrayDeque<Activation> expiryQueue = new ArrayDeque<>();

  SupersededActivations(int nodeCount, Limits limits) {
    this.limits = limits;
    for (int node = 0; node < nodeCount; node++) {
      activationsByHost.add(new Long2ObjectOpenHashMap<>(0));
    }
  }

  void add(Activation activation) {
    activationsByHost.get(activation.getHost()).put(activation.fencingToken, activation);
    expiryQueue.add(activation);
  }

  /** Forgets the old entries that can produce no further output. */
  void expire(long nowNanos) {
    long limitNanos = nowNanos - RETENTION_NANOS;
    while (!expiryQueue.isEmpty() && expiryQueue.getFirst().supersededNanos < limitNanos) {
      Activation activation = expiryQueue.removeFirst();
      if (activation.hasEnded() || !activation.process.isAlive(limitNanos)) {
        activationsByHost.get(activation.getHost()).remove(activation.fencingToken);
      }
    }
  }

  /** Checks the present row of {@code log}. */
  void checkOutput(DeliveryLog log, Violations violations) {
    if (log.getHost() == NodeAddresses.NO_NODE || activationsByHost.get(log.getHost()).isEmpty()) {
      return;
    }
    Activation activation = activationsByHost.get(log.getHost()).get(log.getFencingToken());
    int node = log.isHandled() ? log.getHost() : log.getSender();
    if (activation != null
        && log.getTimeNanos() - limits.getClockErrorNanos(node, activation.successorHost)
            > activation.supersededNanos) {
      violations.addForName(
          "S1",
          log.getTimeNanos(),
          node,
          activation.getName(),
          "node=%d %s request_id=%s by activation=%s of name=%s, whose successor had started at time_ns=%d",
          node,
          log.isHandled() ? "handled" : "accepted the reply to",
          Sequences.formatRequestId(log.getSender(), log.getSequence()),
          activation,
          activation.getName(),
          activation.supersededNanos);
    }
  }
}
