package io.kinetra.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.NodePhase;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotCodecTest {
  @Test
  void refusesAClassOutsideTheProtocol() {
    OutputEncoder ports = new OutputEncoder((type, payload) -> {});
    byte[] snapshot =
        SnapshotCodec.createWarm()
            .write(
                new ControlLoop(
                    new NodeIdentity(
                        NodeAddress.ofIpv4(0, 1), 1, List.of(NodeAddress.ofIpv4(0, 1)), true, 1),
                    Config.DEFAULT,
                    new byte[0],
                    ports,
                    ports,
                    ports,
                    1));
    String text = new String(snapshot, StandardCharsets.ISO_8859_1);
    assertThat(SnapshotCodec.read(new WireReader().wrap(snapshot), ports).getStatus(1).phase())
        .isEqualTo(NodePhase.JOINING);

    byte[] altered = text.replace("java.util.", "java.awt..").getBytes(StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> SnapshotCodec.read(new WireReader().wrap(altered), ports))
        .hasMessageContaining("is not allowed in a snapshot");
  }
}
