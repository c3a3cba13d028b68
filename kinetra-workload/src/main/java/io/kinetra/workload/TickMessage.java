package io.kinetra.workload;

/**
 * A match's update for a session, or that session's input for the match.
 *
 * @param fencingToken that of the sending activation
 * @param member the session's number within its match, from 1
 */
@SuppressWarnings("ArrayRecordComponent")
record TickMessage(
    int sender,
    long oneWayId,
    long nameId,
    long fencingToken,
    long tick,
    int member,
    byte[] padding)
    implements WorkloadMessage {}
