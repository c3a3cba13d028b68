package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.store.DurableKind;
import io.kinetra.store.InMemoryCheckpointStore;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only repeated seeds are logged, so the logging must not change what a node does. */
class LoggedApplicationTest {
  record Wallet(long coins) {}

  private static final ActorKind<Long, Long> WALLET =
      DurableKind.<Wallet, Long, Long>of(
              "wallet",
              Codecs.forType(Wallet.class),
              () -> new Wallet(0),
              Codecs.LONG,
              Codecs.LONG,
              () -> (context, amount, reply) -> reply.send(amount))
          .withRestartAfterHostLoss()
          .toKind();

  private static ApplicationCatalog createLoggedCatalog(Application application) {
    return ApplicationCatalog.of(
        List.of(new LoggedApplication(application, 0, new CallLog(() -> 0))));
  }

  @Test
  void declaresTheSameContractsAndTasks() {
    Application application =
        builder -> new InMemoryCheckpointStore().configure(builder.addKind(WALLET).addKind(WALLET));
    ApplicationCatalog expected = ApplicationCatalog.of(List.of(application));
    ApplicationCatalog actual = createLoggedCatalog(application);
    assertThat(actual.createContracts())
        .usingRecursiveComparison()
        .isEqualTo(expected.createContracts());
    assertThat(actual.getStartTasks()).hasSameSizeAs(expected.getStartTasks());
  }

  @Test
  void wrappersInheritNoDefaultMethod() {
    List<Object> wrappers = new ArrayList<>();
    wrappers.add(
        createLoggedCatalog(builder -> wrappers.add(builder.addKind(WALLET)))
            .getKinds()
            .get(0)
            .factory()
            .get());
    assertThat(wrappers)
        .hasSize(2)
        .allSatisfy(
            wrapper -> assertThat(wrapper.getClass().getMethods()).noneMatch(Method::isDefault));
  }

  @Test
  void nullResultFailsOnlyItsOwnCallOfABatch() {
    Application application =
        builder ->
            builder.addBatchEffect(
                new Effect<>("read", Codecs.LONG, Codecs.LONG),
                inputs -> inputs.stream().map(input -> input == 0 ? null : input).toList());
    byte[] input =
        Codecs.toBytes(
            ApplicationCatalog.BATCH_CODEC,
            List.of(Codecs.toBytes(Codecs.LONG, 0L), Codecs.toBytes(Codecs.LONG, 1L)));
    List<Object> results = new ArrayList<>();
    ApplicationCatalog.of(List.of(application)).executeEffect("read", input, results::add);
    createLoggedCatalog(application).executeEffect("read", input, results::add);
    assertThat(results.get(1)).usingRecursiveComparison().isEqualTo(results.get(0));
  }
}
