package io.kinetra.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EnvelopeTest {
  private static final NodeAddress SOURCE = NodeAddress.parse("200.1.2.3:65000");
  private static final NodeAddress DESTINATION = NodeAddress.parse("10.0.0.2:7400");
  private static final KeyRing KEYS = KeyRing.generate();

  private static final class Sender {
    KeyRing keys = KEYS;
    byte[] lastDatagram = new byte[0];
    final Transport transport;

    Sender(Channel channel) {
      transport =
          new EncryptingTransport(
              SOURCE,
              channel,
              () -> keys,
              GcmCipher.createDatagramFactory(true),
              (destination, buffer, offset, length) ->
                  lastDatagram = Arrays.copyOfRange(buffer, offset, offset + length));
    }

    byte[] encrypt(NodeAddress destination, String text) {
      transport.send(destination, text.getBytes(StandardCharsets.UTF_8), 0, text.length());
      return lastDatagram;
    }
  }

  /** Reports each datagram as its text or as the reason for its rejection. */
  private static final class Receiver implements Loop, EventSink {
    KeyRing keys = KEYS;
    String result = "";
    final Loop decrypting =
        new DecryptingLoop(
            DESTINATION,
            Channel.DATA,
            () -> keys,
            GcmCipher.createDatagramFactory(true),
            this,
            this);

    String receive(byte[] datagram) {
      result = "";
      byte[] padded = new byte[datagram.length + 3];
      System.arraycopy(datagram, 0, padded, 3, datagram.length);
      decrypting.handleDatagram(1, NodeAddress.NONE, padded, 3, datagram.length);
      return result;
    }

    @Override
    public void handleDatagram(
        long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
      assertThat(source).isEqualTo(SOURCE);
      result = new String(buffer, offset, length, StandardCharsets.UTF_8);
    }

    @Override
    public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
      result = reason.name();
    }

    @Override
    public void poll(long nowNanos) {}

    @Override
    public long getNextDeadlineNanos() {
      return Long.MAX_VALUE;
    }
  }

  private final Sender sender = new Sender(Channel.DATA);
  private final Receiver receiver = new Receiver();

  @Test
  void addsFortyBytesAndHidesTheContent() {
    for (String text : List.of("", "secret".repeat(3), "x".repeat(Transport.MAX_DATAGRAM_LENGTH))) {
      byte[] datagram = sender.encrypt(DESTINATION, text);
      assertThat(datagram).hasSize(text.length() + 40);
      assertThat(new String(datagram, StandardCharsets.ISO_8859_1)).doesNotContain("secret");
      assertThat(receiver.receive(datagram)).isEqualTo(text);
    }
  }

  @Test
  void rejectsEveryFlippedBitAndEveryTruncationWithoutLosingTheOriginal() {
    byte[] datagram = sender.encrypt(DESTINATION, "payload");
    for (int bit = 0; bit < datagram.length * Byte.SIZE; bit++) {
      byte[] altered = datagram.clone();
      altered[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(receiver.receive(altered)).as("bit=%d", bit).isEqualTo("UNAUTHENTICATED");
      assertThat(receiver.receive(Arrays.copyOf(datagram, bit / Byte.SIZE)))
          .isEqualTo("UNAUTHENTICATED");
    }
    assertThat(receiver.receive(datagram)).isEqualTo("payload");
  }

  @Test
  void rejectsRandomBytesBehindAValidPrefix() {
    Random random = new Random(1);
    byte[] valid = sender.encrypt(DESTINATION, "payload");
    for (int i = 0; i < 2_000; i++) {
      byte[] datagram = new byte[random.nextInt(2_048)];
      random.nextBytes(datagram);
      System.arraycopy(valid, 0, datagram, 0, Math.min(datagram.length, random.nextInt(29)));
      assertThat(receiver.receive(datagram)).isEqualTo("UNAUTHENTICATED");
    }
  }

  @Test
  void bindsDestinationChannelAndKey() {
    assertThat(receiver.receive(sender.encrypt(DESTINATION.withPort(7402), "a")))
        .isEqualTo("UNAUTHENTICATED");
    assertThat(receiver.receive(new Sender(Channel.CONTROL).encrypt(DESTINATION, "a")))
        .isEqualTo("UNAUTHENTICATED");
    sender.keys = KeyRing.generate();
    assertThat(receiver.receive(sender.encrypt(DESTINATION, "a"))).isEqualTo("UNAUTHENTICATED");
  }

  @Test
  void rejectsReplaysOfARestartedSenderButAcceptsItsDelayedDatagrams() {
    byte[] delivered = sender.encrypt(DESTINATION, "delivered");
    byte[] delayed = sender.encrypt(DESTINATION, "delayed");
    assertThat(receiver.receive(delivered)).isEqualTo("delivered");
    for (int i = 1; i < DecryptingLoop.MAX_SESSIONS_PER_SOURCE; i++) {
      assertThat(receiver.receive(new Sender(Channel.DATA).encrypt(DESTINATION, "new")))
          .isEqualTo("new");
    }
    assertThat(receiver.receive(delivered)).isEqualTo("REPLAYED");
    assertThat(receiver.receive(delayed)).isEqualTo("delayed");
    assertThat(receiver.receive(delayed)).isEqualTo("REPLAYED");
  }

  @Test
  void neverRepeatsAKeyStreamAcrossRestartsChannelsAndDestinations() {
    List<String> ciphertexts = new ArrayList<>();
    for (int restart = 0; restart < 20; restart++) {
      Sender restarted = new Sender(Channel.values()[restart % 2]);
      for (int i = 0; i < 60; i++) {
        byte[] datagram = restarted.encrypt(DESTINATION.withPort(7400 + i % 3), "x".repeat(16));
        ciphertexts.add(HexFormat.of().formatHex(datagram, 24, 40));
      }
    }
    assertThat(ciphertexts).doesNotHaveDuplicates();
  }

  @Test
  void deliversThroughEveryStepOfARotation() {
    ClusterKey newKey = ClusterKey.generate();
    byte[] underOldKey = sender.encrypt(DESTINATION, "late");
    for (List<ClusterKey> step :
        List.of(
            List.of(KEYS.getPrimary(), newKey),
            List.of(newKey, KEYS.getPrimary()),
            List.of(newKey))) {
      sender.keys = new KeyRing(step);
      assertThat(receiver.receive(sender.encrypt(DESTINATION, "sender first")))
          .isEqualTo("sender first");
      receiver.keys = sender.keys;
      assertThat(receiver.receive(sender.encrypt(DESTINATION, "both"))).isEqualTo("both");
    }
    assertThat(receiver.receive(underOldKey)).isEqualTo("UNAUTHENTICATED");
  }

  @Test
  void replayWindowMatchesASetOfAllCounters() {
    Random random = new Random(2);
    ReplayWindow window = new ReplayWindow();
    Set<Long> accepted = new HashSet<>();
    long highest = 0;
    for (int i = 0; i < 200_000; i++) {
      long step = random.nextInt(500) == 0 ? random.nextInt(5_000) : random.nextInt(2_140) - 2_100;
      long counter = Math.max(0, highest + step);
      boolean expected = highest - counter <= ReplayWindow.MAX_LAG && accepted.add(counter);
      assertThat(window.tryAccept(counter)).isEqualTo(expected);
      highest = Math.max(highest, counter);
    }
  }
}
