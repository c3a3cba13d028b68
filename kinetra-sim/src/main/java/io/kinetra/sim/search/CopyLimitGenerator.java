package io.kinetra.sim.search;

import io.kinetra.core.data.DataConfig;
import io.kinetra.scenario.MatchSpec;
import io.kinetra.scenario.Scenario;

/** Makes replicated states grow, and holders refuse copies. */
final class CopyLimitGenerator {
  private CopyLimitGenerator() {}

  static Scenario varyCopySizes(Scenario base, Draws draws) {
    Scenario scenario = base;
    MatchSpec match = scenario.workload().match();
    if (match != null && match.isReplicated() && match.growthBytes() == 0 && draws.drawChance(30)) {
      scenario =
          scenario.withWorkload(
              scenario.workload().toBuilder()
                  .setMatch(match.withGrowth(draws.drawLogUniform(100, 8_000)))
                  .build());
    }
    if (scenario.workload().hasReplicatedKind()
        && !scenario.config().getOverrides().containsKey(DataConfig.MAX_COPY_SIZE.name())
        && draws.drawChance(20)) {
      scenario =
          scenario.withConfig(
              scenario
                  .config()
                  .with(DataConfig.MAX_COPY_SIZE, draws.drawLogUniform(1, 64) + "KiB"));
    }
    return scenario;
  }
}
