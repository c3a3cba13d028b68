package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.Contract;
import io.kinetra.core.model.ControlCommand;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContractTest {
  private record Trade(String id, long coins) {}

  private record TradeWithCount(String id, long coins, long count) {}

  private record TradeWithFee(String id, long coins, long fee) {}

  /** Returns many pages of contracts, of which the last has the schema of {@code type}. */
  private static List<Contract> createContracts(Class<?> type) {
    return IntStream.range(0, 400)
        .mapToObj(
            index ->
                new Contract(
                    "type " + index,
                    true,
                    ((Schema.Provider)
                            (index == 399 ? Codecs.forType(type) : Codecs.forType(Trade.class)))
                        .getEncodedSchema()))
        .toList();
  }

  private static List<String> listBlockers(ControlCluster cluster) {
    return cluster.listRunning().stream()
        .filter(process -> !process.getState().isMember())
        .map(process -> process.getStatus().blocker().describe())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void formsOneClusterOfCompatibleReleasesUnderLoss(long seed) {
    ControlCluster cluster = new ControlCluster(seed, 12, Config.DEFAULT);
    cluster.lossRate = 0.03;
    cluster.duplicateRate = 0.05;
    cluster.contracts =
        index ->
            index % 3 == 0
                ? List.of()
                : createContracts(index % 3 == 1 ? Trade.class : TradeWithCount.class);

    assertThat(listBlockers(cluster.form())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void admitsOnlyOneOfTwoJoinersThatConflictWithEachOther(long seed) {
    ControlCluster cluster = new ControlCluster(seed, 7, Config.DEFAULT);
    cluster.contracts = index -> createContracts(Trade.class);
    cluster.form();

    cluster.contracts =
        index -> createContracts(index == 5 ? TradeWithCount.class : TradeWithFee.class);
    cluster.start(5, cluster.get(5).hint);
    cluster.start(6, cluster.get(6).hint);
    cluster.runFor(20 * SECOND);

    assertThat(listBlockers(cluster))
        .singleElement()
        .asString()
        .contains("type 399", "'count'", "'fee'");
    cluster.get(cluster.get(5).getState().isMember() ? 5 : 6).crash();
    cluster.waitUntilConverged(15 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"exclusive", "available"})
  void neitherFoundsNorRecoversAViewWithDifferentValues(String policy) {
    ControlCluster cluster =
        new ControlCluster(1, 3, Config.DEFAULT.with(ControlConfig.POLICY, policy));
    cluster.contracts =
        index ->
            List.of(new Contract("the store", false, new byte[] {(byte) (index == 2 ? 'b' : 'a')}));
    cluster.startAll();
    cluster.get(0).submit(new ControlCommand.Initialize());

    for (int round = 0; round < 2; round++) {
      cluster.runFor(30 * SECOND);
      assertThat(listBlockers(cluster))
          .singleElement()
          .asString()
          .contains("the store is b here and a there");
      IntStream.range(0, 3).forEach(index -> cluster.start(index, cluster.get(index).hint));
    }
  }
}
