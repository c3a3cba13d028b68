package io.kinetra.node.loop;

import io.kinetra.core.LoopObserver;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Loop;

/** Passes every call to two observers in turn. */
public record ObserverPair(LoopObserver first, LoopObserver second) implements LoopObserver {
  @Override
  public void onStart(long nowNanos, NodeIdentity identity, Config config, byte[] hint) {
    first.onStart(nowNanos, identity, config, hint);
    second.onStart(nowNanos, identity, config, hint);
  }

  @Override
  public void onDatagram(long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    first.onDatagram(nowNanos, source, buffer, offset, length);
    second.onDatagram(nowNanos, source, buffer, offset, length);
  }

  @Override
  public void onPoll(long nowNanos) {
    first.onPoll(nowNanos);
    second.onPoll(nowNanos);
  }

  @Override
  public void onPollComplete(long nowNanos, Loop loop) {
    first.onPollComplete(nowNanos, loop);
    second.onPollComplete(nowNanos, loop);
  }

  @Override
  public void onCommand(long nowNanos, ControlCommand command) {
    first.onCommand(nowNanos, command);
    second.onCommand(nowNanos, command);
  }

  @Override
  public void onSend(NodeAddress destination, byte[] buffer, int offset, int length) {
    first.onSend(destination, buffer, offset, length);
    second.onSend(destination, buffer, offset, length);
  }

  @Override
  public void onPublish(ClusterState state) {
    first.onPublish(state);
    second.onPublish(state);
  }

  @Override
  public void onStoreHint(byte[] hint) {
    first.onStoreHint(hint);
    second.onStoreHint(hint);
  }

  @Override
  public void onLeft() {
    first.onLeft();
    second.onLeft();
  }

  @Override
  public void onStop(long nowNanos) {
    first.onStop(nowNanos);
    second.onStop(nowNanos);
  }
}
