package io.kinetra.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.model.ViewDelta.Admission;
import io.kinetra.core.model.ViewHistory.FencedView;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewTest {
  private static final View FOUNDER =
      new View(1, 42, 1, List.of(new Member(0, NodeAddress.ofIpv4(0, 1_000), 1, 0, false)));

  private static View createView(int memberCount) {
    return new View(
        1,
        1,
        memberCount,
        IntStream.range(0, memberCount)
            .mapToObj(
                slot -> new Member(slot, NodeAddress.ofIpv4(0, 1_000 + slot), 1, slot / 25, false))
            .toList());
  }

  private static MemberProfile createProfile(String kind) {
    return MemberProfile.of(List.of(kind), "1.0", MemberProfile.DEFAULT_ROLES, false);
  }

  private static ViewDelta createRandomDelta(View view, SeededRandom random) {
    List<IntList> changes = List.of(new IntArrayList(), new IntArrayList(), new IntArrayList());
    List<Admission> admissions = new ArrayList<>();
    for (int slot = 1; slot < view.getSlotCount() + 5; slot++) {
      int choice = random.nextInt(12);
      if (view.isOccupied(slot) && choice < changes.size()) {
        changes.get(choice).add(slot);
      } else if (slot >= view.getSlotCount() || (!view.isOccupied(slot) && choice < 6)) {
        boolean isReturning = slot < view.getSlotCount() && choice < 3;
        admissions.add(
            new Admission(
                slot,
                isReturning
                    ? NodeAddress.NONE
                    : new NodeAddress(random.nextLong(2), random.nextLong(), 7_400),
                isReturning ? 0 : choice,
                isReturning ? 0 : random.nextLong(),
                (int) random.nextLong(),
                random.nextInt(view.getProfiles().size() + 1)));
      }
    }
    return new ViewDelta(
        view.getNumber() + 1 + random.nextInt(3),
        changes.get(0),
        changes.get(1),
        changes.get(2),
        admissions,
        List.of(createProfile("kind-" + random.nextInt(6))),
        view.getWireVersion() + random.nextInt(2),
        IntArrayList.toList(admissions.stream().mapToInt(Admission::slot)),
        IntArrayList.toList(
            IntStream.range(0, view.getSlotCount())
                .filter(slot -> view.isStarting(slot) && random.nextInt(2) == 0)),
        random.nextInt(6),
        0);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void reconstructsEveryLoggedViewAndItsSnapshot(long seed) {
    SeededRandom random = new SeededRandom(seed);
    ViewHistory history = new ViewHistory(new FencedView(FOUNDER, 0), new byte[0]);
    List<View> views = new ArrayList<>(List.of(FOUNDER));
    for (int i = 1; i <= 40; i++) {
      ViewRef parent = history.getView().getRef();
      ViewDelta delta = createRandomDelta(history.getView(), random);
      views.add(delta.applyTo(history.getView()));
      history.append(delta, new FencedView(views.get(i), i));
      assertThat(history.findDelta(parent)).isEqualTo(delta);
    }
    for (int i = 0; i < views.size(); i++) {
      View expected = views.get(i);
      FencedView actual = Objects.requireNonNull(history.findView(expected.getRef()));
      SnapshotAssembler assembler =
          new SnapshotAssembler(
              expected.getRef(),
              expected.getSlotCount(),
              expected.getWireVersion(),
              expected.getStoreId(),
              expected.getDiscardViewNumber(),
              expected.getStoreEpoch(),
              expected.getPauseSetting());
      while (!assembler.isComplete()) {
        assembler.append(actual.view().encodeSlots(assembler.getNextSlot(), 16));
      }
      View copy = assembler.build();
      assertThat(actual.view().getWireVersion()).isEqualTo(expected.getWireVersion());
      assertThat(actual.fenceNanos()).isEqualTo(i);
      assertThat(copy.encodeSlots(0, View.MAX_SLOT_COUNT))
          .isEqualTo(expected.encodeSlots(0, View.MAX_SLOT_COUNT));
      assertThat(IntStream.range(0, copy.getSlotCount()).filter(copy::isOccupied))
          .hasSize(copy.getMemberCount())
          .allMatch(slot -> copy.findSlot(expected.getAddress(slot)) == slot)
          .allMatch(slot -> copy.getProfile(slot).equals(expected.getProfile(slot)));
      assertThat(copy.getProfiles()).isEqualTo(expected.getProfiles());
    }
  }

  /** Datagrams of wire version 4 and data directories of format 2 hold these bytes. */
  @Test
  void pinsTheFormatOfShardStepsAndTheStoreId() {
    View parent = createView(2);
    ViewDelta delta =
        new ViewDelta(
            2,
            IntList.of(),
            IntList.of(1),
            IntList.of(),
            List.of(new Admission(1, NodeAddress.NONE, 0, 0, 7, 0)),
            List.of(),
            4,
            IntList.of(1),
            IntList.of(),
            300,
            0);
    byte[] expected =
        HexFormat.of()
            .parseHex("0200010100" + "84ac02" + "01" + "0100" + "0700000000" + "808001" + "010100");

    assertThat(delta.encode()).inHexadecimal().isEqualTo(expected);
    assertThat(ViewDelta.read(new WireReader().wrap(expected))).isEqualTo(delta);
    assertThat(HexFormat.of().formatHex(delta.applyTo(parent).encodeSlots(0, 2)))
        .isEqualTo(
            "e8070001000000000000000000000000000000000006060700000000"
                + "e90700020000000000000000000000000700000000");
  }

  @Test
  void storesAndSendsEqualProfilesOnce() {
    String kind = "k".repeat(1_000);
    View view =
        new View(
            1,
            1,
            5_000,
            IntStream.range(0, 5_000)
                .mapToObj(
                    slot ->
                        new Member(
                            slot,
                            NodeAddress.ofIpv4(0, 1_000 + slot),
                            1,
                            slot / 25,
                            false,
                            createProfile(kind)))
                .toList());
    assertThat(view.getProfiles()).containsExactly(createProfile(kind));
    assertThat(view.getProfile(4_999)).isSameAs(view.getProfile(0));
    assertThat(view.encodeSlots(256, 256)).hasSameSizeAs(createView(5_000).encodeSlots(256, 256));
  }

  @Test
  void advertisesKindsOnlyWithTheHostRole() {
    int kindId = ActorKey.computeKindId("match");
    assertThat(createProfile("match").canHost(kindId)).isTrue();
    assertThat(createProfile("wallet").canHost(kindId)).isFalse();
    assertThat(MemberProfile.of(List.of("match"), "", List.of("gateway"), false).canHost(kindId))
        .isFalse();
  }

  @Test
  void boundsTheHistory() {
    ViewHistory history = new ViewHistory(new FencedView(FOUNDER, 0), new byte[0]);
    for (int number = 2; number < 600; number++) {
      ViewDelta delta =
          new ViewDelta(
              number,
              IntList.of(),
              IntList.of(),
              IntList.of(),
              List.of(),
              List.of(),
              WireVersions.OLDEST,
              IntList.of(),
              IntList.of(),
              0,
              0);
      history.append(delta, new FencedView(delta.applyTo(history.getView()), 0));
    }
    assertThat(history.contains(FOUNDER.getRef())).isFalse();
    assertThat(history.findRef(100)).isNotNull();
  }

  @Test
  void encodesTheEvictionOfAllButOneOfTheLargestView() {
    IntList slots = IntArrayList.toList(IntStream.range(1, View.MAX_SLOT_COUNT));
    ViewDelta delta =
        new ViewDelta(
            2,
            slots,
            IntList.of(),
            IntList.of(),
            List.of(),
            List.of(),
            WireVersions.OLDEST,
            IntList.of(),
            IntList.of(),
            0,
            0);
    View view =
        ViewDelta.read(new WireReader().wrap(delta.encode()))
            .applyTo(createView(View.MAX_SLOT_COUNT));
    assertThat(view.getMemberCount()).isEqualTo(1);
    assertThat(view.findSlot(NodeAddress.ofIpv4(0, 1_001))).isEqualTo(-1);
    assertThat(view.getRemovalViewNumber(view.findLastSlot(NodeAddress.ofIpv4(0, 1_001))))
        .isEqualTo(2);
  }

  @Test
  void rejectsDeltasThatDoNotFitTheirParent() {
    IntList none = IntList.of();
    for (ViewDelta delta :
        List.of(
            createRawDelta(1, none, none, none, List.of(), List.of(), WireVersions.OLDEST),
            createRawDelta(2, IntList.of(0), none, none, List.of(), List.of(), WireVersions.OLDEST),
            createRawDelta(2, none, IntList.of(1), none, List.of(), List.of(), WireVersions.OLDEST),
            createRawDelta(
                2,
                none,
                none,
                none,
                List.of(new Admission(0, NodeAddress.ofIpv4(0, 5), 0, 0, 0, 0)),
                List.of(),
                WireVersions.OLDEST),
            createRawDelta(
                2,
                none,
                none,
                none,
                List.of(new Admission(1, NodeAddress.NONE, 0, 0, 0, 0)),
                List.of(),
                WireVersions.OLDEST),
            createRawDelta(
                2,
                none,
                none,
                none,
                List.of(new Admission(1, NodeAddress.ofIpv4(0, 1_000), 0, 0, 0, 0)),
                List.of(),
                WireVersions.OLDEST),
            createRawDelta(
                2,
                none,
                none,
                none,
                List.of(new Admission(View.MAX_SLOT_COUNT, NodeAddress.ofIpv4(0, 5), 0, 0, 0, 0)),
                List.of(),
                WireVersions.OLDEST))) {
      assertThatThrownBy(() -> delta.applyTo(FOUNDER), "%s", delta)
          .isInstanceOf(MalformedMessageException.class);
    }
  }

  private static ViewDelta createRawDelta(
      int number,
      IntList evictedSlots,
      IntList leftSlots,
      IntList drainingSlots,
      List<ViewDelta.Admission> admissions,
      List<MemberProfile> newProfiles,
      int wireVersion) {
    return new ViewDelta(
        number,
        evictedSlots,
        leftSlots,
        drainingSlots,
        admissions,
        newProfiles,
        wireVersion,
        IntList.of(),
        IntList.of(),
        0,
        0);
  }

  @ParameterizedTest(name = "memberCount={0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void findsAQuorumOnExactlyOneSideOfEverySplit(int memberCount) {
    View view = createView(memberCount);
    for (int mask = 0; mask < 1 << memberCount; mask++) {
      long[] nanos = new long[memberCount];
      List<IntList> sides = List.of(new IntArrayList(), new IntArrayList());
      for (int slot = 0; slot < memberCount; slot++) {
        nanos[slot] = mask >> slot & 1;
        sides.get(mask >> slot & 1).add(slot);
      }
      assertThat(Quorums.remainsQuorum(view, sides.get(0)))
          .isNotEqualTo(Quorums.remainsQuorum(view, sides.get(1)))
          .isEqualTo(Quorums.findQuorumValue(view, nanos) == 1);
    }
  }

  @Test
  void ranksTheOldestFirstAndThenOtherMachinesInAStableOrder() {
    View view = createView(1_000);
    int[] slots = Ranking.rankSlots(view);
    assertThat(slots).hasSize(Ranking.MAX_RANK_COUNT).startsWith(0);
    assertThat(IntStream.of(slots).map(view::getMachineId)).doesNotHaveDuplicates();
  }
}
