package io.kinetra.core.link;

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

  /** The stream position that ended the queue at {@link #markerNanos}. */
  private long markerPosition;

  private long markerNanos;

  // A Boyer-Moore majority vote over recent requests.
  private long leadingFlow;
  private int lead;

  /** Counts a request of {@code flow} on a busy link and returns whether it may be queued. */
  boolean tryAdmit(long nowNanos, Link link, long flow) {
    if (link.ackedBytes >= markerPosition) {
      markerPosition = link.ackedBytes + link.getQueuedBytes();
      markerNanos = nowNanos;
    }
    if (lead == 0) {
      leadingFlow = flow;
    }
    lead = flow == leadingFlow ? Math.min(lead + 1, 2 * DOMINANT_LEAD) : lead - 1;
    boolean isDominant = flow == leadingFlow && lead >= DOMINANT_LEAD;
    return nowNanos - markerNanos < (isDominant ? FAIR_DELAY_NANOS : MAX_DELAY_NANOS);
  }
}
