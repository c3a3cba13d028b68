package io.kinetra.node.loop;

import io.kinetra.core.model.ControlCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Passes on the commands of one iteration of the data loop together. Waking the control loop can
 * cost the data loop its time slice, and a partition stalls hundreds of links in one iteration.
 */
final class CommandBatcher {
  private final Consumer<LongConsumer> inputQueue;
  private final Consumer<List<ControlCommand>> receiver;
  private final List<ControlCommand> pendingCommands = new ArrayList<>();

  /** Creates a batcher for the loop whose next iteration runs what {@code inputQueue} accepts. */
  CommandBatcher(Consumer<LongConsumer> inputQueue, Consumer<List<ControlCommand>> receiver) {
    this.inputQueue = inputQueue;
    this.receiver = receiver;
  }

  /** Must be called on the loop's thread. */
  void add(ControlCommand command) {
    pendingCommands.add(command);
    if (pendingCommands.size() == 1) {
      inputQueue.accept(nowNanos -> flush());
    }
  }

  private void flush() {
    List<ControlCommand> commands = List.copyOf(pendingCommands);
    pendingCommands.clear();
    receiver.accept(commands);
  }
}
