package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static io.kinetra.system.StoreFaultTest.getService;
import static io.kinetra.system.StoreFaultTest.save;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.JdbcCheckpointStore;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that no node calls, on a server that lacks a confirmed save. */
@Execution(ExecutionMode.CONCURRENT)
class StandaloneStoreTest {
  @AutoClose private final PostgresServer primary = new PostgresServer();
  @AutoClose private final PostgresServer standby;
  @AutoClose private final JdbcCheckpointStore writer;
  @AutoClose private final JdbcCheckpointStore reader;
  private final String url;

  StandaloneStoreTest() throws Exception {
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
  void detectsARollbackAtTheSameAddressBehindManyNewNames() throws Exception {
    for (int index = 0; index < 100; index++) {
      save(writer, "new" + index, 1);
    }
    save(writer, "last", 1);
    primary.execute("DELETE FROM kinetra_checkpoint_v1 WHERE kind IN ('test', 'kinetra.counter')");
    primary.crash();
    primary.start();

    assertThat(describeLoad(writer)).contains("has lost confirmed saves");
  }

  @Test
  void detectsARestoreOfTheCheckpointTableAlone() throws Exception {
    String dump = primary.getDirectory().resolve("backup.dump").toString();
    primary.runClient(
        "pg_dump", "--format=custom", "--table=kinetra_checkpoint_v1", "--file=" + dump);
    save(writer, "new", 1);
    save(writer, "new", 2);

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

  @Test
  void servesNoOlderStateWhileTheWriterHasNotReachedTheNewServer() throws Exception {
    try (JdbcCheckpointStore cutOff = JdbcCheckpointStore.open(primary.getUrl())) {
      save(cutOff, "b", 1);
      loseTheSecondSave(cutOff);

      assertThat(describeLoad(reader)).contains("may lack confirmed saves");
    }
  }

  @Test
  void detectsARollbackAtTheSameAddressAlthoughTheLastSaveWasOfANewName() throws Exception {
    save(writer, "a", 2);
    save(writer, "new", 1);
    primary.execute(
        "UPDATE kinetra_checkpoint_v1 SET sequence = 1 WHERE name = 'a'",
        "DELETE FROM kinetra_checkpoint_v1 WHERE name = 'new'");
    primary.crash();
    primary.start();

    assertThat(describeLoad(writer)).contains("has lost confirmed saves");
  }
}
