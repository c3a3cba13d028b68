package io.kinetra.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputCheckerTest {
  @Test
  void rejectsUnknownKindBeforeASessionExists() {
    InputClient client = new InputClient(0, InputClients.ActorType.DURABLE, "actor");
    InputClient.Input input =
        new InputClient.Input(1, InputClient.Action.SET_STATE, false, Long.MAX_VALUE, 0);
    List<String> problems = new ArrayList<>();

    new InputChecker(false).checkRefusal(client, input, "UNKNOWN_KIND", 0, problems::add);

    assertThat(problems).containsExactly("refused input=1 as UNKNOWN_KIND without a cause");
  }
}
