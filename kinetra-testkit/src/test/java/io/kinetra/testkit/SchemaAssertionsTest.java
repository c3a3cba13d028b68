package io.kinetra.testkit;

import static io.kinetra.api.Codecs.forType;
import static io.kinetra.testkit.SchemaAssertions.assertCompatible;
import static io.kinetra.testkit.SchemaAssertions.assertCompatibleWithHistory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaAssertionsTest {
  enum OldTier {
    BASIC
  }

  enum NewTier {
    BASIC,
    GOLD
  }

  record OldNode(int size, OldTier tier, List<OldNode> children) {}

  record NewNode(long size, NewTier tier, List<NewNode> children, String label) {}

  record Reordered(OldTier tier, int size) {}

  @Test
  void listsWhatARollbackRefuses() {
    assertThat(assertCompatible(forType(OldNode.class), forType(OldNode.class))).isEmpty();
    assertThat(assertCompatible(forType(OldNode.class), forType(NewNode.class)))
        .contains(
            "value.size may not fit in int",
            "value.tier may be GOLD, which the reader does not have",
            "value.children[].label cannot be kept by the reader's rewrite");
  }

  @Test
  void rejectsRemovedConstantsAndReorderedComponents() {
    assertThatThrownBy(() -> assertCompatible(forType(NewTier.class), forType(OldTier.class)))
        .hasMessageContaining("may be GOLD");
    assertThatThrownBy(() -> assertCompatible(forType(OldNode.class), forType(Reordered.class)))
        .hasMessageContaining("written as the primitive 'size' and read as the reference 'tier'");
  }

  @Test
  void comparesWithEveryRecordedSchema(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("schemas/node.txt");
    assertThatThrownBy(() -> assertCompatibleWithHistory(file, forType(OldNode.class)))
        .hasMessageContaining("-Dkinetra.record_schemas=true");

    System.setProperty(SchemaAssertions.RECORD_PROPERTY, "true");
    try {
      assertCompatibleWithHistory(file, forType(OldNode.class));
      assertCompatibleWithHistory(file, forType(NewNode.class));
      assertThatThrownBy(() -> assertCompatibleWithHistory(file, forType(Reordered.class)))
          .hasMessageContaining("cannot read");
    } finally {
      System.clearProperty(SchemaAssertions.RECORD_PROPERTY);
    }

    assertCompatibleWithHistory(file, forType(NewNode.class));
    assertThat(file).content().hasLineCount(2);
  }
}
