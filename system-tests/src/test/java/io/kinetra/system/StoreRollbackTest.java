package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static io.kinetra.system.StoreFaultTest.getService;
import static io.kinetra.system.StoreFaultTest.save;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.NodeEnvironment;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A failover to an asynchronous standby that lacks a confirmed save. */
@Execution(ExecutionMode.CONCURRENT)
class StoreRollbackTest {
  @AutoClose private final PostgresServer primary = new PostgresServer();
  @AutoClose private final PostgresServer standby;
  @AutoClose private final JdbcCheckpointStore writer;
  @AutoClose private final JdbcCheckpointStore reader;
  private final String url;

  StoreRollbackTest() throws Exception {
    try (JdbcCheckpointStore creator = JdbcCheckpointStore.open(primary.getUrl())) {
      save(creator, "a", 1);
    }
    standby = new PostgresServer(primary);
    url = primary.getUrl().replace("//", "//" + standby.getAddress() + ",");
    writer = JdbcCheckpointStore.open(url);
    reader = JdbcCheckpointStore.open(url);
  }

  private void loseTheSecondSave(JdbcCheckpointStore store) throws Exception {
    stopStandby();
    reader.getHighestToken();
    assertThat(save(store, "a", 2)).isTrue();
    failOver();
  }

  /** Stops the standby once it has all commits. */
  private void stopStandby() throws Exception {
    primary.execute("CREATE TABLE marker ()");
    waitUntil(() -> standby.queryNumber("SELECT count(to_regclass('marker'))") == 1);
    standby.crash();
  }

  private void failOver() throws Exception {
    primary.crash();
    standby.start();
    standby.promote();
  }

  /** Returns the restored state or the failure, once {@code store} has connected again. */
  private static String describeLoad(JdbcCheckpointStore store) throws Exception {
    AtomicReference<String> result = new AtomicReference<>();
    waitUntil(
        () -> {
          try {
            result.set(Arrays.toString(store.load(new Writer("test", "a", 2)).state()));
          } catch (SQLException failure) {
            result.set(failure.getMessage());
          }
          return !result.get().contains("does not answer");
        });
    return result.get();
  }

  @Test
  void servesNothingOnAnyNodeUntilTheOperatorAcceptsTheLoss() throws Exception {
    loseTheSecondSave(writer);

    assertThat(describeLoad(writer)).contains("has lost confirmed saves");
    assertThat(describeLoad(reader)).contains("has lost confirmed saves");
    assertThat(getService(reader).findProblem()).isNotNull();

    standby.execute(
        "UPDATE kinetra_checkpoint_v1 SET state = NULL WHERE kind = 'kinetra.store_id'");

    assertThat(describeLoad(writer)).isEqualTo("[1]");
    assertThat(describeLoad(reader)).isEqualTo("[1]");
  }

  @Test
  void servesTheSaveWhenTheFormerPrimaryIsBack() throws Exception {
    loseTheSecondSave(writer);
    assertThat(describeLoad(writer)).contains("has lost confirmed saves");

    standby.crash();
    primary.start();

    assertThat(describeLoad(writer)).isEqualTo("[2]");
  }

  @Test
  void servesNoOlderStateWhileTheWriterHasNotReachedTheNewServer() throws Exception {
    try (JdbcCheckpointStore cutOff = JdbcCheckpointStore.open(primary.getUrl());
        JdbcCheckpointStore restarted = JdbcCheckpointStore.open(url)) {
      cutOff.getHighestToken();
      loseTheSecondSave(cutOff);

      assertThat(describeLoad(reader)).contains("may lack saves");
      assertThat(describeLoad(restarted)).contains("may lack saves");
      assertThat(getService(restarted).findProblem()).contains("may lack saves");

      standby.execute("DELETE FROM kinetra_host_v1 WHERE kind LIKE 'kinetra.writer.%'");

      assertThat(describeLoad(reader)).isEqualTo("[1]");
    }
  }

  @Test
  void continuesAfterALosslessFailoverBesideAnIdleAndAStoppedWriter() throws Exception {
    assertThat(save(writer, "a", 2)).isTrue();
    stopStandby();

    failOver();

    waitUntil(() -> describeLoad(reader).equals("[2]"));
  }

  @Test
  void continuesIfAWriterRestartsWithTheNewServersUrl(@TempDir Path directory) throws Exception {
    NodeEnvironment node = new NodeEnvironment(directory, true, () -> 1);
    try (JdbcCheckpointStore before = JdbcCheckpointStore.open(primary.getUrl());
        JdbcCheckpointStore after = JdbcCheckpointStore.open(standby.getUrl())) {
      getService(before).start(node);
      assertThat(save(before, "a", 2)).isTrue();
      stopStandby();
      failOver();

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(StoreFaultTest.trySave(before, "a", 3)).isFalse(); // The pool becomes empty.
      }
      getService(before).stop(node);
      getService(after).start(node);

      assertThat(describeLoad(after)).isEqualTo("[2]");
    }
  }

  @Test
  void isReadyAfterSuchARestartWhileOtherWritersHaveTheOldUrl(@TempDir Path directory)
      throws Exception {
    NodeEnvironment node = new NodeEnvironment(directory, true, () -> 1);
    try (JdbcCheckpointStore other = JdbcCheckpointStore.open(primary.getUrl());
        JdbcCheckpointStore before = JdbcCheckpointStore.open(primary.getUrl());
        JdbcCheckpointStore after = JdbcCheckpointStore.open(standby.getUrl())) {
      getService(before).start(node);
      assertThat(save(before, "a", 2)).isTrue();
      assertThat(save(other, "b", 1)).isTrue();
      stopStandby();
      failOver();

      getService(before).stop(node);
      getService(after).start(node);

      assertThat(describeLoad(after)).contains("may lack saves");
      assertThat(getService(after).findProblem()).isNull();
    }
  }

  @Test
  @ExpectedToFail(
      value = "F19: nothing that survives has heard of such a writer",
      withExceptions = AssertionError.class)
  void servesNoOlderStateIfTheWriterBeganAfterTheStandbyStoppedAndEndedWithThePrimary()
      throws Exception {
    try (JdbcCheckpointStore lost = JdbcCheckpointStore.open(primary.getUrl())) {
      loseTheSecondSave(lost);
    }

    assertThat(describeLoad(reader)).isNotEqualTo("[1]");
  }

  @Test
  void usesABackupFromBeforeAFailover() throws Exception {
    assertThat(save(writer, "a", 2)).isTrue();
    String dump = primary.getDirectory().resolve("backup.dump").toString();
    primary.runClient("pg_dump", "--format=custom", "--table=kinetra_*", "--file=" + dump);
    writer.close();
    stopStandby();
    failOver();

    standby.runClient("pg_restore", "--clean", "--if-exists", "--single-transaction", dump);

    assertThat(describeLoad(reader)).isEqualTo("[2]");
  }

  @Test
  void takesNoPurgedRowThatWasClaimedAgainForALoss() throws Exception {
    Writer erased = new Writer("test", "erased", 1);
    writer.save(new CheckpointStore.Write(erased, 2, null));
    primary.execute("DELETE FROM kinetra_checkpoint_v1 WHERE name = 'erased'");
    writer.transferAll(List.of(new CheckpointStore.Transfer(1, erased)));

    primary.crash();
    primary.start();

    assertThat(describeLoad(writer)).isEqualTo("[1]");
  }

  @Test
  void detectsTheLostFirstSaveOfANewName() throws Exception {
    stopStandby();
    assertThat(save(writer, "new", 1)).isTrue();

    failOver();

    assertThat(describeLoad(writer)).contains("has lost confirmed saves");
  }

  @Test
  void usesADumpOnAnUnrelatedServerThatHasFailedOver() throws Exception {
    assertThat(save(writer, "a", 2)).isTrue();
    String dump = primary.getDirectory().resolve("backup.dump").toString();
    primary.runClient("pg_dump", "--format=custom", "--table=kinetra_*", "--file=" + dump);
    try (PostgresServer first = new PostgresServer();
        PostgresServer second = new PostgresServer(first);
        JdbcCheckpointStore restored = JdbcCheckpointStore.open(second.getUrl())) {
      first.crash();
      second.promote();

      second.runClient("pg_restore", "--clean", "--if-exists", "--single-transaction", dump);

      String tableIdSql = "SELECT 'kinetra_checkpoint_v1'::regclass::oid::bigint";
      assertThat(second.queryNumber(tableIdSql)).isEqualTo(primary.queryNumber(tableIdSql));
      assertThat(describeLoad(restored)).isEqualTo("[2]");
    }
  }

  private void waitForMarker(PostgresServer server, int saveCount) throws Exception {
    String sql =
        "SELECT count(*) FROM kinetra_host_v1 WHERE kind LIKE 'kinetra.marker.%' AND host = '";
    waitUntil(() -> server.queryNumber(sql + saveCount + "'") == 1);
  }

  @Test
  void detectsALostSaveBehindManyDeletions() throws Exception {
    save(writer, "a", 2);
    save(writer, "a", 3);
    waitForMarker(standby, 2);
    stopStandby();
    save(writer, "a", 4);
    waitForMarker(primary, 3);
    for (int index = 0; index < 70; index++) {
      writer.save(new CheckpointStore.Write(new Writer("test", "brief" + index, 1), 1, null));
    }

    failOver();

    assertThat(describeLoad(writer)).contains("has lost confirmed saves");
  }

  @Test
  void detectsARestoreOfTheCheckpointTableAlone() throws Exception {
    String dump = primary.getDirectory().resolve("backup.dump").toString();
    primary.runClient(
        "pg_dump", "--format=custom", "--table=kinetra_checkpoint_v1", "--file=" + dump);
    save(writer, "new", 1);
    save(writer, "new", 2);
    waitForMarker(primary, 2);

    primary.runClient("pg_restore", "--clean", "--if-exists", "--single-transaction", dump);

    assertThat(describeLoad(writer)).contains("has lost confirmed saves");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsTheLossAgainOnASecondStandby(boolean hasSameAddress) throws Exception {
    try (PostgresServer second = new PostgresServer(primary);
        JdbcCheckpointStore store =
            JdbcCheckpointStore.open(url.replace("//", "//" + second.getAddress() + ","))) {
      store.getHighestToken();
      second.crash();
      loseTheSecondSave(store);
      assertThat(describeLoad(store)).contains("has lost confirmed saves");

      standby.crash();
      second.startInPlaceOf(hasSameAddress ? standby : second);
      second.promote();

      assertThat(describeLoad(store)).contains("has lost confirmed saves");
    }
  }

  private void loseASaveBehindDeletions(JdbcCheckpointStore store) throws Exception {
    store.getHighestToken();
    stopStandby();
    save(store, "a", 2);
    save(store, "a", 3);
    waitForMarker(primary, 2);
    for (int index = 0; index < 70; index++) {
      store.save(new CheckpointStore.Write(new Writer("test", "brief" + index, 1), 1, null));
    }
    failOver();
  }

  @Test
  void detectsALostSaveBehindDeletionsOnAStandbyWithoutAMarker() throws Exception {
    loseASaveBehindDeletions(writer);

    assertThat(describeLoad(writer)).contains("has lost confirmed saves");
  }

  @Test
  void detectsSuchALossOfAStoppedWriter(@TempDir Path directory) throws Exception {
    NodeEnvironment node = new NodeEnvironment(directory, true, () -> 1);
    try (JdbcCheckpointStore before = JdbcCheckpointStore.open(primary.getUrl());
        JdbcCheckpointStore after = JdbcCheckpointStore.open(standby.getUrl())) {
      getService(before).start(node);
      loseASaveBehindDeletions(before);

      getService(before).stop(node);
      getService(after).start(node);

      assertThat(describeLoad(after)).contains("may lack saves");
    }
  }

  @Test
  void refusesAFormerPrimaryThatRunsBesideItsSuccessor() throws Exception {
    stopStandby();
    failOver();
    assertThat(save(writer, "a", 2)).isTrue();
    primary.start();
    primary.execute("SELECT 1"); // The driver would remember for a second that it was down.

    String formerFirstUrl = standby.getUrl().replace("//", "//" + primary.getAddress() + ",");
    try (JdbcCheckpointStore restarted = JdbcCheckpointStore.open(formerFirstUrl)) {
      assertThat(describeLoad(restarted)).contains("two writable servers");

      primary.crash();

      waitUntil(() -> describeLoad(restarted).equals("[2]"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A new process knows no server but those of its URL",
      withExceptions = AssertionError.class)
  void refusesAFormerPrimaryWhoseSuccessorIsNotListed() throws Exception {
    stopStandby();
    failOver();
    save(writer, "a", 2);
    primary.start();

    try (JdbcCheckpointStore restarted = JdbcCheckpointStore.open(primary.getUrl())) {
      assertThat(describeLoad(restarted)).isNotEqualTo("[1]");
    }
  }

  @Test
  void waitsForNoOtherWriterOnceTheLossIsAccepted() throws Exception {
    try (JdbcCheckpointStore cutOff = JdbcCheckpointStore.open(primary.getUrl())) {
      cutOff.getHighestToken();
      loseTheSecondSave(writer);
      assertThat(describeLoad(writer)).contains("has lost confirmed saves");

      standby.execute(
          "UPDATE kinetra_checkpoint_v1 SET state = NULL WHERE kind = 'kinetra.store_id'");

      assertThat(describeLoad(writer)).isEqualTo("[1]");
    }
  }

  /** A probe during the restart may also take the store to the successor. */
  @Test
  void claimsNothingOnARestartedFormerPrimaryAfterMissingTheFailover() throws Exception {
    String formerFirstUrl = standby.getUrl().replace("//", "//" + primary.getAddress() + ",");
    try (JdbcCheckpointStore unaware = JdbcCheckpointStore.open(formerFirstUrl)) {
      unaware.getHighestToken();
      standby.promote();
      primary.crash();
      primary.start();

      String result = describeLoad(unaware);

      assertThat(
              primary.queryNumber(
                  "SELECT fencing_token FROM kinetra_checkpoint_v1 WHERE name = 'a'"))
          .as(result)
          .isEqualTo(1);
    }
  }
}
