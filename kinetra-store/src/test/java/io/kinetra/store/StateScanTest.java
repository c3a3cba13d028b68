package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import io.kinetra.core.actor.StateScan;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches a table for the one state that an old release could not replace. */
class StateScanTest {
  record OldItem(String type) {}

  record NewItem(String type, int level) {}

  record OldBag(List<OldItem> items) {}

  record NewBag(List<NewItem> items) {}

  private static Write createWrite(String kind, String name, int level) {
    NewBag bag = new NewBag(List.of(new NewItem("sword", level)));
    return new Write(
        new Writer(kind, name, 1),
        1,
        StoredState.encode(Codecs.forType(NewBag.class), bag).toBytes());
  }

  private static StateScan.Page scanAll(StateScan store, DiscardDecision decision)
      throws Exception {
    byte[] schema = StoredState.getSchema(Codecs.forType(OldBag.class));
    StateScan.Page page = new StateScan.Page("", "");
    do {
      page = store.scanStates("bag", page.lastName(), schema, decision);
    } while (page.conflict().isEmpty() && !page.lastName().isEmpty());
    return page;
  }

  @Test
  void findsASetComponentBeyondTheFirstPages(@TempDir Path directory) throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.openEmbedded(directory.resolve("a.db"))) {
      store.saveAll(
          IntStream.range(0, 2_500).mapToObj(index -> createWrite("bag", "p" + index, 0)).toList());
      store.save(createWrite("other", "a", 9));
      store.load(new Writer("bag", "absent", 1));
      assertThat(scanAll(store, DiscardDecision.NONE)).isEqualTo(new StateScan.Page("", ""));

      store.save(createWrite("bag", "zoë", 9));

      StateScan.Page page = scanAll(store, DiscardDecision.NONE);
      assertThat(page.lastName()).isEqualTo("zoë");
      assertThat(page.conflict()).contains("state.items[].level");
      assertThat(scanAll(store, DiscardDecision.of(5, 6)).conflict()).isEmpty();
    }
  }
}
