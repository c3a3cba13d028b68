package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.core.actor.Tracing;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The waits of traced callbacks for their writes. One write serves many callbacks, so it belongs to
 * no trace itself.
 */
final class WriteSpans {
  private static final int MAX_COUNT = 4_096;

  private record Wait(long version, Consumer<@Nullable String> ending) {}

  private final ArrayDeque<Wait> waits = new ArrayDeque<>();

  void startWait(ActorContext<?, ?> context, String operation, long version) {
    Consumer<@Nullable String> ending =
        waits.size() < MAX_COUNT ? Tracing.startWait(context, operation) : null;
    if (ending != null) {
      waits.add(new Wait(version, ending));
    }
  }

  /**
   * Ends the waits for versions up to {@code version}; {@code failure} is null if that is durable.
   */
  void endWaits(long version, @Nullable String failure) {
    while (!waits.isEmpty() && waits.element().version() <= version) {
      waits.remove().ending().accept(failure);
    }
  }
}
