package io.kinetra.core.control.lease;

import io.kinetra.core.control.Durations;

/** What a member knows about another member at which it has lately renewed. */
final class RemoteIssuer {
  final int slot;

  /** The latest reading of the issuer's clock that has arrived, or 0. */
  long echoNanos;

  long echoArrivalNanos = Durations.DISTANT_PAST;
  boolean isEchoDirect;

  /** The relay that last delivered a poll, until a direct ack shows that none is needed. */
  int relaySlot = LeaseSender.DIRECT;

  /** When that relay last delivered a poll or a timely ack. */
  long relayNanos = Durations.DISTANT_PAST;

  /** The local time until which this member has vouched for the issuer. */
  long vouchedNanos = Durations.DISTANT_PAST;

  /** The age of the issuer's contact with a quorum, as of its last ack. */
  long quorumAgeNanos;

  /** When the next ack is expected. */
  long ackDueNanos = Durations.DISTANT_PAST;

  /** From when an issuer whose process has ended counts as stale; otherwise {@code NEVER}. */
  long staleSinceNanos = Durations.NEVER;

  int contactCount;
  boolean isYielding;
  boolean isAwaitingAck;
  long roundTripNanos;

  RemoteIssuer(int slot) {
    this.slot = slot;
  }

  /** Returns the age of the issuer's quorum plus twice the time by which its ack is overdue. */
  long getStalenessNanos(long nowNanos) {
    long stalenessNanos = quorumAgeNanos + 2 * Math.max(0, nowNanos - ackDueNanos);
    return hasEnded() ? Math.max(stalenessNanos, nowNanos - staleSinceNanos) : stalenessNanos;
  }

  boolean hasEnded() {
    return staleSinceNanos != Durations.NEVER;
  }

  /** Stores a clock reading. A relayed one is ignored while direct ones arrive in time. */
  void recordEcho(long nowNanos, long issuerNanos, boolean isDirect, long renewNanos) {
    if (issuerNanos >= echoNanos
        && (isDirect || !isEchoDirect || issuerNanos - echoNanos > renewNanos)) {
      echoNanos = issuerNanos;
      echoArrivalNanos = nowNanos;
      isEchoDirect = isDirect;
    }
  }
}
