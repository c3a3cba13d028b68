package io.kinetra.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.wire.link.StreamHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueueTimeTest {
  private static final long UNIT_NANOS = 1 << 24;

  private static long computeAgeNanos(int wireVersion, long queuedNanos, long sentNanos) {
    WireWriter writer = new WireWriter().setWireVersion(wireVersion);
    QueueTime.writeWithType(writer, queuedNanos);
    WireReader reader = new WireReader().wrap(writer.toByteArray());
    assertThat(DataMessageType.read(reader)).isEqualTo(DataMessageType.ASK);
    int queueTime = QueueTime.read(reader);
    assertThat(reader.getRemaining()).isZero();
    return QueueTime.computeAgeNanos(queueTime, StreamHeader.toTicks(sentNanos));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, UNIT_NANOS - 1, (1L << 40) - 5, (1L << 41) - 5, (1L << 42) - 5, -7})
  void neverOverestimatesAnAgeAlsoWhenTheClockWraps(long queuedNanos) {
    for (long ageNanos :
        new long[] {-50_000_000, 0, 9, 40_000_000, 2_000_000_000, 500_000_000_000L}) {
      assertThat(computeAgeNanos(WireVersions.V6, queuedNanos, queuedNanos + ageNanos))
          .isBetween(Math.max(0, ageNanos - 2 * UNIT_NANOS), Math.max(0, ageNanos));
    }
  }

  @Test
  void hasNoAgeUnderVersion4() {
    assertThat(computeAgeNanos(WireVersions.OLDEST, 0, 9_000_000_000L)).isZero();
  }
}
