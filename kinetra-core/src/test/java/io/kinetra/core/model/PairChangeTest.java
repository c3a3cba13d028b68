package io.kinetra.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.model.ViewHistory.FencedView;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PairChangeTest {
  private static final View FIRST_VIEW =
      new View(
          1,
          1,
          4,
          IntStream.range(0, 4)
              .mapToObj(
                  slot -> new Member(slot, NodeAddress.ofIpv4(0, 1_000 + slot), 1, slot, false))
              .toList());

  private final ViewHistory history = new ViewHistory(new FencedView(FIRST_VIEW, 0), new byte[0]);

  private static PairChange createChange(int revision, int... holderSlots) {
    List<MemberRef> holders =
        IntStream.of(holderSlots).mapToObj(slot -> new MemberRef(slot, 1)).toList();
    return new PairChange(new MemberRef(0, 1), new BackupPair(revision, holders));
  }

  private View install(IntList evictedSlots, PairChange... changes) {
    IntList none = IntList.of();
    ViewDelta delta =
        new ViewDelta(
            history.getView().getNumber() + 1,
            evictedSlots,
            none,
            none,
            List.of(),
            List.of(),
            WireVersions.V6,
            none,
            none,
            0,
            0,
            List.of(),
            StoreEpoch.NONE,
            none,
            none,
            List.of(changes),
            PauseSetting.NONE,
            IntList.of());
    assertThat(ViewDelta.read(new WireReader().wrap(delta.encode()))).isEqualTo(delta);
    history.append(delta, new FencedView(delta.applyTo(history.getView()), 0));
    return history.getView();
  }

  @Test
  void rejectsADelayedRequestAfterThePairHasChangedBack() {
    install(IntList.of(), createChange(1, 1, 2));
    PairChange delayed = createChange(2, 1, 3);
    install(IntList.of(), delayed);
    View view = install(IntList.of(), createChange(3, 1, 2));

    assertThat(delayed.isNeededIn(view)).isFalse();
    assertThatThrownBy(() -> install(IntList.of(), delayed))
        .isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void keepsARemovedHolderInThePairAndDropsARemovedHostsPair() {
    PairChange change = createChange(1, 1, 2);
    install(IntList.of(), change);

    View view = install(IntList.of(2));
    assertThat(view.getPair(0)).isEqualTo(change.pair());
    assertThat(view.getPair(0).isWholeIn(view)).isFalse();
    assertThat(install(IntList.of(0)).getPair(0)).isEqualTo(BackupPair.INITIAL);
  }

  @Test
  void reconstructsThePairsOfEarlierViewsAndTheirSnapshots() {
    List<View> views =
        List.of(
            FIRST_VIEW,
            install(IntList.of(), createChange(1, 1, 2)),
            install(IntList.of(), createChange(2)),
            install(IntList.of(), createChange(3, 3)),
            install(IntList.of(0)));

    for (View expected : views) {
      SnapshotAssembler assembler =
          new SnapshotAssembler(
              expected.getRef(), 4, WireVersions.V6, 0, 0, StoreEpoch.NONE, PauseSetting.NONE);
      assembler.append(history.findView(expected.getRef()).view().encodeSlots(0, 4));
      assertThat(assembler.build().getPair(0)).isEqualTo(expected.getPair(0));
    }
  }
}
