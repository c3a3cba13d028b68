package io.kinetra.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HintFileTest {
  @TempDir Path directory;
  private boolean isFull;

  private void replaceUnlessFull(Path path, byte[] content) throws IOException {
    if (isFull) {
      throw new IOException("No space left on device");
    }
    PrivateFiles.replace(path, content);
  }

  @Test
  void keepsEachHintCurrentWhileNoNewFileFits() {
    HintFile file = new HintFile(directory, this::replaceUnlessFull);
    file.write(new byte[] {1, 2, 3});
    isFull = true;

    for (int length : new int[] {5, 2, 9}) {
      byte[] hint = new byte[length];
      Arrays.fill(hint, (byte) length);

      assertThat(file.write(hint)).isTrue();

      assertThat(file.isFailing()).isFalse();
      assertThat(new HintFile(directory).read()).isEqualTo(hint);
    }
  }
}
