package io.kinetra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreUrlFileTest {
  @TempDir Path directory;

  @Test
  void storesARelativeUrlWithItsWorkingDirectory() throws IOException {
    StoreUrlFile file = new StoreUrlFile(directory.resolve("store.url"));

    file.updateUrl("jdbc:sqlite:my game.db?cache_size=100");

    assertThat(file.updateUrl(""))
        .isEqualTo("jdbc:sqlite:" + Path.of("my game.db").toUri() + "?cache_size=100");
  }

  @Test
  void refusesAStoredRelativeUrlThatNamesNoFileFromHere() throws IOException {
    StoreUrlFile file = new StoreUrlFile(directory.resolve("store.url"));
    file.writeUrl("jdbc:sqlite:game.db");

    assertThatThrownBy(() -> file.updateUrl("")).hasMessageContaining("start once from");
    assertThat(file.readUrl()).isEqualTo("jdbc:sqlite:game.db");
  }
}
