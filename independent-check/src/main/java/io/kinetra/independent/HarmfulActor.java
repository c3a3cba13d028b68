package io.kinetra.independent;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Reply;
import io.kinetra.independent.Counter.Count;
import io.kinetra.independent.Counter.Increment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Harms its node in the way that its name says, and fails every request. */
final class HarmfulActor implements Actor<Increment, Count> {
  private static final long SLOW_HANDLER_NANOS = 50_000_000;
  private static final int LEAKED_BYTES_PER_MESSAGE = 64 << 10;
  private static final int OVERSIZED_BYTE_COUNT = 1 << 30;

  private final List<byte[]> leakedArrays = new ArrayList<>();
  private boolean isImmovable;

  @Override
  public void onMessage(
      ActorContext<Increment, Count> context, Increment message, Reply<Count> reply) {
    String name = context.getSelf().getName();
    switch (name) {
      case "slow" -> LockSupport.parkNanos(SLOW_HANDLER_NANOS);
      case "leaking" -> leakedArrays.add(new byte[LEAKED_BYTES_PER_MESSAGE]);
      case "allocating" -> leakedArrays.add(new byte[OVERSIZED_BYTE_COUNT]);
      case "immovable" -> isImmovable = true;
      case "stuck" -> {
        while (true) {
          LockSupport.park();
          Thread.interrupted();
        }
      }
      default -> throw new IllegalStateException("name=" + name + " throws on every message");
    }
    reply.fail("leaked_array_count=" + leakedArrays.size());
  }

  @Override
  public byte @Nullable [] saveState() {
    if (isImmovable) {
      throw new IllegalStateException("this state cannot be saved");
    }
    return null;
  }
}
