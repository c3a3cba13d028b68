package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Watcher;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.model.NodeAddress;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;

/** The watcher's side of {@code watch}. */
final class Watches {
  private static final int NOT_ATTACHED = -1;

  private final class Watch<R> implements Cancellable {
    final long id = nextId++;
    final Scope scope;
    final Codec<R> codec;
    final Watcher<R> watcher;
    int hostSlot = NOT_ATTACHED;
    boolean isCancelled;

    Watch(Scope scope, Codec<R> codec, Watcher<R> watcher) {
      this.scope = scope;
      this.codec = codec;
      this.watcher = watcher;
    }

    @Override
    public void cancel() {
      isCancelled = true;
      if (watches.remove(id) != null && hostSlot != NOT_ATTACHED) {
        sendUnwatch(hostSlot, id);
      }
    }

    void handleAttachment(Outcome<Owner> outcome) {
      if (!(outcome instanceof Outcome.Ok<Owner> ok)) {
        terminate();
        return;
      }
      hostSlot = plane.getView().findSlot(NodeAddress.parse(ok.host()));
      if (isCancelled) {
        sendUnwatch(hostSlot, id);
      }
      runCallback(() -> watcher.onAttached(ok.value()));
    }

    void handleUpdate(WireReader reader) {
      long token = reader.readVarLong();
      long sequence = reader.readVarLong();
      R update = plane.tryDecode(codec, reader);
      if (scope.isEnded()) {
        cancel();
      } else if (update != null) {
        runCallback(() -> watcher.onUpdate(token, sequence, update));
      }
    }

    void terminate() {
      watches.remove(id);
      plane.getTimers().defer(() -> runCallback(watcher::onTerminated));
    }

    private void runCallback(Runnable callback) {
      scope.runCallback(
          () -> {
            if (!isCancelled) {
              callback.run();
            }
          });
    }
  }

  private final ActorRuntime runtime;
  private final DataPlane plane;
  private final int maxWatchCount;
  private final Long2ObjectLinkedOpenHashMap<Watch<?>> watches =
      new Long2ObjectLinkedOpenHashMap<>();
  private long nextId = 1;

  Watches(ActorRuntime runtime, DataPlane plane, int maxWatchCount) {
    this.runtime = runtime;
    this.plane = plane;
    this.maxWatchCount = maxWatchCount;
  }

  <R> Cancellable start(Scope scope, ActorRef<?, R> target, Watcher<R> watcher) {
    Watch<R> watch = new Watch<>(scope, target.kind().replyCodec(), watcher);
    if (scope.canSend() && watches.size() < maxWatchCount) {
      watches.put(watch.id, watch);
      runtime.router.sendRequest(
          new OwnerRequest(runtime, MessageType.WATCH, target, watch::handleAttachment),
          Codecs.LONG,
          watch.id);
    } else {
      watch.terminate();
    }
    return watch;
  }

  /** Handles an {@code UPDATE} or {@code TERMINATED} message. */
  void handleMessage(MessageType type, int slot, WireReader reader) {
    long id = reader.readVarLong();
    Watch<?> watch = watches.get(id);
    if (watch == null || watch.hostSlot != slot) {
      if (type == MessageType.UPDATE) {
        sendUnwatch(slot, id); // The host attached after the request had timed out.
      }
    } else if (type == MessageType.UPDATE) {
      watch.handleUpdate(reader);
    } else {
      watch.terminate();
    }
  }

  /** Terminates the watches whose hosts {@code previous} had and the current view lacks. */
  void handleView(ShardTable previous) {
    for (Watch<?> watch : new ArrayList<>(watches.values())) {
      if (watch.hostSlot != NOT_ATTACHED
          && !plane.getShards().hasSameMember(watch.hostSlot, previous)) {
        watch.terminate();
      }
    }
  }

  private void sendUnwatch(int slot, long id) {
    plane.beginMessage(MessageType.UNWATCH).writeVarLong(id);
    plane.sendMessage(slot);
  }
}
