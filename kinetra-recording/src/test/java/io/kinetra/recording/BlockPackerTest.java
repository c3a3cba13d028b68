package io.kinetra.recording;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.ControlMessage;
import io.kinetra.core.wire.LeaseMessages.Renewal;
import io.kinetra.core.wire.LeaseMessages.RenewalAck;
import io.kinetra.core.wire.Report;
import io.kinetra.core.wire.ServiceEvidence;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;

class BlockPackerTest {
  private static final long START_NANOS = 7_000_000_000_000L;
  private static final int MEMBER_COUNT = 300;
  private static final ViewRef VIEW = new ViewRef(200, 0x9ABC_DEF0_8000_80F1L);

  private final Random random = new Random(1);
  private final BlockPacker packer = new BlockPacker(SegmentWriter.FORMAT_VERSION);
  private final BlockPacker unpacker = new BlockPacker(SegmentWriter.FORMAT_VERSION);
  private final WireWriter block = new WireWriter();
  private long blockStartNanos = START_NANOS;
  private long nowNanos = START_NANOS;

  @Test
  void restoresArbitraryEntriesAlsoBeyondTheLimitsOfItsTables() {
    for (int blockIndex = 0; blockIndex < 100; blockIndex++) {
      appendRandomEntries(600, blockIndex < 30 ? 3 : 20_000);
      packAndVerifyBlock();
    }
  }

  @Test
  void shrinksTheRenewalsAndAcksOfAnIssuerToAThird() throws IOException {
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    for (int round = 0; round < 40; round++) {
      for (int member = 0; member < MEMBER_COUNT; member++) {
        appendRenewalAndAck(member);
      }
      plain.write(block.toByteArray());
      packed.write(packAndVerifyBlock());
    }
    assertThat(computeDeflatedLength(packed)).isLessThan(computeDeflatedLength(plain) / 3);
  }

  @Test
  void reportsDamageOnlyAsMalformed() {
    appendRandomEntries(40, 3);
    byte[] packed = packAndVerifyBlock();
    int malformedCount = 0;
    for (int attempt = 0; attempt < 5_000; attempt++) {
      byte[] damaged = packed.clone();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        new BlockPacker(SegmentWriter.FORMAT_VERSION)
            .unpackBlock(new WireReader().wrap(damaged), START_NANOS);
      } catch (MalformedMessageException e) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isPositive();
  }

  private void appendRandomEntries(int count, int peerCount) {
    List<EntryType> types = List.of(EntryType.DATAGRAM, EntryType.SEND, EntryType.VIEW);
    byte[] edgeValues = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};
    for (int i = 0; i < count; i++) {
      WireWriter payload = new WireWriter().writeVarLong(random.nextInt(peerCount));
      for (int length = random.nextInt(i % 2 == 0 ? 12 : 120); length > 0; length--) {
        payload.writeByte(edgeValues[random.nextInt(edgeValues.length)]);
      }
      payload.truncate(random.nextInt(50) == 0 ? 0 : payload.getLength());
      appendEntry(types.get(random.nextInt(3)), random.nextInt(5_000) - 100, payload);
      long deadlineNanos = i % 8 < 4 ? Long.MAX_VALUE : nowNanos + random.nextInt();
      appendEntry(
          EntryType.DEADLINE, 0, new WireWriter().writeSignedVarLong(deadlineNanos - nowNanos));
    }
  }

  private void appendRenewalAndAck(int member) {
    long elapsedNanos = random.nextInt(800_000);
    long receivedNanos = nowNanos + elapsedNanos;
    long sentNanos = receivedNanos + member * 12_345_678_901L - random.nextInt(200_000);
    long heldNanos = 494_000_000 + random.nextInt(400_000);
    long tallyNanos = receivedNanos / 100_000_000 * 100_000_000;
    Report report =
        new Report(
            new ViewCompletion(VIEW.number()),
            0,
            Report.Intent.STAY,
            false,
            Impairment.NONE,
            ServiceEvidence.NONE);

    appendEntry(
        EntryType.DATAGRAM,
        elapsedNanos,
        encodeDatagram(
            member,
            member,
            new Renewal(VIEW, sentNanos, receivedNanos - 500_000_000, heldNanos, true, report)));
    appendEntry(
        EntryType.SEND,
        0,
        encodeDatagram(
            member,
            1,
            new RenewalAck(
                VIEW,
                sentNanos,
                nowNanos,
                tallyNanos,
                tallyNanos,
                false,
                1_200,
                200,
                IntList.of())));
    appendEntry(EntryType.POLL, random.nextInt(16_000), new WireWriter());
    appendEntry(
        EntryType.DEADLINE,
        0,
        new WireWriter().writeSignedVarLong(tallyNanos + 100_000_000 - nowNanos));
  }

  private static WireWriter encodeDatagram(int member, int generation, ControlMessage message) {
    WireWriter payload =
        NodeAddress.parse("10.0.0.1:" + (7_400 + 2 * member)).write(new WireWriter());
    DatagramHeader.write(payload, 0x1234_8765_00FF_80AAL, generation, 0);
    message.writeWithType(payload);
    return payload;
  }

  private void appendEntry(EntryType type, long elapsedNanos, WireWriter payload) {
    nowNanos += elapsedNanos;
    Entry.write(block, type, elapsedNanos, payload);
  }

  private byte[] packAndVerifyBlock() {
    WireWriter packed = new WireWriter();
    packer.packBlock(block.toByteArray(), blockStartNanos, packed);
    byte[] restored =
        unpacker.unpackBlock(new WireReader().wrap(packed.toByteArray()), blockStartNanos);
    assertThat(Arrays.mismatch(restored, block.toByteArray())).isEqualTo(-1);
    block.clear();
    blockStartNanos = nowNanos;
    return packed.toByteArray();
  }

  private static int computeDeflatedLength(ByteArrayOutputStream bytes) throws IOException {
    ByteArrayOutputStream deflated = new ByteArrayOutputStream();
    try (DeflaterOutputStream output = new DeflaterOutputStream(deflated)) {
      bytes.writeTo(output);
    }
    return deflated.size();
  }
}
