package io.kinetra.recording;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Channel;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeaderFactoryTest {
  @Test
  void relatesTheClocksAtTheStartAlthoughItReadsThemLaterAndIsPreempted() {
    AtomicLong nowNanos = new AtomicLong(127_000_000);
    HeaderFactory headers =
        new HeaderFactory(
            nowNanos::get,
            () -> 5_000 + nowNanos.addAndGet(4_000_000) / 1_000_000,
            SystemClock.UNKNOWN);
    NodeAddress address = NodeAddress.parse("127.0.0.1:7400");
    NodeIdentity identity = new NodeIdentity(address, 1, List.of(address), true, 1);

    SegmentHeader header =
        headers.createFirst(identity, Config.DEFAULT, Channel.CONTROL, true, 100_000_000);

    assertThat(header.wallErrorNanos()).isEqualTo(2_000_000);
    assertThat(header.startEpochMillis()).isBetween(5_098L, 5_102L);
  }
}
