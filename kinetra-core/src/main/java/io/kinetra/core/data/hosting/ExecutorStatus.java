package io.kinetra.core.data.hosting;

import io.kinetra.core.data.DurationHistogram;
import java.util.List;

/**
 * The application's work on one node.
 *
 * @param mailboxBytes the size of all waiting inputs
 * @param quarantinedCount the names that this node refuses to start
 */
public record ExecutorStatus(
    long mailboxBytes,
    int quarantinedCount,
    List<KindStatus> kinds,
    List<EffectStatus> effects,
    DurationHistogram requestLatencies,
    DurationHistogram movePauses) {
  /** Returns the invocations of message handlers since the process started. */
  public long sumHandledCounts() {
    return kinds.stream().mapToLong(KindStatus::handledCount).sum();
  }
}
