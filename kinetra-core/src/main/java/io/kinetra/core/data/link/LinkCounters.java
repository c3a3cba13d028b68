package io.kinetra.core.data.link;

/**
 * The counters of a {@link LinkLayer}: four current values, then totals since the process started.
 */
public final class LinkCounters implements Cloneable {
  public int linkCount;
  public int stalledLinkCount;

  /** The outgoing bytes that are not yet acknowledged. */
  public long queuedBytes;

  /** The share of their new requests that this node asks the members to send it; set in a copy. */
  public double admitShare;

  public long sentMessageCount;
  public long receivedMessageCount;
  public long sentDatagramCount;
  public long receivedDatagramCount;
  public long retransmittedDatagramCount;
  public long ackOnlyDatagramCount;

  /** The datagrams that this node passed on between two other members, as their relay. */
  public long forwardedDatagramCount;

  public long rejectedDatagramCount;

  // The messages sent through routers and their overdue acks, then this node's work as a router.
  public long routedMessageCount;
  public long routedTimeoutCount;
  public long forwardedFrameCount;
  public long droppedFrameCount;
  long stallChangeCount;

  LinkCounters copy(double currentAdmitShare) {
    admitShare = currentAdmitShare;
    try {
      return (LinkCounters) clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }
}
