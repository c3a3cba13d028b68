package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.actor.ApplicationCatalog;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnStoreTest {
  /** The fixture has only {@code load} and {@code save}, and was compiled against release 0.2.0. */
  @Test
  void refusesAStoreThatCannotTransferAClaimAtomically() throws Exception {
    try (InputStream input = getClass().getResourceAsStream("TwoMethodStore-0.2.0.bytecode")) {
      Class<?> type = MethodHandles.lookup().defineClass(input.readAllBytes());
      CheckpointStore store = (CheckpointStore) type.getConstructor().newInstance();

      assertThatThrownBy(() -> ApplicationCatalog.of(List.of(store)))
          .hasMessageContaining("TwoMethodStore must implement CheckpointStore.transferAll");
    }
  }
}
