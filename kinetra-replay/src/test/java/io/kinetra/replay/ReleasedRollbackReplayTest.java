package io.kinetra.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.Period;
import io.kinetra.verify.report.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays what 0.3.0 recorded of a {@link RolledBackApplication}. It is never regenerated. */
class ReleasedRollbackReplayTest {
  @ParameterizedTest
  @ValueSource(strings = {"plain/ada", "durable/ada"})
  void replaysMovesAndWritesThatKeepAnUnknownComponent(String actor) throws Exception {
    Path directory = Path.of(getClass().getResource("/rolled-back-0.3.0").toURI());

    ActorReport report =
        new ActorReplay(List.of(new RolledBackApplication()), new ActorSelector(actor))
            .run(List.of(directory), Period.WHOLE);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.toText()).contains("with the previous host's state");
  }
}
