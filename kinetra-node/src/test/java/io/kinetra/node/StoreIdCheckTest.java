package io.kinetra.node;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Application;
import io.kinetra.api.FencedStore;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.node.storage.DataDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node restarts with a store whose id is 0, in a cluster that has recorded another id. */
class StoreIdCheckTest {
  @TempDir Path path;

  private void startAndUseStore(FencedStore ownStore) throws Exception {
    Application application = builder -> builder.setFencedStore(ownStore);
    FencedStore store = ApplicationCatalog.of(List.of(application)).findStore();
    try (DataDirectory directory = new DataDirectory(path)) {
      Files.writeString(directory.getStoreIdFile(), Long.toString(1L << 40));
      StoreIdCheck check = new StoreIdCheck(store, directory, mismatch -> {});
      check.checkBeforeJoin();
      check.checkStore(store, true);
    }
  }

  @Test
  void acceptsAStoreThatImplementsNoId() {
    assertThatNoException().isThrownBy(() -> startAndUseStore(new FencedStore() {}));
  }

  @Test
  void refusesAnEmptyStoreThatImplementsIds() {
    FencedStore empty =
        new FencedStore() {
          @Override
          public long getStoreId() {
            return 0;
          }
        };

    assertThatThrownBy(() -> startAndUseStore(empty)).hasMessageContaining("is empty");
  }
}
