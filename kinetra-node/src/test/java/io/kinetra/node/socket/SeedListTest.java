package io.kinetra.node.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.model.NodeAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedListTest {
  @Test
  void followsANameAndKeepsItsAddressesWhileDnsFails() {
    List<NodeAddress> records = new ArrayList<>();
    SeedList seeds =
        new SeedList(
            List.of(HostPort.parse("game.test")),
            seed -> {
              if (records.isEmpty()) {
                throw new UnknownHostException(seed.host());
              }
              return records;
            });
    assertThat(seeds.refresh()).isFalse();
    assertThat(seeds.getUnresolvedSeeds()).containsExactly(new HostPort("game.test", 7400));
    records.addAll(List.of(NodeAddress.ofIpv4(0, 9), NodeAddress.ofIpv4(0, 5)));
    assertThat(seeds.refresh()).isTrue();
    records.clear();
    assertThat(seeds.refresh()).isFalse();
    assertThat(seeds.getAddresses())
        .containsExactly(NodeAddress.ofIpv4(0, 5), NodeAddress.ofIpv4(0, 9));
    assertThat(seeds.getUnresolvedSeeds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ":1",
        "a:0",
        "a:65535",
        "a:b",
        "::1",
        "[::1::2]:7400",
        "[1:2:3]:7400",
        "1.2.3:4",
        "1.2.3.256:4",
        "7400"
      })
  void rejectsMalformedAddresses(String text) {
    assertThatThrownBy(() -> HostPort.parse(text)).isInstanceOf(IllegalArgumentException.class);
  }
}
