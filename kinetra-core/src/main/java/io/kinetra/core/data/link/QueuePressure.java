package io.kinetra.core.data.link;

/**
 * Estimates how long one link's queue delays a message, and which flow fills it. A queue that is
 * bounded only in bytes holds seconds of work if the peer's handlers are slow.
 */
final class QueuePressure {
  /** The delay above which the dominant flow is refused, so that it does not starve the others. */
  private static final long FAIR_DELAY_NANOS = 25_000_000;

  /** The delay above which all flows are refused, well before their requests would time out. */
  private static final long MAX_DELAY_NANOS = 250_000_000;

  private static final int DOMINANT_LEAD = 32;

  /** A flow that has had the link to itself for this many requests starves nobody. */
  private static final int SOLE_FLOW_RUN_LENGTH = 1_024;

  /** The stream position that ended the queue at {@link #markerNanos}. */
  private long markerPosition;

  private long markerNanos;
  private int markerBytes;

  /** The queue length that took {@link #FAIR_DELAY_NANOS} to drain when the last marker passed. */
  private long fairQueueBytes = Long.MAX_VALUE;

  // A Boyer-Moore majority vote over recent requests.
  private long leadingFlow;
  private int lead;

  /** The requests since the last one of another flow than the leading one. */
  private int leadingRunLength = SOLE_FLOW_RUN_LENGTH;

  /** Counts a request of {@code flow} on a busy link and returns whether it may be queued. */
  boolean tryAdmit(long nowNanos, Link link, long flow) {
    if (link.ackedBytes >= markerPosition) {
      if (markerBytes > 0) {
        fairQueueBytes = markerBytes * FAIR_DELAY_NANOS / Math.max(1, nowNanos - markerNanos);
      }
      markerBytes = link.getQueuedBytes();
      markerPosition = link.ackedBytes + markerBytes;
      markerNanos = nowNanos;
    }
    if (lead == 0) {
      leadingFlow = flow;
    }
    lead = flow == leadingFlow ? Math.min(lead + 1, 2 * DOMINANT_LEAD) : lead - 1;
    leadingRunLength =
        flow == leadingFlow ? Math.min(leadingRunLength + 1, SOLE_FLOW_RUN_LENGTH) : 0;
    boolean isDominant =
        flow == leadingFlow && lead >= DOMINANT_LEAD && leadingRunLength < SOLE_FLOW_RUN_LENGTH;
    long ageNanos = nowNanos - markerNanos;
    return isDominant
        ? ageNanos < FAIR_DELAY_NANOS && link.getQueuedBytes() < fairQueueBytes
        : ageNanos < MAX_DELAY_NANOS;
  }
}
