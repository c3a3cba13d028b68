package io.kinetra.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DeployedHeapTest {
  /** The share of the long-lived space from which a node refuses actors. */
  private static final double REFUSAL_SHARE = 0.75;

  private static int findNumber(String text, String pattern) {
    Matcher matcher = Pattern.compile(pattern).matcher(text);
    assertThat(matcher.find()).as(pattern).isTrue();
    return Integer.parseInt(matcher.group(1));
  }

  @Test
  void acceptsActorsUpToHalfOfTheHeapOfTheKubernetesManifest() throws Exception {
    String manifest = Files.readString(Path.of("../deploy/kubernetes/kinetra.yaml"));
    double heapMebibytes =
        findNumber(manifest, "limits: \\{memory: (\\d+)Gi")
            * 1_024.0
            * findNumber(manifest, "MaxRAMPercentage=(\\d+)")
            / 100;

    double longLivedMebibytes = heapMebibytes - findNumber(manifest, "-Xmn(\\d+)m");

    assertThat(REFUSAL_SHARE * longLivedMebibytes).isGreaterThan(heapMebibytes / 2);
  }
}
