package io.kinetra.core.data.link;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.function.BooleanSupplier;

/** The end positions of the streams that held data at one moment; polled in amortized O(1). */
final class SnapshotFence implements AckFence {
  private final ObjectArrayList<BooleanSupplier> conditions = new ObjectArrayList<>();

  /** Makes the fence wait for {@code condition}, which has held once when it is no longer asked. */
  void addCondition(BooleanSupplier condition) {
    conditions.push(condition);
  }

  void addLink(Link link) {
    long endPosition = link.messageEndPosition;
    addCondition(() -> link.isDropped || link.ackedBytes >= endPosition);
  }

  void addLoopback(Loopback loopback) {
    long endCount = loopback.getSentCount();
    addCondition(() -> loopback.getFinishedCount() >= endCount);
  }

  @Override
  public boolean isComplete() {
    while (!conditions.isEmpty() && conditions.top().getAsBoolean()) {
      conditions.pop();
    }
    return conditions.isEmpty();
  }
}
