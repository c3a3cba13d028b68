package io.kinetra.system;

import static io.kinetra.system.StoreFaultTest.save;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The driver loads its native library once per process, so this test starts one. */
class SqliteLibraryTest {
  public static void main(String[] arguments) throws Exception {
    Path temporaryDirectory = Path.of(arguments[0], "tmp");
    System.setProperty("org.sqlite.tmpdir", temporaryDirectory.toString());
    try (JdbcCheckpointStore store =
        JdbcCheckpointStore.openEmbedded(Path.of(arguments[0], "a.db"))) {
      assertThat(StoreFaultTest.trySave(store, "a", 1)).isFalse();
      Files.createDirectory(temporaryDirectory);
      assertThat(save(store, "a", 1)).isTrue();
    }
  }

  @Test
  void opensTheStoreOnceTheTemporaryDirectoryCanBeWritten(@TempDir Path directory)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.library.path=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(directory.resolve("log"))).isZero();
  }
}
