package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.example.match.Goods;
import io.kinetra.example.match.Wallet;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The example's payouts and trades on real processes with PostgreSQL. */
@Execution(ExecutionMode.CONCURRENT)
class TradeProcessTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final TradeLoad load = new TradeLoad();

  private void waitForAnswers() throws Exception {
    int count = load.answeredCount.get() + 100;
    waitUntil(() -> load.answeredCount.get() >= count);
  }

  @Test
  void createsAndDestroysNothingThroughKillsAndAFreeze() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        DurableCluster cluster =
            new DurableCluster(directory, postgres.getUrl(), DurableNode.TRADE_RELEASE)) {
      for (int client = 0; client < 10; client++) {
        cluster.getClient().execute(load::startClient);
      }
      waitForAnswers();
      cluster.kill(0);
      waitForAnswers();
      cluster.start(0, DurableNode.TRADE_RELEASE);
      cluster.waitForMembers();
      cluster.sendSignal(1, "STOP");
      waitUntil(
          () -> cluster.getClient().getStatus().members().size() == DurableCluster.HOST_COUNT);
      waitForAnswers();
      cluster.sendSignal(1, "CONT");
      cluster.waitForMembers();
      waitForAnswers();
      load.isStopped = true;
      waitUntil(() -> load.runningClientCount.get() == 0);

      // The last trades are under way, and only the store can continue them.
      cluster.killAll();
      cluster.startAll();
      cluster.waitForMembers();
      waitUntil(() -> countOutboxes(postgres) == 0);

      List<Goods> wallets = readWallets(cluster);
      assertThat(wallets.stream().mapToLong(Goods::coins).sum()).isEqualTo(load.getExpectedCoins());
      assertThat(wallets.stream().flatMap(goods -> goods.pricesByItem().keySet().stream()))
          .containsExactlyInAnyOrderElementsOf(load.trophies);
      assertThat(IntStream.range(0, wallets.size()))
          .as("a wallet with another's trophy")
          .anyMatch(
              index ->
                  wallets.get(index).pricesByItem().keySet().stream()
                      .anyMatch(item -> !item.endsWith("-" + index)));
      System.out.println("games=" + load.trophies.size() + ", calls=" + load.answeredCount);
    }
  }

  /** An actor has a wake-up for as long as its outbox has a stream. */
  private static long countOutboxes(PostgresServer postgres) throws SQLException {
    try (Connection connection = DriverManager.getConnection(postgres.getUrl());
        ResultSet rows =
            connection
                .createStatement()
                .executeQuery(
                    "SELECT count(*) FROM kinetra_wake_up_v1 WHERE due_millis < "
                        + Long.MAX_VALUE)) {
      rows.next();
      return rows.getLong(1);
    }
  }

  private static List<Goods> readWallets(DurableCluster cluster) throws Exception {
    List<Goods> wallets = new ArrayList<>();
    while (wallets.size() < TradeLoad.WALLET_COUNT) {
      waitUntil(
          () ->
              cluster.getClient().ask(TradeLoad.getWallet(wallets.size()), new Wallet.Show()).get()
                      instanceof Outcome.Ok<Goods> ok
                  && wallets.add(ok.value()));
    }
    return wallets;
  }
}
