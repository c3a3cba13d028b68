package io.kinetra.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.actor.ApplicationCatalog.StoreSummary;
import io.kinetra.core.data.ledger.LastStore;
import io.kinetra.core.data.ledger.Origin;
import io.kinetra.core.model.DecidedEpochs;
import io.kinetra.core.model.StoreEpoch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the summaries of a peer say about the final states of a stop in epoch 3. */
class AcceptanceTrackerTest {
  private final AcceptanceTracker tracker =
      new AcceptanceTracker(new DataContext(null, null, null, null, null, null, null), null);

  private void handleSummary(long acceptedNumber, DecidedEpochs decided) {
    StoreEpoch epoch = new StoreEpoch(1, 5, 55, 4, 1, false);
    tracker.handlePeerSummary(new StoreSummary(1, 0, epoch, acceptedNumber, decided));
  }

  private Origin.Age deriveAge() {
    return new LastStore(3, /* isRefused= */ false).deriveAge(tracker);
  }

  @Test
  void supersedesNoStateForTheEpochOfAPeerOfRelease040() {
    handleSummary(0, DecidedEpochs.NONE);

    assertThat(tracker.getAcceptedNumber()).isEqualTo(5);
    assertThat(deriveAge()).isEqualTo(Origin.Age.UNKNOWN);

    handleSummary(1, DecidedEpochs.NONE);

    assertThat(deriveAge()).isEqualTo(Origin.Age.CURRENT);
  }

  @Test
  void reportsTheEpochOfAPeerOfRelease040AsAGuessUntilItIsRead() {
    List<Boolean> certainties = new ArrayList<>();
    tracker.setListener(certainties::add);
    handleSummary(1, DecidedEpochs.NONE);

    handleSummary(0, DecidedEpochs.NONE);
    handleSummary(5, DecidedEpochs.NONE);

    assertThat(certainties).containsExactly(false, true);
  }

  @ParameterizedTest(name = "keptNumber={0}, discardedNumber={1}")
  @CsvSource({
    "5, 0, UNKNOWN",
    "5, 3, UNKNOWN",
    "0, 5, SUPERSEDED",
    "5, 4, SUPERSEDED",
    "0, 0, AMBIGUOUS",
    "4, 3, AMBIGUOUS"
  })
  void supersedesAStateOnlyIfAnOperatorHasDiscardedItSinceTheStop(
      long keptNumber, long discardedNumber, Origin.Age expected) {
    handleSummary(5, new DecidedEpochs(keptNumber, discardedNumber));

    assertThat(deriveAge()).isEqualTo(expected);
  }

  /** The command asks for no policy once the process has used the store. */
  @Test
  void ignoresAnAcceptanceThatFollowsTheFirstRead() {
    handleSummary(1, DecidedEpochs.NONE);
    handleSummary(5, DecidedEpochs.NONE);

    assertThat(deriveAge()).isEqualTo(Origin.Age.CURRENT);
  }
}
