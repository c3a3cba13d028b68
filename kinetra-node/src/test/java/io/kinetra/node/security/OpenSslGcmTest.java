package io.kinetra.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kinetra.core.transport.Transport;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf("io.kinetra.node.security.OpenSslGcm#isAvailable")
class OpenSslGcmTest {
  private final Random random = new Random(1);
  private final OpenSslGcm factory = new OpenSslGcm();

  @Test
  void matchesTheJdkAtEveryLengthWhileKeysAndDirectionsAlternate() {
    List<SecretKeySpec> keys = Stream.generate(this::createKey).limit(3).toList();
    List<GcmCipher> ciphers = keys.stream().map(factory::createCipher).toList();
    for (int length = 0; length <= Transport.MAX_DATAGRAM_LENGTH; length++) {
      int keyIndex = random.nextInt(keys.size());
      GcmCipher cipher = ciphers.get(keyIndex);
      long streamId = random.nextLong() >>> 16;
      long counter = random.nextLong() >>> 16;
      byte[] input = createBytes(length + 2);
      byte[] expected = new byte[3 + length + GcmCipher.TAG_LENGTH];
      int ciphertextLength =
          new JdkGcmCipher(keys.get(keyIndex))
              .encrypt(streamId, counter, input, 2, length, expected, 3);

      byte[] plaintext = new byte[length];
      assertThat(cipher.decrypt(streamId, counter, expected, 3, ciphertextLength, plaintext))
          .isEqualTo(length);
      assertThat(plaintext).isEqualTo(Arrays.copyOfRange(input, 2, input.length));
      byte[] actual = new byte[expected.length];
      assertThat(cipher.encrypt(streamId, counter, input, 2, length, actual, 3))
          .isEqualTo(ciphertextLength);
      assertThat(actual).isEqualTo(expected);
    }
  }

  @Test
  void rejectsAnotherKeysCiphertextWithoutWritingOutput() {
    GcmCipher cipher = factory.createCipher(createKey());
    byte[] ciphertext = new byte[20 + GcmCipher.TAG_LENGTH];
    cipher.encrypt(1, 2, createBytes(20), 0, 20, ciphertext, 0);
    byte[] output = new byte[20];
    GcmCipher otherCipher = factory.createCipher(createKey());
    assertThat(otherCipher.decrypt(1, 2, ciphertext, 0, ciphertext.length, output)).isEqualTo(-1);
    assertThat(output).containsOnly(0);
    assertThat(cipher.decrypt(1, 2, ciphertext, 0, ciphertext.length, output)).isEqualTo(20);
  }

  @Test
  void refusesLengthsThatExceedItsNativeBuffer() {
    GcmCipher cipher = factory.createCipher(createKey());
    byte[] buffer = new byte[2 * Transport.JUMBO_DATAGRAM_LENGTH];
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> cipher.encrypt(1, 2, buffer, 0, Transport.JUMBO_DATAGRAM_LENGTH + 1, buffer, 0));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> cipher.decrypt(1, 2, buffer, 0, GcmCipher.TAG_LENGTH - 1, buffer));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> factory.createCipher(new SecretKeySpec(new byte[16], "AES")));
  }

  private SecretKeySpec createKey() {
    return new SecretKeySpec(createBytes(32), "AES");
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
