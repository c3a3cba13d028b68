package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A receiver whose state reaches the accepted database after its last callback. */
class EndingReceiverTest extends AcceptanceFixture {
  @ParameterizedTest(name = "isReplicated={0}, message={1}, nodeCount={2}")
  @CsvSource({
    "false, " + STOP + ", 1",
    "false, " + STOP + ", 3",
    "false, " + THROW + ", 1",
    "false, " + THROW + ", 3",
    "true, " + STOP + ", 1",
    "true, " + STOP + ", 3",
    "true, " + THROW + ", 1",
    "true, " + THROW + ", 3"
  })
  void repeatsNoMessageToAReceiverThatEndsInTheRefusal(
      boolean isReplicated, long message, int nodeCount) throws Exception {
    definition = isReplicated ? definition.withReplication() : definition;
    payBeforeRefusal(nodeCount);
    cluster.ask(0, kind.getRef("w0"), message);

    store.acceptStore(cluster);

    assertSinglePayment();
  }

  /** The refused standby has the payment in the outbox of a sender that has stopped since. */
  private void payBeforeRefusal(int nodeCount) {
    startCluster(nodeCount);
    ask("payer", PAY);
    cluster.runFor(Duration.ofMillis(300));
    assertThat(ask("w0", READ)).isEqualTo(15);
    store.isStandbyLagging = true;
    ask("payer", STOP);
    runSeconds(3);
    store.promoteStandby();
    runSeconds(3);
  }

  private void assertSinglePayment() {
    runSeconds(30);
    assertThat(ask("w0", READ)).isEqualTo(15);
    assertThat(deliveryFailures).singleElement().isInstanceOf(Outcome.Unknown.class);
  }
}
