package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.wire.StoreMessages.StoreCall;
import io.kinetra.core.wire.StoreMessages.StoreResult;
import io.kinetra.core.wire.link.Records;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the calls to the checkpoint store that the {@link StoreForwarder} of a peer sends. */
final class StoreCallServer extends DataComponent {
  /** Above the batches that one member can have in flight. Each takes a thread. */
  private static final int MAX_RUNNING_COUNT = 32;

  /** Leaves room for the header of a message. */
  static final int MAX_PAYLOAD_LENGTH = Records.MAX_MESSAGE_LENGTH - 512;

  /** Release 0.4.0 takes it for any other failure. */
  private static final EffectResult TAKEOVER =
      EffectResult.ofFailure("the checkpoint store was taken over, as another member has found");

  private record Caller(int slot, int generation, long callId) {}

  private final ApplicationCatalog catalog;
  private final LongSupplier effectIds;
  private final Long2ObjectOpenHashMap<Caller> callersByEffectId = new Long2ObjectOpenHashMap<>(0);

  StoreCallServer(DataContext context, ApplicationCatalog catalog, LongSupplier effectIds) {
    super(context);
    this.catalog = catalog;
    this.effectIds = effectIds;
  }

  static boolean isTakeover(StoreResult result) {
    return !result.isSuccess() && Arrays.equals(result.bytes(), TAKEOVER.bytes());
  }

  /** Starts or fails {@code call}; {@code isStoreFailing} is about this node's own calls. */
  void handleCall(int slot, StoreCall call, boolean isStoreFailing) {
    Caller caller = new Caller(slot, cluster.getView().getGeneration(slot), call.id());
    String cause = isStoreFailing ? "has no answer from it either" : findRefusalCause(call);
    if (cause != null) {
      sendFailure(caller, cause);
      return;
    }
    long effectId = effectIds.getAsLong();
    callersByEffectId.put(effectId, caller);
    boolean isProbe = call.effectName().equals(ApplicationCatalog.INSPECT_STORE.name());
    output.startEffect(
        effectId, call.effectName(), isProbe ? StoreForwarder.createProbe() : call.input());
  }

  /** Returns false unless {@code effectId} belongs to the call of a peer. */
  boolean tryHandleResult(long effectId, EffectResult result) {
    Caller caller = callersByEffectId.remove(effectId);
    if (caller != null && result.bytes().length > MAX_PAYLOAD_LENGTH) {
      sendFailure(caller, "cannot return a result of length=" + result.bytes().length);
    } else if (caller != null) {
      sendResult(caller, result);
    }
    return caller != null;
  }

  private @Nullable String findRefusalCause(StoreCall call) {
    String name = call.effectName();
    if (!name.startsWith(ApplicationCatalog.STORE_EFFECT_PREFIX)
        || !catalog.fencedStores.hasCheckpoints()
        || catalog.getEffects().stream().noneMatch(effect -> effect.name().equals(name))) {
      return "has no effect '" + name + "'";
    }
    if (!call.epoch().equals(cluster.getView().getStoreEpoch())) {
      return "has another store epoch";
    }
    return callersByEffectId.size() < MAX_RUNNING_COUNT ? null : "has too many unfinished calls";
  }

  private void sendFailure(Caller caller, String cause) {
    sendResult(
        caller,
        EffectResult.ofFailure(
            "this node does not reach the checkpoint store, and the member that it asked "
                + cause));
  }

  private void sendResult(Caller caller, EffectResult ownResult) {
    EffectResult result =
        !ownResult.isSuccess() && catalog.fencedStores.isTakenOver() ? TAKEOVER : ownResult;
    if (cluster.getView().getGeneration(caller.slot()) == caller.generation()) {
      sender.send(
          caller.slot(), new StoreResult(caller.callId(), result.isSuccess(), result.bytes()));
    }
  }
}
