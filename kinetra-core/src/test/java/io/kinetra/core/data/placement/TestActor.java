package io.kinetra.core.data.placement;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Owner;
import io.kinetra.core.actor.HandOverRequest;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.migration.BufferedMessage;
import java.util.List;

/** A running actor that handles no message. */
final class TestActor extends PlacedActor {
  TestActor(String name) {
    super(ActorKey.of("test", name));
  }

  @Override
  public double getMessageRate(long nowNanos) {
    return 0;
  }

  @Override
  public double getCoreShare(long nowNanos) {
    return 0;
  }

  @Override
  public String getKindName() {
    return "test";
  }

  @Override
  public boolean isEnded() {
    return false;
  }

  @Override
  public boolean isRunning() {
    return true;
  }

  @Override
  protected void releaseHandOver() {}

  @Override
  protected Cancellable requestHandOver(HandOverRequest request) {
    return () -> {};
  }

  @Override
  protected void deliverBuffered(BufferedMessage message) {}

  @Override
  protected void onGranted() {}

  @Override
  protected void onDenied(Owner winner) {}

  @Override
  protected List<BufferedMessage> takeBacklog() {
    return List.of();
  }
}
