package io.kinetra.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.random.SeededRandom;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaCodecTest {
  private static final byte[] BASE = "abcdefghijklmnopqrstuvwxyz".getBytes(UTF_8);

  private final SeededRandom random = new SeededRandom(1);

  @ParameterizedTest
  @CsvSource({
    "abcdefghijklmnopqrstuvwxyz, ''",
    "abcDefghijklmnopqrstuvwxyz, 031044",
    "abc12defghijklmnopqrstuvwxyz, 03233132",
    "abcfghijklmnopqrstuvwxyz, 0304",
    "abcdefgh, 080f15",
    "abcdefghijklmnopqrstuvwxyz!, 1a1121"
  })
  void writesAndReadsTheGoldenBytes(String next, String hex) {
    byte[] delta = HexFormat.of().parseHex(hex);

    assertThat(DeltaCodec.encode(BASE, next.getBytes(UTF_8))).isEqualTo(delta);
    assertThat(DeltaCodec.apply(BASE, delta, 100)).asString(UTF_8).isEqualTo(next);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1b00", "03", "032044", "0001", "000f40", "00f0ffffffff07"})
  void rejectsEditsThatLeaveTheBaseOrTheDelta(String hex) {
    assertThatThrownBy(() -> DeltaCodec.apply(BASE, HexFormat.of().parseHex(hex), 100))
        .isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void rejectsAResultAboveTheLimit() {
    assertThatThrownBy(() -> DeltaCodec.apply(BASE, new byte[0], 25))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessage("length=26 must be <= 25");
  }

  @Test
  void returnsNullForUnrelatedBytes() {
    assertThat(DeltaCodec.encode(createBytes(4_096, 256), createBytes(4_096, 256))).isNull();
  }

  @Test
  void findsAMovedBlockInAMebibyte() {
    byte[] base = createBytes(1 << 20, 256);
    byte[] next = replaceRange(base, 1_000, 0, createBytes(5_000, 256));

    assertThat(DeltaCodec.encode(base, next)).hasSizeLessThan(5_100);
  }

  @Test
  void restoresRandomEdits() {
    int deltaCount = 0;
    for (int round = 0; round < 20_000; round++) {
      int alphabetSize = round % 2 == 0 ? 256 : 1 + random.nextInt(4);
      byte[] base = createBytes(random.nextInt(round % 3 == 0 ? 20 : 600), alphabetSize);
      byte[] next = base;
      for (int count = random.nextInt(6); count > 0; count--) {
        next = applyRandomEdit(next, alphabetSize);
      }
      byte[] delta = DeltaCodec.encode(base, next);
      if (delta != null) {
        deltaCount++;
        assertThat(delta.length).as("round=%d", round).isLessThan(next.length);
        byte[] patched = base.clone();
        boolean isPatched = DeltaCodec.tryApplyInPlace(patched, new WireReader().wrap(delta));
        assertThat(patched).isEqualTo(isPatched ? next : base);
        assertThat(DeltaCodec.apply(base, delta, next.length))
            .as("round=%d", round)
            .isEqualTo(next);
      }
    }
    assertThat(deltaCount).isGreaterThan(14_000);
  }

  @Test
  void decodesOrRejectsRandomBytes() {
    int rejectedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] delta = createBytes(random.nextInt(12), round % 2 == 0 ? 256 : 20);
      try {
        assertThat(DeltaCodec.apply(BASE, delta, 40)).hasSizeLessThanOrEqualTo(40);
      } catch (MalformedMessageException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(10_000, 19_000);
  }

  @Test
  void updatesAStateOfFixedLayoutInPlace() {
    byte[] base = new byte[256];
    byte[] next = base.clone();
    next[0] = 1;
    next[100] = 2;
    next[254] = 3;

    byte[] delta = DeltaCodec.encode(base, next);

    assertThat(DeltaCodec.tryApplyInPlace(base, new WireReader().wrap(delta))).isTrue();
    assertThat(base).isEqualTo(next);
  }

  private byte[] applyRandomEdit(byte[] bytes, int alphabetSize) {
    int start = random.nextInt(bytes.length + 1);
    int removedLength = random.nextInt(Math.min(bytes.length - start, 60) + 1);
    int source = random.nextInt(bytes.length + 1);
    byte[] inserted =
        random.nextInt(3) == 0
            ? Arrays.copyOfRange(bytes, source, Math.min(bytes.length, source + 80))
            : createBytes(random.nextInt(40), alphabetSize);
    return replaceRange(bytes, start, removedLength, inserted);
  }

  private static byte[] replaceRange(byte[] bytes, int start, int length, byte[] inserted) {
    return new WireWriter()
        .writeRawBytes(bytes, 0, start)
        .writeRawBytes(inserted, 0, inserted.length)
        .writeRawBytes(bytes, start + length, bytes.length - start - length)
        .toByteArray();
  }

  private byte[] createBytes(int length, int alphabetSize) {
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) random.nextInt(alphabetSize);
    }
    return bytes;
  }

  @Test
  void findsTheShiftOfAQueueOfSimilarRecords() {
    for (int recordLength : new int[] {16, 40, 200}) {
      for (int shiftCount : new int[] {1, 10}) {
        ByteBuffer records = ByteBuffer.allocate(4_010 * recordLength);
        Random random = new Random(1);
        for (int offset = 0; offset < records.capacity(); offset += recordLength) {
          records.putLong(offset, random.nextLong());
        }
        int length = 4_000 * recordLength;
        int shift = shiftCount * recordLength;
        byte[] base = Arrays.copyOf(records.array(), length);
        byte[] next = Arrays.copyOfRange(records.array(), shift, shift + length);

        for (byte[][] pair : new byte[][][] {{base, next}, {next, base}}) {
          byte[] delta = DeltaCodec.encode(pair[0], pair[1]);
          assertThat(delta.length)
              .as("recordLength=%d shift=%d", recordLength, shift)
              .isLessThan(2_000);
          assertThat(DeltaCodec.apply(pair[0], delta, length)).isEqualTo(pair[1]);
        }
      }
    }
  }
}
