package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.trace.LedgerIds;
import io.kinetra.trace.OneWayStep;
import io.kinetra.trace.Records;
import io.kinetra.verify.report.LedgerRow;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * S10, for the drops of one shard's untraced messages: each needs a fault on its own path. It
 * begins with the second in which the message was sent. {@link LedgerRow} balances their counts.
 */
final class CountedDropChecker {
  private final CheckContext context;
  private final MessagePaths paths;
  private final List<NameEvent.CountedDrop> drops = new ArrayList<>();

  CountedDropChecker(CheckContext context, MessagePaths paths) {
    this.context = context;
    this.paths = paths;
  }

  void onDrop(NameEvent.CountedDrop drop) {
    drops.add(drop);
  }

  /** Checks the drops so far; load explains one as overloaded unless its second {@code isIdle}. */
  void checkDrops(TransitBounds bounds, IntPredicate isIdle, Violations violations) {
    boolean hasAllHosts = context.getAssumedNodes().isEmpty();
    for (NameEvent.CountedDrop drop : drops) {
      OneWayStep step = drop.step();
      OneWayStep.Dropped detail = (OneWayStep.Dropped) step.detail();
      int second = LedgerIds.getSecond(step.id());
      if (detail.shard() == null
          || (detail.reason() == Refusal.OVERLOADED && !isIdle.test(second))) {
        continue;
      }
      long sentNanos = context.getMeasurement().getSecondNanos(second);
      MessagePaths.Start start = MessagePaths.createStart(sentNanos, step, detail.shard());
      IntPredicate isOnPath =
          node ->
              node == drop.node()
                  || (hasAllHosts
                      ? paths.mayBeOnPath(node, start, drop.timeNanos())
                      : paths.isKnownOnPath(node, start, drop.timeNanos()));
      boolean mayUseStore = context.getManifest().checks().mayUseStore(step.target().id());
      if (bounds.explainsDrop(sentNanos, drop.timeNanos(), mayUseStore, isOnPath)) {
        continue;
      }
      String message =
          ("the one-way message_id=" + step.formatId() + " to name=" + step.target().format())
              + (" was dropped by node=" + drop.node())
              + (" with reason="
                  + Records.formatConstant(detail.reason())
                  + " ("
                  + detail.text()
                  + ")");
      if (hasAllHosts) {
        violations.add(
            new Violation(
                "S10",
                drop.timeNanos(),
                message + ", which no fault on its path explains",
                drop.node(),
                step.target().format()));
      } else {
        violations.addUndecidedCheck(
            message + ", and its host may be on another machine (S10); check the traces together");
      }
    }
  }
}
