package io.kinetra.benchmarks.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplyCheckerTest {
  private final byte[] payload = {1, 2, 3};
  private final Session session = new Session(1);
  private final ReplyChecker checker = new ReplyChecker(payload);

  @Test
  void acceptsIncreasingCountersAndRejectsARepeatedOrOlderOne() {
    Request request = new Request(7, 100, payload);
    assertThat(checker.isCorrect(session.handleRequest(7, 1, request))).isTrue();
    assertThat(checker.isCorrect(session.handleRequest(7, 5, request))).isTrue();
    assertThat(checker.isCorrect(session.handleRequest(7, 5, request))).isFalse();
    assertThat(checker.isCorrect(session.handleRequest(7, 4, request))).isFalse();
  }

  @Test
  void rejectsAnotherActorAndAnAlteredPayload() {
    assertThat(checker.isCorrect(session.handleRequest(8, 1, new Request(7, 100, payload))))
        .isFalse();
    assertThat(checker.isCorrect(session.handleRequest(7, 1, new Request(7, 100, new byte[3]))))
        .isFalse();
  }
}
