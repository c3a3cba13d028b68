package io.kinetra.trace.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.wire.ControlMessageType;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.HostingMessages;
import io.kinetra.core.wire.Load;
import io.kinetra.core.wire.PlacementMessages;
import io.kinetra.core.wire.RoutingMessages;
import io.kinetra.core.wire.WatchMessages;
import io.kinetra.core.wire.link.DatagramKind;
import io.kinetra.core.wire.link.Records;
import io.kinetra.core.wire.link.StreamHeader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DatagramDescriberTest {
  private static final ActorKey KEY = ActorKey.of("kind", "a");
  private static final int SAMPLES_PER_TYPE = 1_000;

  private final SeededRandom random = new SeededRandom(1);
  private final Set<String> seenTypes = new TreeSet<>();

  @Test
  void showsTheProtocolFieldsOfDataMessagesAndOnlyTheSizeOfPayloads() {
    Envelope ask = new Envelope(DataMessageType.ASK, 7, 1, 5, 0, 0, 9, KEY, new byte[3]);

    assertThat(describe(new RoutingMessages.Bounce(2, 4, ask)))
        .isEqualTo(
            "{type=bounce, suggested_slot=2, suggested_generation=4, id=7, attempt=1, name=a, payload_size=3}");
    assertThat(describe(new RoutingMessages.Refused(7, Refusal.OVERLOADED, "detail")))
        .isEqualTo("{type=refused, id=7, reason=overloaded, payload_size=0}");
    assertThat(
            describe(
                new HostingMessages.Migrate(KEY, 9, new byte[5], List.of(), false, "", List.of())))
        .isEqualTo("{type=migrate, view=6, name=a, fencing_token=9, payload_size=5}");
    assertThat(describe(new HostingMessages.Migrated(HostingMessages.Answer.REJECTED, KEY)))
        .isEqualTo("{type=migrated, view=6, accepted=false, name=a, payload_size=0}");
    assertThat(describe(new WatchMessages.Update(7, 9, 1, new byte[3])))
        .isEqualTo("{type=update, id=7, fencing_token=9, payload_size=3}");
    assertThat(describe(new PlacementMessages.LoadReport(new Load(8, 2), 5, true)))
        .isEqualTo("{type=load_report, cost=8, actor_count=2, payload_size=0}");
  }

  @Test
  void describesControlMessagesWithRandomBodies() {
    for (ControlMessageType type : ControlMessageType.values()) {
      for (int i = 0; i < SAMPLES_PER_TYPE; i++) {
        WireWriter datagram = appendRandomBytes(beginDatagram().writeByte(type.getCode()));
        assertThat(describe(Channel.CONTROL, datagram.toByteArray())).hasSize(1);
      }
    }
    assertThat(seenTypes).containsAll(getNames(ControlMessageType.values())).contains("malformed");
  }

  @Test
  void describesDataMessagesWithRandomBodiesAndTheirMutants() {
    for (DataMessageType type : DataMessageType.values()) {
      for (int i = 0; i < SAMPLES_PER_TYPE; i++) {
        byte[] datagram =
            wrapInStream(
                appendRandomBytes(new WireWriter().writeByte(type.getCode())).toByteArray());
        assertThat(describe(Channel.DATA, datagram)).hasSizeBetween(2, 3);
        datagram[random.nextInt(datagram.length)] ^= (byte) (1 + random.nextInt(7));
        assertThat(describe(Channel.DATA, datagram)).isNotEmpty();
      }
    }
    assertThat(seenTypes)
        .containsAll(getNames(DataMessageType.values()))
        .contains("malformed", "link_forward", "link_fragment", "routed_ack");
  }

  private static String describe(DataMessage message) {
    WireWriter writer = new WireWriter().writeByte(message.type().getCode());
    message.write(message.type().isViewStamped() ? writer.writeVarLong(6) : writer);
    Map<String, Object> fields = new LinkedHashMap<>();
    DataMessageDescriber.describeMessage(new WireReader().wrap(writer.toByteArray()), fields);
    return fields.toString();
  }

  private List<Map<String, Object>> describe(Channel channel, byte[] datagram) {
    List<Map<String, Object>> messages =
        DatagramDescriber.describeMessages(channel, new WireReader().wrap(datagram));
    messages.forEach(message -> seenTypes.add(String.valueOf(message.get("type"))));
    return messages;
  }

  /** Most bytes are small, so that counts and enum codes are often valid. */
  private WireWriter appendRandomBytes(WireWriter writer) {
    for (int count = random.nextInt(100); count > 0; count--) {
      int choice = random.nextInt(16);
      writer.writeByte(
          choice == 0
              ? random.nextInt(256)
              : choice < 3 ? ControlMessageType.POLL.getCode() : choice < 6 ? 6 : 0);
    }
    return writer;
  }

  private static WireWriter beginDatagram() {
    WireWriter writer = new WireWriter();
    DatagramHeader.write(
        writer, WireVersions.OLDEST, /* clusterId= */ 1, /* generation= */ 1, /* refutation= */ 0);
    return writer;
  }

  private static byte[] wrapInStream(byte[] message) {
    byte[] segment = new byte[Records.HEADER_LENGTH + message.length];
    Records.write(message, 0, message.length, message.length, segment, 0);
    WireWriter writer = beginDatagram().writeVarLong(1).writeByte(DatagramKind.STREAM.ordinal());
    new StreamHeader().write(writer);
    return writer
        .writeVarLong(segment.length)
        .writeInt(0)
        .writeRawBytes(segment, 0, segment.length)
        .toByteArray();
  }

  private static List<String> getNames(Enum<?>[] types) {
    return Stream.of(types).map(type -> type.name().toLowerCase(Locale.ROOT)).toList();
  }
}
