package io.kinetra.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.actor.ApplicationCatalog.StoreSummary;
import io.kinetra.core.data.ledger.LastStore;
import io.kinetra.core.data.ledger.Origin;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.StoreIdentity;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the summaries of a peer say about the final states of a stop in epoch 3. */
class AcceptanceTrackerTest {
  private static final StoreIdentity PRIMARY = new StoreIdentity(7, 1);

  private final AcceptanceTracker tracker =
      new AcceptanceTracker(new DataContext(null, null, null, null, null, null, null), null);

  private void handleSummary(long acceptedNumber, StoreIdentity identity) {
    StoreEpoch epoch = new StoreEpoch(1, 5, 55, 4, 1, false);
    tracker.handlePeerSummary(new StoreSummary(1, 0, epoch, acceptedNumber, identity));
  }

  private Origin.Age deriveAge(LastStore.Status status) {
    return new LastStore(3, status, PRIMARY)
        .deriveAge(tracker.getReadAcceptedNumber(), tracker.getIdentity());
  }

  @Test
  void supersedesNoStateForTheEpochOfAPeerOfRelease040() {
    handleSummary(0, StoreIdentity.NONE);

    assertThat(tracker.getAcceptedNumber()).isEqualTo(5);
    assertThat(deriveAge(LastStore.Status.VERIFIED)).isEqualTo(Origin.Age.UNKNOWN);

    handleSummary(1, PRIMARY);

    assertThat(deriveAge(LastStore.Status.VERIFIED)).isEqualTo(Origin.Age.CURRENT);
  }

  @Test
  void reportsTheEpochOfAPeerOfRelease040AsAGuessUntilItIsRead() {
    List<Boolean> certainties = new ArrayList<>();
    tracker.setListener(certainties::add);
    handleSummary(1, PRIMARY);

    handleSummary(0, StoreIdentity.NONE);
    handleSummary(5, PRIMARY);

    assertThat(certainties).containsExactly(false, true);
  }

  @Test
  void keepsTheStatesOnAServerThatMayBeIntactOrASnapshot() {
    handleSummary(5, PRIMARY);

    assertThat(deriveAge(LastStore.Status.VERIFIED)).isEqualTo(Origin.Age.AMBIGUOUS);
    assertThat(deriveAge(LastStore.Status.REFUSED)).isEqualTo(Origin.Age.UNKNOWN);
    assertThat(deriveAge(LastStore.Status.UNREAD)).isEqualTo(Origin.Age.AMBIGUOUS);
  }

  @Test
  void supersedesTheStatesOnARestoredDumpAlsoAfterARefusal() {
    handleSummary(5, new StoreIdentity(8, 1));

    assertThat(deriveAge(LastStore.Status.REFUSED)).isEqualTo(Origin.Age.SUPERSEDED);
  }
}
