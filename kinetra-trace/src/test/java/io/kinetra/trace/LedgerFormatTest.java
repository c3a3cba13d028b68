package io.kinetra.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.DeadLetter;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Pins the stored bytes of the events that account for one-way messages. */
class LedgerFormatTest {
  private static final ActorKey KEY = ActorKey.of("k", "ab");

  private final TraceWriter writer = new TraceWriter();
  private final NodeTrace trace =
      new NodeTrace(
          writer,
          0,
          Channel.DATA,
          new NodeAddresses(new NodeAddress[] {NodeAddress.ofIpv4(0, 1)}),
          timeNanos -> timeNanos);

  private String takeHex() {
    return HexFormat.of().formatHex(writer.takeChunk(new WireWriter()).bytes().toByteArray());
  }

  @Test
  void pinsEachStepOfAOneWayMessage() {
    trace.recordOneWayAccepted(5, KEY, 7);
    String accepted = takeHex();
    trace.recordOneWayHandled(5, KEY, 3, 7, 9);
    String handled = takeHex();
    trace.recordOneWayDropped(
        5,
        3,
        7,
        new DeadLetter("k", KEY, new byte[0], Refusal.QUARANTINED, "x"),
        /* isCounted= */ false);

    assertThat(new String[] {accepted, handled, takeHex()})
        .containsExactly(
            "191a00000501003f2f2f845d15c730026162000700000000000000000000",
            "192000000001003f2f2f845d15c730026162030700000000000000010900000000000000",
            "191d00000001003f2f2f845d15c730026162030700000000000000020801780000");
  }

  @Test
  void pinsALedgerSample() {
    trace.recordSample(
        EventType.LEDGER,
        5,
        new LoadSample(2, new TreeMap<>(Map.of(LedgerCounters.ACCEPTED, 3L)), new TreeMap<>()));

    assertThat(takeHex()).isEqualTo("1a0f0000050102010861636365707465640300");
  }
}
