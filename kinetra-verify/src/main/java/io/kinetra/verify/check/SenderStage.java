package io.kinetra.verify.check;

import io.kinetra.trace.Sequences;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;

/** The last stage, for one shard of senders: joins each message's invocation with its end. */
final class SenderStage {
  private final CheckContext context;
  private final int shard;
  private final GroundTruth truth;
  private final SupersededActivations superseded;
  private final Violations violations = new Violations();
  private final Long2ObjectLinkedOpenHashMap<DeliveryChecker> checkers =
      new Long2ObjectLinkedOpenHashMap<>();

  SenderStage(
      CheckContext context, int shard, GroundTruth truth, SupersededActivations superseded) {
    this.context = context;
    this.shard = shard;
    this.truth = truth;
    this.superseded = superseded;
  }

  void process(List<Outbox> outboxes, long endNanos, boolean isFinal) {
    for (Outbox outbox : outboxes) {
      DeliveryLog log = outbox.getDeliveries(shard);
      while (log.advance()) {
        // Of another machine's sender, only the few messages that were handled here are known.
        if (!context.getAssumedNodes().get(log.getSender())) {
          getChecker(log.getSender(), Sequences.getStartIndex(log.getSequence())).apply(log);
        }
        superseded.checkOutput(log, violations);
      }
    }
    for (DeliveryChecker checker : checkers.values()) {
      checker.retire(endNanos, isFinal, truth);
    }
  }

  Violations getViolations() {
    return violations;
  }

  private DeliveryChecker getChecker(int sender, int startIndex) {
    long key = (long) sender << Integer.SIZE | startIndex;
    DeliveryChecker checker = checkers.get(key);
    if (checker == null) {
      checker = new DeliveryChecker(context, sender, startIndex, violations);
      checkers.put(key, checker);
    }
    return checker;
  }
}
