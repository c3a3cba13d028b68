package io.kinetra.core.data.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.LoopFixture;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import org.junit.jupiter.api.Test;

class FencingTokensTest {
  @Test
  void asksOnceForAnotherViewLongBeforeItsShareIsUsedUp() {
    LoopFixture fixture = new LoopFixture(1_200);
    fixture.installView(7, slot -> slot == 0, 7, ClusterState.NO_FENCE);
    FencingTokens tokens = new FencingTokens(fixture.cluster, new TokenFloor(fixture.output));
    tokens.handleView();

    long token = 0;
    while (fixture.commands.isEmpty()) {
      token = tokens.issue();
    }
    int remainingCount = 0;
    for (; tokens.canIssue(); remainingCount++) {
      tokens.issue();
    }

    assertThat(fixture.commands).containsExactly(new ControlCommand.RaiseTokenFloor(token));
    assertThat(remainingCount).isBetween(3_000_000, 4_000_000);
  }
}
