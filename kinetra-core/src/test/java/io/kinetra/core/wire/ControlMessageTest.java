package io.kinetra.core.wire;

import static io.kinetra.core.model.StoreEpoch.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.Contract;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.Survivor;
import io.kinetra.core.model.SurvivorList;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewRef;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pins wire version 4. A change of these bytes needs a new version. */
class ControlMessageTest {
  private static final long UNIT = Timestamps.UNIT_NANOS;
  private static final ViewRef VIEW = new ViewRef(7, 0x11);
  private static final String VIEW_HEX = "071100000000000000";
  private static final NodeAddress ADDRESS = NodeAddress.parse("10.0.0.1:7400");
  private static final MemberEntry ALIVE = new MemberEntry(300, 2, 3, false);
  private static final MemberEntry ACCUSED = new MemberEntry(1, 2, 3, true);
  private static final ViewDelta DELTA =
      new ViewDelta(
          8,
          IntList.of(1),
          IntList.of(2),
          IntList.of(3),
          List.of(new ViewDelta.Admission(4, ADDRESS, 5, 6, 7, 0)),
          List.of(),
          2,
          IntList.of(),
          IntList.of(),
          0,
          0);
  private static final RecoveryMessages.PeerInfo PEER =
      new RecoveryMessages.PeerInfo("c", 1, 2, 3, 2, 2);
  private static final List<MemberRecord> RECORDS = List.of(new MemberRecord(1, ADDRESS, 2));

  private record Golden(ControlMessage message, String hex) {
    byte[] getBytes() {
      return HexFormat.of().parseHex(hex.replace("VIEW", VIEW_HEX).replace(" ", ""));
    }
  }

  static List<Golden> listGoldenMessages() {
    return Stream.of(
            listDetectorMessages(),
            listLeaseAndConsensusMessages(),
            listJoinMessages(),
            List.of(
                createSurvivorSeal(), new Golden(new LeaseMessages.LoopsStalled(VIEW), "e0 VIEW")))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Golden> listDetectorMessages() {
    return List.of(
        new Golden(
            new MembershipMessages.Ping(5, -1, ALIVE, 9, 0x22), "01 0500ac020203000922000000"),
        new Golden(new MembershipMessages.Ack(5, 3), "02 0504"),
        new Golden(
            new MembershipMessages.ProbeRequest(5, List.of(ALIVE, ACCUSED)),
            "03 05ac0202030001020301"),
        new Golden(new MembershipMessages.IndirectAck(5, ALIVE), "04 05ac02020300"),
        new Golden(new MembershipMessages.DeathNotice(true, ACCUSED), "05 0101020301"),
        new Golden(new MembershipMessages.Gossip(List.of(ACCUSED)), "06 01020301"),
        new Golden(new MembershipMessages.SyncRequest(IntList.of(1, 2)), "07 02 0100000002000000"),
        new Golden(new MembershipMessages.SyncReply(List.of(ALIVE)), "08 ac02020300"),
        new Golden(new MembershipMessages.StallReport(), "09"),
        new Golden(new PathMessages.PathProbe(5, 3 * UNIT, false), "0a 050300"),
        new Golden(new PathMessages.PathProbeAck(5, 3 * UNIT, false), "0b 050300"));
  }

  private static List<Golden> listLeaseAndConsensusMessages() {
    Report report =
        new Report(
            new ViewCompletion(6, IntList.of(2, 7)),
            1,
            Report.Intent.LEAVE,
            true,
            Impairment.NONE,
            ServiceEvidence.NONE);

    return List.of(
        new Golden(new Fragment(1, 2, 3, new byte[] {0x55}), "40 010000000000000002030155"),
        new Golden(
            new LeaseMessages.Renewal(VIEW, UNIT, 2 * UNIT, 3 * UNIT, true, report),
            "41 VIEW 010203010602020401020100"),
        new Golden(
            new LeaseMessages.RenewalAck(
                VIEW, UNIT, 2 * UNIT, 3 * UNIT, 4 * UNIT, true, 6, 5, IntList.of()),
            "42 VIEW 01020304010605"),
        new Golden(
            new LeaseMessages.Evidence(VIEW, UNIT, 6, IntList.of(2, 5), IntList.of(9, 0)),
            "57 VIEW 01 0600000000000000 020202 0900"),
        new Golden(new LeaseMessages.Poll(VIEW, UNIT), "43 VIEW 01"),
        new Golden(
            new LeaseMessages.PollRequest(VIEW, UNIT, IntList.of(2, 5), true),
            "44 VIEW 0102020201"),
        new Golden(
            new LeaseMessages.Relayed(VIEW, 1, 2, 3, new LeaseMessages.Poll(VIEW, UNIT)),
            "45 VIEW 01020343 VIEW 01"),
        new Golden(new LeaseMessages.ViewSettled(VIEW, 6), "46 VIEW 06"),
        new Golden(new ConsensusMessages.Prepare(VIEW, 2, 1), "47 VIEW 0201"),
        new Golden(new ConsensusMessages.Promise(VIEW, 2, 1, null, false), "48 VIEW 020100"),
        new Golden(
            new ConsensusMessages.Accept(VIEW, 2, DELTA, ConsensusMessages.SyncMode.BEFORE_ACCEPT),
            "49 VIEW 0208010101020103020104e8b9848080c00205000000060000000"
                + "0000000070000000000"),
        new Golden(
            new ConsensusMessages.Accepted(
                VIEW,
                2,
                1,
                new LeaseStatement(3 * UNIT, List.of(new LeaseStatement.Vouch(4, 5 * UNIT)))),
            "4a VIEW 020103 010405"),
        new Golden(new ConsensusMessages.CatchUpRequest(VIEW), "4b VIEW"),
        new Golden(
            new ConsensusMessages.Decision(VIEW, VIEW, 9, 3 * UNIT, null), "4c VIEW VIEW 090300"));
  }

  private static List<Golden> listJoinMessages() {
    MemberProfile profile =
        new MemberProfile(4, 7, "", List.of(), List.of(), "", 0, false, "", Core.SINGLE);
    return List.of(
        new Golden(
            new JoinMessages.ViewNotice(
                VIEW, 1, 2, ADDRESS, true, 4 * UNIT, 5, 6, 7, List.of(ADDRESS), false),
            "4d VIEW 0102e8b9848080c0020104050000000607 01e8b9848080c002 00"),
        new Golden(new JoinMessages.NoticeRequest(3 * UNIT, false), "58 0300"),
        new Golden(
            new JoinMessages.JoinRequest(
                ADDRESS, "c", 1, 2, 3, 4, 5, 6, 7, profile, true, List.of(9L)),
            "4e e8b9848080c00201630100000002000000000000000300000004000000"
                + "0500000006070604070000000001 01 0900000000000000"),
        new Golden(new JoinMessages.Welcome(VIEW, 1, 2, 3, 4), "4f VIEW 01000000020304"),
        new Golden(new JoinMessages.SnapshotRequest(VIEW, 1), "50 VIEW 01"),
        new Golden(
            new JoinMessages.SnapshotPage(
                VIEW,
                2,
                9,
                NONE,
                3,
                1,
                true,
                -4,
                new byte[] {0x55},
                new byte[] {0x66},
                0,
                PauseSetting.NONE),
            "51 VIEW 02090301010701550166"),
        new Golden(
            new RecoveryMessages.DiscoveryRequest(PEER),
            "52 016301000000000000000200000000000000030202"),
        new Golden(
            new RecoveryMessages.DiscoveryReply(PEER, true, ADDRESS, 2, List.of(ADDRESS)),
            "53 01630100000000000000020000000000000003020201e8b9848080c0020201e8b9848080c002"),
        new Golden(
            new RecoveryMessages.StateRequest(
                1, RecoveryMessages.Purpose.SEAL, "c", 3, 4, 2, 5, RECORDS, List.of(), false),
            "54 0100000000000000020163030000000000000004000000020501010000"
                + "0000000000e8b9848080c00202"),
        new Golden(
            new RecoveryMessages.StateReport(
                1, PEER, 2, RECORDS, 3, 4, true, false, true, false, 5, 6, NONE, false, false,
                false, 0, profile),
            "55 0100000000000000016301000000000000000200000000000000030202"
                + "02010100000000000000e8b9848080c00202030401000100050000000600000006040700000000"),
        new Golden(
            new RecoveryMessages.InEpoch(2, 7, new RecoveryMessages.DiscoveryRequest(PEER)),
            "ec 02 07 52 0163 0100000000000000 0200000000000000 030202"),
        new Golden(
            new RecoveryMessages.RecoveryRequest("c", 1, 2, List.of(RECORDS.get(0).address())),
            "ed 0163 0100000000000000 02 01e8b9848080c002"),
        new Golden(
            new ExitNotice(List.of(new ExitNotice.EndedMember(3, 2, 5))), "d9 01 03 02 05000000"),
        new Golden(new ContractMessages.ContractRequest(3), "64 03"),
        new Golden(
            new ContractMessages.ContractPage(
                1, 3, 2, List.of(new Contract("c", true, new byte[] {0x55}))),
            "65 0100000000000000 030201 0163 01 0155"),
        new Golden(new ViewRequest(9, 2, 3, 0, null, NONE, null, 0), "56 090203"));
  }

  private static Golden createSurvivorSeal() {
    return new Golden(
        new RecoveryMessages.SurvivorSeal(
            new SurvivorList(
                List.of(new SurvivorList.Entry(new Survivor(ADDRESS, 6), 7)),
                8,
                9,
                new byte[] {0x55}),
            new RecoveryMessages.StateRequest(
                1, RecoveryMessages.Purpose.SEAL, "c", 3, 4, 7, 5, List.of(), List.of(), false)),
        "f6 01 e8b9848080c002 06000000 07 08 09 0155"
            + "0100000000000000 02 0163 0300000000000000 04000000 07 05 00 00");
  }

  private static byte[] encode(ControlMessage message) {
    Since since = message.getClass().getAnnotation(Since.class);
    WireWriter writer =
        new WireWriter().setWireVersion(since == null ? WireVersions.OLDEST : since.value());
    message.writeWithType(writer);
    return writer.toByteArray();
  }

  private static ControlMessage decode(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    ControlMessage message = ControlMessage.read(reader);
    assertThat(reader.getRemaining()).isZero();
    return message;
  }

  @ParameterizedTest
  @MethodSource("listGoldenMessages")
  void writesAndReadsTheGoldenBytes(Golden golden) {
    assertThat(encode(golden.message())).isEqualTo(golden.getBytes());
    assertThat(encode(decode(golden.getBytes()))).isEqualTo(golden.getBytes());
  }

  @Test
  void pinsEveryType() {
    assertThat(listGoldenMessages().stream().map(golden -> golden.message().getType()))
        .containsOnly(ControlMessageType.values());
  }

  @Test
  void padsToTheLengthThatEveryPathCarries() {
    assertThat(encode(new PathMessages.PathProbe(5, 0, true)))
        .hasSize(Transport.BASE_DATAGRAM_LENGTH);
  }

  @Test
  void predictsTheLengthOfAnEntry() {
    for (MemberEntry entry : List.of(ALIVE, ACCUSED, new MemberEntry(0, 1 << 21, 128, true))) {
      assertThat(encode(new MembershipMessages.Gossip(List.of(entry))))
          .hasSize(1 + entry.getLength());
    }
  }

  @Test
  void rejectsAnUnknownCodeAndANestedRelay() {
    assertThatThrownBy(() -> decode(new byte[] {127}))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("code=127");
    assertThatThrownBy(() -> decode(HexFormat.of().parseHex("45" + VIEW_HEX + "01020345")))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("type=RELAYED");
  }
}
