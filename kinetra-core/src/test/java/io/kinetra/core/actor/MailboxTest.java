package io.kinetra.core.actor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.StopReason;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MailboxTest {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void behavesLikeAListWhoseMessagesWaitBehindAGate(long seed) {
    SeededRandom random = new SeededRandom(seed);
    Mailbox mailbox = new Mailbox(/* hasGate= */ true);
    List<Input> expected = new ArrayList<>();
    for (int step = 0; step < 5_000; step++) {
      int choice = random.nextInt(100);
      Input input =
          random.nextInt(3) == 0
              ? new Input.Stop(StopReason.FINISHED, null)
              : new Input.Message(new byte[random.nextInt(50)], false);
      if (choice < 40) {
        input.queuedNanos = step;
        mailbox.add(input);
        expected.add(input);
      } else if (choice < 50) {
        input.queuedNanos = step;
        mailbox.addFirst(input);
        expected.add(0, input);
      } else if (choice < 51) {
        mailbox.removeMessages(message -> true, expected::remove);
        assertThat(expected).noneMatch(Input.Message.class::isInstance);
      } else {
        boolean isGateClosed = choice < 70;
        Input first =
            expected.stream()
                .filter(candidate -> !(isGateClosed && candidate instanceof Input.Message))
                .findFirst()
                .orElse(null);
        assertThat(mailbox.poll(isGateClosed)).isSameAs(first);
        expected.remove(first);
      }
      assertThat(mailbox.getCount()).isEqualTo(expected.size());
      assertThat(mailbox.getByteCount())
          .isEqualTo(expected.stream().mapToLong(queued -> queued.size).sum());
      assertThat(mailbox.getDelayNanos(step))
          .isEqualTo(expected.isEmpty() ? 0 : step - expected.get(0).queuedNanos);
    }
  }
}
