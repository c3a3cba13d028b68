package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.api.Test;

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

  private static Subscription createSubscription(AtomicIntegerArray topicLength, int length) {
    Subscription subscription =
        new Subscription(UpdateFormat.JSON_MESSAGE) {
          @Override
          boolean trySendNow(Update update) {
            return false;
          }

          @Override
          void handleUpdateWaiting() {}
        };
    subscription.offerUpdate(
        new Update(
            1,
            0,
            true,
            topicLength,
            (caller, format, maxLength) -> length > maxLength ? null : new byte[length]));
    return subscription;
  }

  @Test
  void estimatesACallersOwnUpdateByItsOwnLastOne() {
    AtomicIntegerArray topicLength = new AtomicIntegerArray(new int[] {LONG_LENGTH, 0});
    Subscription subscription = createSubscription(topicLength, 200);
    assertThat(subscription.estimateAllocation()).isLessThanOrEqualTo(200);

    subscription.renderMessages(null, Integer.MAX_VALUE);
    topicLength.set(0, LONG_LENGTH);

    assertThat(subscription.estimateAllocation()).isLessThanOrEqualTo(200);
  }

  @Test
  void keepsACallersEstimateWhenTheUpdatesOfOthersGrow() {
    AtomicIntegerArray topicLength = new AtomicIntegerArray(new int[] {0, 0});
    Subscription subscription = createSubscription(topicLength, 200);
    subscription.renderMessages(null, Integer.MAX_VALUE);

    topicLength.set(0, LONG_LENGTH);

    assertThat(subscription.estimateAllocation()).isLessThanOrEqualTo(200);
  }

  @Test
  void takesTheEstimateOfOthersOnceACallersUpdateHasGrown() {
    AtomicIntegerArray topicLength = new AtomicIntegerArray(new int[] {LONG_LENGTH, 0});
    Subscription subscription = createSubscription(topicLength, LONG_LENGTH);

    assertThat(subscription.renderMessages(null, FrameWriter.PART_LENGTH)).isNull();

    assertThat(subscription.estimateAllocation()).isEqualTo(LONG_LENGTH);
  }
}
