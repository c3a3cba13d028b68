package io.kinetra.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.model.ControlCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class CommandBatcherTest {
  private final Queue<LongConsumer> inputs = new ArrayDeque<>();
  private final List<List<ControlCommand>> batches = new ArrayList<>();
  private final CommandBatcher batcher = new CommandBatcher(inputs::add, batches::add);

  @Test
  void passesOnEachIterationsCommandsOnceAndInOrder() {
    ControlCommand first = new ControlCommand.Recover(1);
    ControlCommand second = new ControlCommand.Recover(2);
    ControlCommand third = new ControlCommand.Drain();

    batcher.add(first);
    batcher.add(second);
    inputs.remove().accept(0);
    batcher.add(third);
    inputs.remove().accept(1);

    assertThat(inputs).isEmpty();
    assertThat(batches).containsExactly(List.of(first, second), List.of(third));
  }
}
