package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UpdateBudgetTest {
  private static final int LONG_LENGTH = 1 << 20;

  @Test
  void admitsShorterUpdatesWhileLongOnesFillIt() {
    UpdateBudget budget = new UpdateBudget(8L * LONG_LENGTH, new OutputBudget(0));
    for (int index = 0; index < 8; index++) {
      budget.addReference(new byte[LONG_LENGTH]);
    }

    assertThat(budget.checkCapacity(LONG_LENGTH, /* isRetry= */ true)).isFalse();
    assertThat(budget.checkCapacity(20_000, /* isRetry= */ false)).isTrue();
  }

  @Test
  void estimatesACallersOwnUpdateByItsOwnLastOne() {
    AtomicIntegerArray topicLength = new AtomicIntegerArray(new int[] {LONG_LENGTH, 0});
    Subscription subscription = new Subscription(UpdateFormat.JSON_MESSAGE, () -> {});

    Update update = new Update(1, 0, true, topicLength, (caller, format) -> new byte[200]);
    subscription.offerUpdate(update);
    assertThat(subscription.estimateAllocation()).isLessThanOrEqualTo(200);

    subscription.renderMessages(null);
    topicLength.set(0, LONG_LENGTH);

    assertThat(subscription.estimateAllocation()).isLessThanOrEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "A short update waits once when the updates of other callers begin to be long",
      withExceptions = AssertionError.class)
  void keepsACallersEstimateWhenTheUpdatesOfOthersGrow() {
    AtomicIntegerArray topicLength = new AtomicIntegerArray(new int[] {0, 0});
    Subscription subscription = new Subscription(UpdateFormat.JSON_MESSAGE, () -> {});
    subscription.offerUpdate(
        new Update(1, 0, true, topicLength, (caller, format) -> new byte[200]));
    subscription.renderMessages(null);

    topicLength.set(0, LONG_LENGTH);

    assertThat(subscription.estimateAllocation()).isLessThanOrEqualTo(200);
  }
}
