package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Durable actors on real processes with PostgreSQL. {@code kinetra.long_tests} raises the load. */
@Execution(ExecutionMode.CONCURRENT)
class DurableProcessTest {
  private static final boolean IS_LONG = Boolean.getBoolean("kinetra.long_tests");
  private static final int REMINDER_COUNT =
      Integer.getInteger("kinetra.reminder_count", IS_LONG ? 1_000_000 : 4_000);
  private static final int REMINDERS_PER_SECOND = IS_LONG ? 4_000 : 100;
  private static final int SETTER_COUNT = 2_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private static void waitForPurchases(PurchaseLoad load) throws Exception {
    int count = load.getAcknowledgedCount() + (IS_LONG ? 5_000 : 500);
    waitUntil(() -> load.getAcknowledgedCount() >= count);
  }

  private static void sleepUntil(long epochMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, epochMillis - System.currentTimeMillis()));
  }

  @Test
  void walletLosesAndDoublesNoPurchaseThroughKillsFreezesAndFailovers() throws Exception {
    PurchaseLoad load = new PurchaseLoad(2_000, Duration.ofMillis(20));
    try (PostgresServer primary = new PostgresServer();
        PostgresServer standby = new PostgresServer(primary);
        DurableCluster cluster =
            new DurableCluster(
                directory, primary.getUrl().replace("//", "//" + standby.getAddress() + ","))) {
      primary.execute(
          "ALTER SYSTEM SET synchronous_standby_names = '*'",
          "ALTER SYSTEM SET synchronous_commit = off",
          "SELECT pg_reload_conf()");
      for (int client = 0; client < (IS_LONG ? 200 : 40); client++) {
        cluster.getClient().execute(load::startClient);
      }
      for (int host = 0; host < DurableCluster.HOST_COUNT; host++) {
        waitForPurchases(load);
        if (host % 2 == 0) {
          primary.crash();
          if (host == 0) {
            primary.start();
          } else {
            standby.promote();
          }
          waitForPurchases(load);
          cluster.kill(host);
          waitForPurchases(load);
          cluster.start(host, 1);
        } else {
          cluster.sendSignal(host, "STOP");
          waitUntil(
              () -> cluster.getClient().getStatus().members().size() == DurableCluster.HOST_COUNT);
          waitForPurchases(load);
          cluster.sendSignal(host, "CONT");
        }
        cluster.waitForMembers();
      }
      waitForPurchases(load);
      cluster.getClient().execute(load::finish);
      waitUntil(load::isFinished);
      // The balances must come from the database, not from the actors' memory.
      cluster.killAll();
      cluster.startAll();
      cluster.waitForMembers();

      long[] expectedBalances = load.getExpectedBalances();
      for (int wallet = 0; wallet < expectedBalances.length; wallet++) {
        assertThat(readBalance(cluster, wallet))
            .as("wallet=%d", wallet)
            .isEqualTo(expectedBalances[wallet]);
      }
      System.out.println(
          "purchases="
              + load.getAcknowledgedCount()
              + ", repeated calls="
              + load.getRepeatedCount());
    }
  }

  private static long readBalance(DurableCluster cluster, int wallet) throws Exception {
    List<Long> balances = new ArrayList<>();
    waitUntil(
        () ->
            cluster
                        .getClient()
                        .ask(PurchaseLoad.getRef(wallet), new Wallet.Buy(new UUID(0, 0), 0))
                        .get()
                    instanceof Outcome.Ok<Long> ok
                && balances.add(ok.value()));
    return balances.get(0);
  }

  @Test
  void rollsForwardBackAndForwardBehindAPoolerWithoutLoss() throws Exception {
    int actorCount = 900;
    VisitLoad load = new VisitLoad(actorCount, Duration.ofMillis(100));
    try (PostgresServer postgres = new PostgresServer();
        PgBouncer pooler = new PgBouncer(postgres);
        DurableCluster cluster = new DurableCluster(directory, pooler.getUrl())) {
      cluster.getClient().execute(load::start);
      waitUntil(() -> load.getAnsweredCount() == actorCount * 2 / 3);

      for (int release : new int[] {2, 1, 2}) {
        cluster.rollOut(release);
        load.resetAnswered();
        waitUntil(() -> load.getAnsweredCount() == (release == 1 ? actorCount / 3 : actorCount));
      }

      System.out.println(load);
      load.assertNothingLost();
    }
  }

  @Test
  void losesNoReminderThroughAHostsLossAndAFullRestart() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        DurableCluster cluster = new DurableCluster(directory, postgres.getUrl())) {
      long spanMillis = 1_000L * REMINDER_COUNT / REMINDERS_PER_SECOND;
      long firstMillis = System.currentTimeMillis() + 15_000 + REMINDER_COUNT / 8;
      CountDownLatch setters = new CountDownLatch(SETTER_COUNT);
      for (int setter = 0; setter < SETTER_COUNT; setter++) {
        int index = setter;
        cluster.getClient().execute(system -> setAlarms(system, index, firstMillis, setters));
      }
      setters.await();
      assertThat(System.currentTimeMillis())
          .as("the time at which all are set")
          .isLessThan(firstMillis);

      long lossMillis = firstMillis + spanMillis / 5;
      sleepUntil(lossMillis);
      cluster.kill(0);
      sleepUntil(lossMillis + 15_000);
      cluster.start(0, 1);
      long restartMillis = firstMillis + spanMillis * 3 / 5;
      sleepUntil(restartMillis);
      cluster.killAll();
      cluster.startAll();
      cluster.waitForMembers();
      System.out.println("full restart, ms: " + (System.currentTimeMillis() - restartMillis));
      sleepUntil(firstMillis + spanMillis + 5_000);

      checkAlarms(readAlarms(postgres), lossMillis, restartMillis);
    }
  }

  private static void setAlarms(
      ActorSystem system, int index, long firstMillis, CountDownLatch setters) {
    if (index >= REMINDER_COUNT) {
      setters.countDown();
      return;
    }
    system.ask(
        Alarm.KIND.getRef("alarm-" + index),
        firstMillis + 1_000L * index / REMINDERS_PER_SECOND,
        outcome -> {
          if (outcome instanceof Outcome.Ok) {
            setAlarms(system, index + SETTER_COUNT, firstMillis, setters);
          } else {
            system.schedule(
                Duration.ofMillis(100), () -> setAlarms(system, index, firstMillis, setters));
          }
        });
  }

  private static List<Alarm.State> readAlarms(PostgresServer postgres) throws Exception {
    List<Alarm.State> states = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(postgres.getUrl());
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT state FROM kinetra_checkpoint_v1 WHERE kind = 'alarm'")) {
      while (rows.next()) {
        states.add(Codecs.fromBytes(Codecs.forType(Alarm.State.class), rows.getBytes(1)));
      }
    }
    return states;
  }

  private static void checkAlarms(List<Alarm.State> states, long... failureTimes) {
    assertThat(states.stream().filter(state -> state.firedCount() == 1).count())
        .isEqualTo(REMINDER_COUNT);
    ToLongFunction<Alarm.State> lateness = state -> state.firedMillis() - state.dueMillis();
    List<Alarm.State> lateStates =
        new ArrayList<>(
            states.stream().filter(state -> lateness.applyAsLong(state) > 1_000).toList());
    LongSummaryStatistics all = states.stream().mapToLong(lateness).summaryStatistics();
    long[] sorted = states.stream().mapToLong(lateness).sorted().toArray();
    System.out.println("lateness, ms: " + all + ", median=" + sorted[sorted.length / 2]);
    for (long failureMillis : failureTimes) {
      System.out.println(
          "fired over 1 s late, ms after the failure: "
              + lateStates.stream()
                  .mapToLong(state -> state.firedMillis() - failureMillis)
                  .filter(millis -> millis >= 0 && millis < 60_000)
                  .summaryStatistics());
      lateStates.removeIf(
          state ->
              state.firedMillis() >= failureMillis
                  && state.firedMillis() <= failureMillis + 15_000);
    }
    assertThat(all.getMin()).isNotNegative();
    assertThat(lateStates.size())
        .as("reminders over 1 s late and not within 15 s of a failure")
        .isZero();
  }
}
