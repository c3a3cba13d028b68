package io.kinetra.cli.cluster;

import io.kinetra.config.BadInputException;
import io.kinetra.config.PrivateFiles;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A local cluster's {@code store.url}. An empty URL stands for the default store. */
record StoreUrlFile(Path file) {
  String readUrl() throws IOException {
    return Files.exists(file) ? PrivateFiles.readText(file).strip() : "";
  }

  void writeUrl(String url) throws IOException {
    if (url.isEmpty()) {
      Files.deleteIfExists(file);
    } else if (!url.equals(readUrl())) {
      PrivateFiles.replace(file, url.getBytes(StandardCharsets.UTF_8));
    }
  }

  /**
   * Stores and returns the absolute form of {@code newUrl}, or of the stored URL if that is empty.
   */
  String updateUrl(String newUrl) throws IOException {
    try {
      String url =
          JdbcCheckpointStore.toAbsoluteUrl(
              newUrl.isEmpty() ? readUrl() : newUrl, /* mustExist= */ newUrl.isEmpty());
      writeUrl(url);
      return url;
    } catch (NoSuchFileException e) {
      throw new BadInputException(
          file
              + " has a relative path, and there is no "
              + e.getFile()
              + "; start once from the directory that has the store",
          e);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(JdbcCheckpointStore.URL_VARIABLE + ": " + e.getMessage(), e);
    }
  }
}
