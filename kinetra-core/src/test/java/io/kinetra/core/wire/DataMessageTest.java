package io.kinetra.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.StoreEpoch;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pins wire version 4. A change of these bytes needs a new version. */
class DataMessageTest {
  private static final ActorKey KEY = ActorKey.of("k", "ab");
  private static final byte[] PAYLOAD = {0x55, 0x66};

  /** The bytes of {@link #KEY}: the kind's id, the name's length and the name. */
  private static final String KEY_HEX = "6b000000026162";

  private record Golden(DataMessage message, boolean isViewStamped, String hex) {
    byte[] getBytes() {
      return HexFormat.of().parseHex(hex.replace("KEY", KEY_HEX).replace(" ", ""));
    }
  }

  private static Envelope createEnvelope(DataMessageType type) {
    return new Envelope(type, 300, 0, 300, 0, 0, 0, KEY, PAYLOAD);
  }

  static List<Golden> listGoldenMessages() {
    return Stream.of(
            listRoutingMessages(),
            listOtherMessages(),
            listCopyMessages(),
            listInheritanceMessages())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Golden> listInheritanceMessages() {
    MemberRef host = new MemberRef(1, 2);
    InheritanceMessages.Position position = new InheritanceMessages.Position(KEY, 3, 4);
    var query = new InheritanceMessages.SuccessorQuery(position, true, false);
    return List.of(
        new Golden(new RegistryMessages.Reserve(KEY, 1, true, 2), true, "4c KEY 01 01 02"),
        new Golden(new RegistryMessages.Unreserve(KEY, 1), true, "4d KEY 01"),
        new Golden(new RegistryMessages.LowerReservation(KEY, 1, 2), true, "5c KEY 01 02"),
        new Golden(
            new InheritanceMessages.IndexPage(host, true, List.of(position)),
            true,
            "4e 01 02 01 01 KEY 03 04"),
        new Golden(
            new InheritanceMessages.NewerCopy(host, position, new byte[] {7}, PAYLOAD),
            true,
            "4f 01 02 KEY 03 04 0107 025566"),
        new Golden(new InheritanceMessages.ReleaseMoved(KEY, 1), false, "52 KEY 01"),
        new Golden(new InheritanceMessages.MovedReleased(KEY, 1), false, "53 KEY 01"),
        new Golden(query, false, "5a KEY 03 04 01 00"),
        new Golden(new InheritanceMessages.CopySuperseded(query), false, "5b KEY 03 04 01 00"),
        new Golden(new InheritanceMessages.CopiesSent(host), true, "50 01 02"),
        new Golden(
            new InheritanceMessages.Takeover(host, KEY, InheritanceMessages.Step.RELEASED),
            true,
            "51 01 02 KEY 02"));
  }

  private static List<Golden> listCopyMessages() {
    return List.of(
        new Golden(new CopyMessages.DemoteCopies(1), false, "58 01"),
        new Golden(new CopyMessages.CopiesDemoted(1), false, "59 01"),
        new Golden(new CopyMessages.OpenCopies(1, 2, 3), true, "46 01 02 03"),
        new Golden(
            new CopyMessages.CopiesOpened(1, CopyMessages.OpenResult.DRAINING, 2),
            false,
            "47 01 03 02"),
        new Golden(new CopyMessages.CloseCopies(), true, "48"),
        new Golden(
            new CopyMessages.Copy(KEY, 1, 2, new byte[] {7}, false, false, 3, PAYLOAD),
            false,
            "49 01 KEY 01 02 0107 03 5566"),
        new Golden(
            new CopyMessages.Copy(KEY, 1, 2, null, true, true, 0, PAYLOAD),
            false,
            "49 06 KEY 01 02 00 5566"),
        new Golden(new CopyMessages.CopyPart(PAYLOAD), false, "4a 5566"),
        new Golden(new CopyMessages.CopyAck(1, 2, true, false), false, "4b 01 02 01 00"),
        new Golden(new CopyMessages.DropCopy(KEY), false, "3b KEY"));
  }

  private static List<Golden> listRoutingMessages() {
    return List.of(
        new Golden(createEnvelope(DataMessageType.TELL), false, "00 ac02 00 00 KEY 5566"),
        new Golden(
            new Envelope(
                DataMessageType.ASK,
                9,
                2,
                4,
                5_000,
                Envelope.NAME_FREE | Envelope.OVERTAKING,
                7,
                KEY,
                PAYLOAD),
            false,
            "01 09 53 04 8827 07 KEY 5566"),
        new Golden(
            new Envelope(
                DataMessageType.ASK, 9, 1, 4, 0, 0, 0, KEY, PAYLOAD, new StreamStamp(-2, 3, 300)),
            false,
            "01 09 a08040 04 feffffffffffffff 06 ac02 00 KEY 5566"),
        new Golden(
            new Envelope(
                DataMessageType.ASK,
                9,
                0,
                9,
                0,
                0,
                0,
                KEY,
                PAYLOAD,
                new StreamStamp(
                    -2,
                    new InputHeader(
                        InputHeader.Type.INPUT,
                        5,
                        300,
                        298,
                        true,
                        false,
                        new InputHeader.Expiry(7, -1)))),
            false,
            "01 09 808040 feffffffffffffff 01 01 05 0500000000000000 ac02 02 07 01 00 KEY 5566"),
        new Golden(
            new HostingMessages.StreamEpochs(KEY, List.of(new StreamStamp(-2, 3, 300))),
            false,
            "3c KEY feffffffffffffff 06 ac02"),
        new Golden(
            new StoreMessages.StoreCall(5, StoreEpoch.NONE, "e", PAYLOAD),
            false,
            "56 05 0000000000000000 00 0000000000000000 00 0000000000000000 00 0165 5566"),
        new Golden(new StoreMessages.StoreResult(5, true, PAYLOAD), false, "57 05 01 5566"),
        new Golden(createEnvelope(DataMessageType.CREATE), false, "02 ac02 00 00 KEY 5566"),
        new Golden(createEnvelope(DataMessageType.LOOKUP), false, "03 ac02 00 00 KEY 5566"),
        new Golden(createEnvelope(DataMessageType.WATCH), false, "04 ac02 00 00 KEY 5566"),
        new Golden(new RoutingMessages.Reply(1, 2, PAYLOAD), false, "05 01 02 5566"),
        new Golden(
            new RoutingMessages.Refused(1, Refusal.QUARANTINED, "x"), false, "06 01 08 0178"),
        new Golden(new RoutingMessages.Failed(1, "x"), false, "07 01 0178"),
        new Golden(
            new RoutingMessages.Bounce(-1, 3, createEnvelope(DataMessageType.ASK)),
            false,
            "08 00 03 01 ac02 00 00 KEY 5566"),
        new Golden(new RoutingMessages.Flush(2, KEY, true), false, "09 02 KEY 01"),
        new Golden(new RoutingMessages.Flushed(2, KEY), false, "0a 02 KEY"),
        new Golden(new RoutingMessages.Sync(2, true), false, "0b 02 01"),
        new Golden(new RoutingMessages.Synced(2), false, "0c 02"));
  }

  private static List<Golden> listOtherMessages() {
    return List.of(
        new Golden(new WatchMessages.Update(1, 2, 3, PAYLOAD), false, "0d 01 02 03 5566"),
        new Golden(new WatchMessages.Terminated(1, false), false, "0e 01"),
        new Golden(new WatchMessages.Terminated(1, true), false, "0e 01 01"),
        new Golden(new WatchMessages.Unwatch(1), false, "0f 01"),
        new Golden(
            new HostingMessages.Migrated(HostingMessages.Answer.FAILED, KEY), true, "10 02 KEY"),
        new Golden(
            new RegistryMessages.Claim(KEY, 1, 2, new Predecessor(3, 4, 5, 6)),
            true,
            "11 KEY 01 02 01 03 04 05 06"),
        new Golden(new RegistryMessages.Grant(KEY, 1, 2), true, "12 KEY 01 02"),
        new Golden(new RegistryMessages.Deny(KEY, 1, 2, 3, 5), true, "13 KEY 01 02 04 05"),
        new Golden(new RegistryMessages.Publish(KEY, 1), true, "14 KEY 01"),
        new Golden(new RegistryMessages.Release(KEY, 1), true, "15 KEY 01"),
        new Golden(new RegistryMessages.Hint(KEY, 1), true, "16 KEY 01"),
        new Golden(new RegistryMessages.Unhint(KEY, 1), true, "17 KEY 01"),
        new Golden(
            new RegistryMessages.HandOff(
                List.of(
                    new RegistryMessages.HistorySegment(
                        1, 2, 3, List.of(new RegistryMessages.Ownership(4, 5))))),
            true,
            "18 01 02 03 01 0400000000000000 05"),
        new Golden(
            new HostingMessages.Migrate(
                KEY,
                1,
                new byte[] {0x77},
                List.of(new HostingMessages.Watermark(2, 3, 4)),
                false,
                "",
                List.of(
                    new HostingMessages.MovedMessage(5, 6, createEnvelope(DataMessageType.TELL)))),
            true,
            "19 KEY 01 01 0177 01 020304 05 06 0e 00 ac02 00 00 KEY 5566"),
        new Golden(
            new RegistryMessages.TakenHashes(
                2, List.of(new RegistryMessages.ShardHashes(1, List.of(3)))),
            true,
            "1a 0200000000000000 01 01 03000000"),
        new Golden(new HostingMessages.Quarantine(KEY, 1, 2), false, "1b KEY 01 02"),
        new Golden(
            new PlacementMessages.Proposal(KEY, KEY, true, new PairRates(false, 1, 2, 0, 4)),
            false,
            "1c KEY KEY 01 01 00 0000803f 00000040 00000000 00008040"),
        new Golden(new PlacementMessages.Invitation(KEY, true, false), false, "1d KEY 01 00"),
        new Golden(
            new PlacementMessages.LoadReport(new Load(1, 2), 3, true), false, "1e 01 02 03 01"),
        new Golden(new PlacementMessages.LoadRequest(1, 2, 3), false, "1f 01 02 03"),
        new Golden(new PlacementMessages.LoadTransfer(new Load(1, 2)), false, "20 01 02"),
        new Golden(new PlacementMessages.LoadOffer(1), false, "6e 01"),
        new Golden(new HostingMessages.ReserveState(KEY, 2), false, "21 KEY 02"),
        new Golden(new HostingMessages.StateReserved(KEY), false, "22 KEY"),
        new Golden(new HostingMessages.StatePart(new byte[] {1, 2}), false, "23 01 02"));
  }

  private static byte[] encode(DataMessage message) {
    WireWriter writer = new WireWriter().writeByte(message.type().getCode());
    message.write(writer);
    return writer.toByteArray();
  }

  private static DataMessage decode(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    DataMessage message = DataMessageType.read(reader).readBody(reader);
    assertThat(reader.getRemaining()).isZero();
    return message;
  }

  @ParameterizedTest
  @MethodSource("listGoldenMessages")
  void writesAndReadsTheGoldenBytes(Golden golden) {
    assertThat(encode(golden.message())).isEqualTo(golden.getBytes());
    assertThat(encode(decode(golden.getBytes()))).isEqualTo(golden.getBytes());
    assertThat(golden.message().type().isViewStamped()).isEqualTo(golden.isViewStamped());
  }

  @Test
  void pinsEveryType() {
    assertThat(listGoldenMessages().stream().map(golden -> golden.message().type()))
        .containsOnly(DataMessageType.values());
  }

  @Test
  void rejectsAnUnknownCodeAndABounceWithoutAnEnvelope() {
    assertThatThrownBy(() -> decode(new byte[] {127}))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("code=127");
    assertThatThrownBy(() -> decode(new byte[] {8, 0, 0, 8}))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("type=BOUNCE");
  }
}
