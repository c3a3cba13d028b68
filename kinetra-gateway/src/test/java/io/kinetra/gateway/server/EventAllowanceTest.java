package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** 100 subscriptions that always have an event, on a socket that is always full. */
class EventAllowanceTest {
  private final EventAllowance allowance = new EventAllowance();
  private final List<EventAllowance.Share> shares =
      Stream.generate(allowance::createShare).limit(100).toList();

  private void beginRound() {
    allowance.beginRound();
    shares.stream()
        .sorted(Comparator.comparingLong(EventAllowance.Share::getLastSendIndex))
        .forEach(EventAllowance.Share::joinRound);
  }

  /** Returns the bytes sent. The first subscription always runs first. */
  private int sendEvents(int eventLength) {
    int totalLength = 0;
    for (EventAllowance.Share share : shares) {
      while (share.canSend()) {
        share.countFrame(eventLength);
        totalLength += eventLength;
      }
    }
    return totalLength;
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 12_000, 60_000})
  void boundsEachRoundAndStarvesNoSubscription(int eventLength) {
    for (int round = 0; round < shares.size(); round++) {
      beginRound();
      assertThat(sendEvents(eventLength))
          .isBetween(eventLength, EventAllowance.ROUND_LENGTH + 2 * eventLength);
    }

    assertThat(shares).allMatch(share -> share.getLastSendIndex() > 0);
  }

  @Test
  void accumulatesNothingWhileSubscriptionsAreIdle() {
    for (EventAllowance.Share share : shares) {
      allowance.beginRound();
      share.joinRound();
    }
    shares.forEach(EventAllowance.Share::expireReservation);

    assertThat(sendEvents(1_024)).isEqualTo(EventAllowance.ROUND_LENGTH);
  }
}
