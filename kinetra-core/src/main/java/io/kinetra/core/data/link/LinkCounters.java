package io.kinetra.core.data.link;

/** The mutable form of {@link LinkStatus}. */
final class LinkCounters {
  int linkCount;
  int stalledLinkCount;
  long queuedBytes;
  long sentMessageCount;
  long receivedMessageCount;
  long sentDatagramCount;
  long receivedDatagramCount;
  long retransmittedDatagramCount;
  long ackOnlyDatagramCount;
  long forwardedDatagramCount;
  long rejectedDatagramCount;
  long routedMessageCount;
  long routedTimeoutCount;
  long forwardedFrameCount;
  long droppedFrameCount;
  long stallChangeCount;

  LinkStatus toStatus(double admitShare) {
    return new LinkStatus(
        linkCount,
        stalledLinkCount,
        queuedBytes,
        admitShare,
        sentMessageCount,
        receivedMessageCount,
        sentDatagramCount,
        receivedDatagramCount,
        retransmittedDatagramCount,
        ackOnlyDatagramCount,
        forwardedDatagramCount,
        rejectedDatagramCount,
        routedMessageCount,
        routedTimeoutCount,
        forwardedFrameCount,
        droppedFrameCount);
  }
}
