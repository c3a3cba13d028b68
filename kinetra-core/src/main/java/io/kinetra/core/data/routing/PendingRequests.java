package io.kinetra.core.data.routing;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered requests by id, and their outcomes. Ids are nearly consecutive, so a ring holds
 * the recent ones and a map holds those that a newer id has displaced. There is no timer per
 * request: one scan ends all requests that are in the last 1/32 of their timeout.
 */
final class PendingRequests extends DataComponent {
  /** The slot of a request while its message is held here, so certainly not handled. */
  static final int NOT_IN_FLIGHT = -1;

  /** The slot of a request after the member that received its message has passed it on. */
  static final int UNKNOWN_SLOT = -2;

  private static final int MAX_RING_LENGTH = 65_536;

  private final Long2ObjectOpenHashMap<Call<?>> displaced = new Long2ObjectOpenHashMap<>();
  private @Nullable Call<?>[] ring = new Call<?>[16];
  private int count;
  private long nextScanNanos = Long.MAX_VALUE;
  private long refusedCount;
  private long unknownCount;

  /** For each slot and shard, the id of its last request up to {@link #indexedId}. */
  private final Long2LongOpenHashMap lastIdsByTarget = new Long2LongOpenHashMap(0);

  /**
   * For each slot, the last request that has ended without that member's answer. It and earlier
   * ones may be in flight until the member has answered a later one.
   */
  private final Int2LongOpenHashMap unconfirmedIdsBySlot = new Int2LongOpenHashMap(0);

  private long indexedId;
  private long lastId;
  private ObjIntConsumer<Call<?>> moveListener = (request, slot) -> {};

  /** Returns the reason for a request that ends while it is held here. */
  Function<Call<?>, Refusal> expiryExplainer = request -> Refusal.UNAVAILABLE;

  PendingRequests(DataContext context) {
    super(context);
  }

  /** Sets what gets a request, and the slot of its reply, if it was sent to another slot. */
  void setMoveListener(ObjIntConsumer<Call<?>> listener) {
    moveListener = listener;
  }

  int getCount() {
    return count;
  }

  long getRefusedCount() {
    return refusedCount;
  }

  long getUnknownCount() {
    return unknownCount;
  }

  long getNextDeadlineNanos() {
    return nextScanNanos;
  }

  void add(Call<?> request, long id) {
    if (++count > ring.length / 4 && ring.length < MAX_RING_LENGTH) {
      List<Call<?>> all = findAll(any -> true);
      ring = new Call<?>[ring.length * 4];
      displaced.clear();
      all.forEach(this::store);
    }
    request.id = id;
    lastId = Math.max(lastId, id);
    store(request);
    nextScanNanos = Math.min(nextScanNanos, getScanNanos(request));
  }

  @Nullable Call<?> find(long id) {
    Call<?> request = ring[getIndex(id)];
    return request != null && request.id == id ? request : displaced.get(id);
  }

  /** Removes {@code request}; returns false if it already had its outcome. */
  boolean remove(Call<?> request) {
    return remove(request, NOT_IN_FLIGHT);
  }

  @SuppressWarnings("ReferenceEquality") // Requests have identity.
  private boolean remove(Call<?> request, int answerSlot) {
    int index = getIndex(request.id);
    if (ring[index] == request) {
      ring[index] = null;
    } else if (displaced.remove(request.id) == null) {
      return false;
    }
    if (--count == 0) {
      nextScanNanos = Long.MAX_VALUE;
    }
    if (request.slot >= 0 && request.slot != answerSlot) {
      unconfirmedIdsBySlot.mergeLong(request.slot, request.id, Math::max);
    } else if (!unconfirmedIdsBySlot.isEmpty()
        && unconfirmedIdsBySlot.getOrDefault(request.slot, Long.MAX_VALUE) < request.id) {
      unconfirmedIdsBySlot.remove(request.slot);
    }
    return true;
  }

  /** Returns whether {@code slot} may yet receive or return a request for the shard of a name. */
  boolean mayBeInFlight(int slot, ActorKey key) {
    return unconfirmedIdsBySlot.containsKey(slot) || findLast(slot, key) != null;
  }

  /** Returns the matching requests in the order of their ids. */
  List<Call<?>> findAll(Predicate<Call<?>> filter) {
    List<Call<?>> matches = new ArrayList<>();
    if (count > 0) {
      for (Call<?> request : ring) {
        if (request != null && filter.test(request)) {
          matches.add(request);
        }
      }
      displaced.values().stream().filter(filter).forEach(matches::add);
      matches.sort(Comparator.comparingLong(request -> request.id));
    }
    return matches;
  }

  /**
   * Returns the last request to {@code slot} for the shard of {@code key}, if it is unanswered.
   * Only a stall or a refusal needs the index, so it is updated here and not for each request.
   */
  @Nullable Call<?> findLast(int slot, ActorKey key) {
    if (lastId - indexedId > ring.length || lastIdsByTarget.size() > ring.length + count) {
      lastIdsByTarget.clear();
      findAll(any -> true).forEach(this::addToIndex);
      indexedId = lastId;
    }
    while (indexedId < lastId) {
      addToIndex(find(++indexedId));
    }
    Call<?> request = find(lastIdsByTarget.get(getTarget(slot, key)));
    return request != null && request.slot == slot ? request : null;
  }

  private void addToIndex(@Nullable Call<?> request) {
    if (request != null && request.slot >= 0) {
      lastIdsByTarget.put(getTarget(request.slot, request.getTarget().key()), request.id);
    }
  }

  private static long getTarget(int slot, ActorKey key) {
    return (long) slot * ShardTable.SHARD_COUNT + ShardTable.getShard(key);
  }

  /** The reply may come from another node than the request went to, if the actor has migrated. */
  void handleReply(long id, int slot, int refutation, long token, byte[] payload) {
    Call<?> request = find(id);
    if (request != null && remove(request, slot)) {
      if (request.slot != slot && request.slot >= 0) {
        moveListener.accept(request, slot);
      }
      request.slot = slot;
      Object value =
          request.type == Call.Type.ASK ? payload : cluster.createOwner(slot, refutation, token);
      complete(request, new Outcome.Ok<>(value, cluster.getHostName(slot), token));
    }
  }

  /** Ends request {@code id} for the member in {@code slot}, or for {@link #NOT_IN_FLIGHT}. */
  void handleRejection(long id, int slot, Outcome<?> outcome) {
    Call<?> request = find(id);
    if (request != null && remove(request, slot)) {
      complete(request, outcome);
    }
  }

  private void complete(Call<?> request, Outcome<?> outcome) {
    refusedCount += outcome instanceof Outcome.Refused ? 1 : 0;
    unknownCount += outcome instanceof Outcome.Unknown ? 1 : 0;
    request.finish(outcome);
  }

  void expireDue() {
    long nowNanos = time.getNowNanos();
    if (nowNanos >= nextScanNanos) {
      nextScanNanos = Long.MAX_VALUE;
      List<Call<?>> expired =
          findAll(
              request -> {
                boolean isExpired = nowNanos >= request.deadlineNanos - request.timeoutNanos / 32;
                nextScanNanos =
                    isExpired ? nextScanNanos : Math.min(nextScanNanos, getScanNanos(request));
                return isExpired;
              });
      expired.forEach(request -> completeAsUnknown(request, "no answer within the timeout"));
    }
  }

  /** Ends a request that will get no answer: refused if it is held here, and otherwise unknown. */
  void completeAsUnknown(Call<?> request, String cause) {
    if (request.slot == PendingRequests.NOT_IN_FLIGHT) {
      refuse(request, expiryExplainer.apply(request));
    } else if (remove(request)) {
      complete(request, new Outcome.Unknown<>(cause));
    }
  }

  void refuse(Call<?> request, Refusal refusal) {
    if (remove(request)) {
      refuseUnsent(request, refusal);
    }
  }

  /** Refuses a request that was never added. */
  void refuseUnsent(Call<?> request, Refusal refusal) {
    complete(request, new Outcome.Refused<>(refusal));
  }

  private void store(Call<?> request) {
    int index = getIndex(request.id);
    Call<?> older = ring[index];
    if (older != null) {
      displaced.put(older.id, older);
    }
    ring[index] = request;
  }

  private int getIndex(long id) {
    return (int) id & (ring.length - 1);
  }

  private static long getScanNanos(Call<?> request) {
    return request.deadlineNanos - request.timeoutNanos / 64;
  }
}
