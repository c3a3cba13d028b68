package io.kinetra.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.cli.KinetraCommand;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.node.security.ClusterKey;
import io.kinetra.node.security.KeyRing;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyPromotionTest {
  @Test
  void refusesAFileThatMayBePromotedAlready(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("cluster.key");
    KeyRing keys = new KeyRing(List.of(ClusterKey.generate(), ClusterKey.generate()));
    keys.write(file);
    StringWriter output = new StringWriter();

    int status =
        KinetraCommand.execute(
            new PrintWriter(output), new PrintWriter(output), "key", "promote", file.toString());

    assertThat(status).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(output.toString()).contains("does not say which key is new");
    assertThat(KeyRing.read(file).getFingerprints()).isEqualTo(keys.getFingerprints());
  }
}
