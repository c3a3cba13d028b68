package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Output;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the one-way messages of actors. An actor caches the actors on this node that it tells
 * repeatedly, so that those messages need neither the route table nor the registry.
 * journal/local-targets.md has the measurements.
 *
 * <p>The router delivers a message without a link only if no earlier one to its name is in flight.
 * That stays true, whatever becomes of the route, until the next message takes a link or is held.
 * So until then a running target may take messages directly, and none of them can bounce.
 */
final class LocalTargets {
  static final int MAX_TARGET_COUNT = 64;

  /** An entry of {@link HostedActor#localTargets} is a reference and then its actor. */
  private static final int ENTRY_LENGTH = 2;

  private static final int FILTER_LENGTH_PER_ACTOR = 2;

  private final Router router;
  private final Deliveries deliveries;
  private final ActorRuntime runtime;
  private final Consumer<ActorKey> remoteSendListener = this::handleRemoteSend;

  /**
   * The hashes of recent pairs. Only a repeated one is cached, so random targets cost no memory.
   */
  private int[] pairFilter = new int[0];

  private long filterMissCount;

  /** The entry after the last one found. A fan-out mostly has the order of the previous one. */
  private int nextIndex;

  /** Tells the sender of {@link #nextIndex} from others, without a reference to it. */
  private long lastSourceToken;

  LocalTargets(ActorRuntime runtime) {
    router = runtime.router;
    deliveries = runtime.deliveries;
    this.runtime = runtime;
  }

  /** Sends {@code tell} with {@code flags} of its envelope; returns null, or why it did not. */
  @Nullable Refusal sendOneWay(HostedActor source, Output.Tell tell, int flags) {
    ActorRef<?, ?> ref = tell.target();
    nextIndex = source.getFencingToken() == lastSourceToken ? nextIndex : 0;
    lastSourceToken = source.getFencingToken();
    HostedActor target = source.localTargets == null ? null : findTarget(source.localTargets, ref);
    if (target != null
        && tell.stamp() == null
        && target.isLocalTarget
        && router.canSendLocally(ref.key())
        && deliveries.canQueueLocally(target, ref.key())) {
      return deliveries.queueLocally(target, router.createLocalTell(ref, tell.payload(), flags));
    }
    return sendRouted(source, tell, flags, target);
  }

  @SuppressWarnings("ReferenceEquality") // Actors have identity.
  private @Nullable Refusal sendRouted(
      HostedActor source, Output.Tell tell, int flags, @Nullable HostedActor cachedTarget) {
    ActorRef<?, ?> ref = tell.target();
    deliveries.lastLocalReceiver = null;
    Refusal refusal = router.sendOneWay(ref, tell.payload(), tell.stamp(), source.getKey(), flags);
    HostedActor receiver = deliveries.lastLocalReceiver;
    if (receiver != null && receiver == cachedTarget) {
      receiver.isLocalTarget = true;
    } else if (receiver != null
        && receiver.getKey().equals(ref.key())
        && isRepeated(source.getKey(), ref.key())) {
      addTarget(source, ref, receiver);
    }
    return refusal;
  }

  @SuppressWarnings("ReferenceEquality") // Identity is the fast case of equality.
  private @Nullable HostedActor findTarget(Object[] entries, ActorRef<?, ?> ref) {
    int expectedIndex = nextIndex < entries.length ? nextIndex : 0;
    int index = expectedIndex;
    if (entries[index] != ref) {
      index = indexOf(entries, ref);
      // Code that creates a reference for each message finds only the expected entry.
      if (index < 0 && !getRef(entries, expectedIndex).key().equals(ref.key())) {
        return null;
      }
      index = index < 0 ? expectedIndex : index;
    }
    nextIndex = index + ENTRY_LENGTH;
    return getTarget(entries, index);
  }

  private void handleRemoteSend(ActorKey key) {
    HostedActor actor = runtime.registrar.find(key);
    if (actor != null) {
      actor.isLocalTarget = false;
    }
  }

  private boolean isRepeated(ActorKey source, ActorKey target) {
    int minLength = FILTER_LENGTH_PER_ACTOR * runtime.getActorCount();
    if (pairFilter.length <= minLength) {
      pairFilter = new int[HashCommon.nextPowerOfTwo(minLength + 1)];
    }
    long hash = SeededRandom.mix(31 * source.getHash() + target.getHash());
    int index = (int) hash & (pairFilter.length - 1);
    int tag = (int) (hash >>> Integer.SIZE);
    if (pairFilter[index] == tag) {
      return true;
    }
    // If each pair replaced the previous one, two that alternate at one index would never pass.
    if (SeededRandom.mix(++filterMissCount) < 0) {
      pairFilter[index] = tag;
    }
    return false;
  }

  private void addTarget(HostedActor source, ActorRef<?, ?> ref, HostedActor target) {
    Object[] entries = source.localTargets == null ? new Object[0] : source.localTargets;
    int index = selectEntry(entries, ref, target);
    if (index == entries.length) {
      entries = Arrays.copyOf(entries, index + ENTRY_LENGTH);
      source.localTargets = entries;
    }
    router.setRemoteSendListener(remoteSendListener); // A node without cached targets needs none.
    target.isLocalTarget = true;
    entries[index] = ref;
    entries[index + 1] = target;
    nextIndex = index + ENTRY_LENGTH;
  }

  /** Returns the entry of {@code ref} or {@code target}, an ended actor's, a new one, or any. */
  private static int selectEntry(Object[] entries, ActorRef<?, ?> ref, HostedActor target) {
    int knownIndex = Math.max(indexOf(entries, ref), indexOf(entries, target) - 1);
    if (knownIndex >= 0) {
      return knownIndex;
    }
    for (int index = 0; index < entries.length; index += ENTRY_LENGTH) {
      if (getTarget(entries, index).isEnded()) {
        return index;
      }
    }
    return entries.length < ENTRY_LENGTH * MAX_TARGET_COUNT
        ? entries.length
        : ENTRY_LENGTH * Math.floorMod(target.getKey().hashCode(), MAX_TARGET_COUNT);
  }

  @SuppressWarnings("ReferenceEquality") // Equality would load each reference and its key.
  private static int indexOf(Object[] entries, Object element) {
    for (int index = 0; index < entries.length; index++) {
      if (entries[index] == element) {
        return index;
      }
    }
    return -1;
  }

  static int countTargets(HostedActor source) {
    return source.localTargets == null ? 0 : source.localTargets.length / ENTRY_LENGTH;
  }

  /** Loads the first reference of {@code source} into the cache; returns a checksum. */
  static int prefetchFirstRef(HostedActor source) {
    return source.localTargets == null ? 0 : getRef(source.localTargets, 0).key().prefetchFields();
  }

  /** Loads all references and targets of {@code source} into the cache; returns a checksum. */
  static int prefetchTargets(HostedActor source) {
    Object[] entries = source.localTargets;
    int sum = 0;
    for (int index = 0; entries != null && index < entries.length; index += ENTRY_LENGTH) {
      sum += getRef(entries, index).key().prefetchFields();
      sum += getTarget(entries, index).prefetchFields();
    }
    return sum;
  }

  private static ActorRef<?, ?> getRef(Object[] entries, int index) {
    return (ActorRef<?, ?>) entries[index];
  }

  private static HostedActor getTarget(Object[] entries, int index) {
    return (HostedActor) entries[index + 1];
  }
}
