package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replicated actor whose host fails before it learns of the store's acceptance. */
class MissedAcceptanceTest extends AcceptanceFixture {
  @ParameterizedTest(name = "clusterSeed={0}")
  @ValueSource(longs = {1, 2, 3})
  void repeatsNoDurableMessageOnTheHeir(long clusterSeed) throws Exception {
    seed = clusterSeed;
    definition = definition.withReplication();
    startCluster(3);
    int host =
        cluster.findNode(((Outcome.Ok<Long>) cluster.ask(0, kind.getRef("w0"), READ)).host());
    ask("payer", PAY);
    cluster.runFor(Duration.ofMillis(300));
    store.isStandbyLagging = true;
    ask("payer", STOP);
    runSeconds(3);
    store.promoteStandby();
    runSeconds(3);

    cluster.crash(host);
    store.acceptStore(cluster);
    runSeconds(30);

    assertThat(ask("w0", READ)).isEqualTo(15);
    assertThat(deliveryFailures).singleElement().isInstanceOf(Outcome.Unknown.class);
  }
}
