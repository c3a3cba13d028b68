package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.model.DecidedEpochs;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.store.EpochRules.Adopt;
import io.kinetra.store.EpochRules.Raise;
import io.kinetra.store.EpochRules.Refuse;
import io.kinetra.store.EpochRules.Verdict;
import io.kinetra.store.EpochTable.Reading;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The races and crashes that tests on real servers cannot time. */
class EpochRulesTest {
  private static final long STORE_ID = 1L << 40;
  private static final long CLUSTER_ID = 7;
  private static final long MEMBER_ID = 11;
  private static final long FOUNDING_ID = 500;
  private static final StoreServer SERVER = createServer("first start", "10.0.0.1 5432", 9);

  private static StoreServer createServer(String instance, String address, long locationHash) {
    return new StoreServer("data", 1, instance, address, locationHash, StoreServer.Standbys.NONE);
  }

  private static EpochRow createRow(
      long number, long parentNumber, long foundingId, long memberId) {
    return new EpochRow(
        number,
        100 + number,
        parentNumber,
        1,
        CLUSTER_ID,
        foundingId,
        memberId,
        SERVER,
        DecidedEpochs.NONE);
  }

  private static StoreEpoch createEpoch(long number, boolean isCommanded) {
    return new StoreEpoch(STORE_ID, number, 100 + number, number - 1, FOUNDING_ID, isCommanded);
  }

  private static Verdict decide(StoreEpoch known, EpochRow row, StoreServer server) {
    StoreMembership membership =
        new StoreMembership(CLUSTER_ID, MEMBER_ID, 1, "host:1", known, true, true);
    return new EpochRules(membership, known, new Reading(STORE_ID, row, server), true)
        .decide(false);
  }

  @Test
  void takesTheStoreBackFromAMergedRecoveryOnlyOnTheServerOfItsOwnEpoch() {
    EpochRow own = ((Raise) decide(createEpoch(3, true), createRow(3, 2, 1, 1), SERVER)).next();
    StoreEpoch known = own.toViewEpoch(STORE_ID, FOUNDING_ID);
    long otherFoundingId = FOUNDING_ID + 1;
    EpochRow row = createRow(5, 3, otherFoundingId, MEMBER_ID + 1);
    StoreMembership merged =
        new StoreMembership(CLUSTER_ID, MEMBER_ID, 1, "host:1", known, true, true, otherFoundingId);
    Reading onCopy = new Reading(STORE_ID, row, createServer("copy", "elsewhere", 0));
    Refuse refusal = new Refuse(EpochRefusal.OTHER_RECOVERY);

    assertThat(
            new EpochRules(merged, known, new Reading(STORE_ID, row, SERVER), true).decide(false))
        .isInstanceOf(Raise.class);
    assertThat(new EpochRules(merged, known, onCopy, true).decide(false)).isEqualTo(refusal);
    assertThat(decide(known, row, SERVER)).isEqualTo(refusal);
  }

  @Test
  void adoptsALaterEpochOnlyIfItFollowsTheViews() {
    StoreEpoch known = createEpoch(3, false);

    assertThat(decide(known, createRow(4, 3, FOUNDING_ID, 1), SERVER)).isInstanceOf(Adopt.class);
    assertThat(decide(known, createRow(4, 2, FOUNDING_ID, 1), SERVER))
        .isEqualTo(new Refuse(EpochRefusal.OUTDATED));
  }

  @Test
  void takesOverAnUnknownRecoveryOnlyByCommandOrIfThisDiskBeganIt() {
    Verdict refusal = new Refuse(EpochRefusal.OTHER_RECOVERY);

    assertThat(decide(createEpoch(3, false), createRow(4, 3, 400, 1), SERVER)).isEqualTo(refusal);
    assertThat(decide(createEpoch(3, true), createRow(4, 3, 400, 1), SERVER))
        .isInstanceOf(Raise.class);
    assertThat(decide(createEpoch(3, false), createRow(4, 3, 400, MEMBER_ID), SERVER))
        .isInstanceOf(Raise.class);
    assertThat(decide(createEpoch(3, false), createRow(4, 3, 600, MEMBER_ID), SERVER))
        .as("a later recovery")
        .isEqualTo(refusal);
  }

  @Test
  void takesAServerAtAnotherAddressForARestartOnlyUnderTheSameSingleHost() {
    StoreEpoch known = createEpoch(3, false);
    EpochRow row = createRow(3, 2, FOUNDING_ID, 1);

    assertThat(decide(known, row, createServer("second start", "10.0.0.2 5432", 9)))
        .isInstanceOf(Raise.class);
    assertThat(decide(known, row, createServer("second start", "10.0.0.2 5432", 0)))
        .isEqualTo(new Refuse(EpochRefusal.COPY));
  }

  @Test
  void keepsTheStoredFormatOfTheRow() {
    StoreServer.Standbys standbys = new StoreServer.Standbys(5, 6, List.of("a"), true);
    EpochRow row =
        new EpochRow(
            4,
            9,
            3,
            1,
            7,
            8,
            11,
            new StoreServer("d", 2, "i", "h", 3, standbys),
            DecidedEpochs.NONE);

    assertThat(HexFormat.of().formatHex(row.toBytes()))
        .isEqualTo(
            "23000000081206020e10160117000000010164040101690101680601070000000a0c0101016101");
    assertThat(EpochRow.fromBytes(row.toBytes())).isEqualTo(row);

    EpochRow decided = row.withDecidedEpochs(new DecidedEpochs(1, 2));

    assertThat(decided.toBytes()).startsWith(row.toBytes());
    assertThat(EpochRow.fromBytes(decided.toBytes())).isEqualTo(decided);
  }

  /** A node of release 0.4.0 drops the decisions, and must compute the same id in a race. */
  @Test
  void keepsTheDecisionsInTheNextEpochWithoutChangingItsId() {
    StoreEpoch known = createEpoch(3, false);
    EpochRow row = createRow(3, 2, FOUNDING_ID, 1);
    DecidedEpochs decided = new DecidedEpochs(1, 2);
    StoreServer restarted = createServer("second start", "10.0.0.1 5432", 9);

    EpochRow next = ((Raise) decide(known, row, restarted)).next();

    assertThat(decide(known, row.withDecidedEpochs(decided), restarted))
        .isEqualTo(new Raise(next.withDecidedEpochs(decided)));
  }
}
