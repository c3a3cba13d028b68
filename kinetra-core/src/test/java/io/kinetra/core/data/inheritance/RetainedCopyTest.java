package io.kinetra.core.data.inheritance;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.LastStore;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.replica.ReplicaRecord;
import org.junit.jupiter.api.Test;

class RetainedCopyTest {
  private static final long TOKEN = 100;

  @Test
  void ranksAHoldersFinalCopyBelowTheFinalStateOfAHostOfRelease040() {
    byte[] metadata = new CopyHeader(CopyHeader.Use.ASK_STORE, 0).encode();
    ReplicaRecord record = new ReplicaRecord(TOKEN, 3, metadata, new byte[8]);
    Remnant remnant = new Remnant(ActorKey.of("counter", "c0"), record, Remnant.Source.TAKER);
    RetainedCopy copy = new RetainedCopy(new FinalState(1, LastStore.NONE, null, remnant), null);

    assertThat(copy.createReservation(/* mayHaveUnrankedRival= */ true).token())
        .isLessThan(TOKEN - 1);
  }
}
