package io.kinetra.core.data.link;

/**
 * The counters of a {@link LinkLayer}: four current values, then totals since the process started.
 *
 * @param queuedBytes the outgoing bytes that are not yet acknowledged
 * @param admitShare the share of their new requests that this node asks the members to send it
 * @param ackOnlyDatagramCount sent datagrams that carried no stream bytes
 * @param forwardedDatagramCount datagrams passed on between two other members
 * @param routedMessageCount the sent messages that went through routers
 * @param routedTimeoutCount how often the ack for such a message was overdue
 * @param forwardedFrameCount the frames that this node passed on as a router
 */
public record LinkStatus(
    int linkCount,
    int stalledLinkCount,
    long queuedBytes,
    double admitShare,
    long sentMessageCount,
    long receivedMessageCount,
    long sentDatagramCount,
    long receivedDatagramCount,
    long retransmittedDatagramCount,
    long ackOnlyDatagramCount,
    long forwardedDatagramCount,
    long rejectedDatagramCount,
    long routedMessageCount,
    long routedTimeoutCount,
    long forwardedFrameCount,
    long droppedFrameCount) {}
