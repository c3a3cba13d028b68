package io.kinetra.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferCheckerTest {
  private static final long SECOND = 1_000_000_000;

  @ParameterizedTest
  @CsvSource({"0, 0, false", "0, 1, false", "0, 2, true", "-1, 2, false"})
  void restartsACoinsTimeoutOnlyForAFailedCallOnItsPath(
      int sender, int failedWallet, boolean isReported) {
    TransferChecker checker = new TransferChecker();
    int coin = checker.addCoin(new TransferChecker.Coin(sender, 1, false, 0));
    checker.confirmEntry(TransferChecker.Entry.DEBIT, coin, 0);
    List<String> problems = new ArrayList<>();

    for (long nowNanos = SECOND; nowNanos <= 20 * SECOND; nowNanos += SECOND) {
      checker.noteFailedCall(failedWallet, nowNanos);
      checker.checkRead(1, new BitSet(), nowNanos, nowNanos, problems::add);
    }

    assertThat(!problems.isEmpty()).isEqualTo(isReported);
  }
}
