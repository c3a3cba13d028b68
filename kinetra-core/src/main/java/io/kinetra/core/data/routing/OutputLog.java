package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.link.AckBarrier;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.RoutingMessages;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The output of this node that may not have been accepted yet, with the actor that it came from.
 *
 * <p>A message is accepted once it is refused or in its target's mailbox or move buffer. A link's
 * acknowledgement does not show that, because a bounce may be on its way back; the answer to a
 * {@code SYNC} does. A reply cannot bounce, so its acknowledgement suffices. Output to a removed
 * member counts until that member's lease has expired.
 *
 * <p>Sending only appends an entry. Scans drop the accepted ones and find out who still waits, so
 * an activation needs no memory for this.
 */
public final class OutputLog extends DataComponent {
  /** The source id of code outside actors. */
  static final int NODE_SOURCE = 0;

  // An entry's bits, from the highest: source id (32), shard (14), type (2) and slot (16).
  private static final int SLOT_MASK = 0xFFFF;
  private static final int TYPE_MASK = 3 << 16;
  private static final int SHARD_SHIFT = 18;
  private static final int ANSWER = 0;
  private static final int REQUEST = 1 << 16;
  private static final int ONE_WAY = 2 << 16;
  private static final int TO_REMOVED_MEMBER = 3 << 16;
  private static final long BOUNCED_ENTRY = -1;

  private static final int CACHED_SLOT_COUNT = 16;
  private static final int MIN_TRIM_COUNT = 4_096;
  private static final long TRIM_INTERVAL_NANOS = 1_000_000_000;

  /** If nobody waits, a member gets a {@code SYNC} for this many one-way messages, or in turn. */
  private static final int ONE_WAY_COUNT_PER_SYNC = 64;

  private static final int TRIM_INTERVALS_PER_SYNC = 8;

  /** Keeps scans below about a tenth of the loop's time. */
  private static final long SCAN_DELAY_NANOS_PER_ENTRY = 50;

  /** Thirty nodes that drain together must not overflow the queue of their machine's link. */
  private static final int MAX_SYNC_COUNT_PER_SCAN = 32;

  private static final long SCAN_DELAY_NANOS_PER_SYNC = 62_500;

  /** Waits for the entries of {@code source} below {@code endId}, and for its held messages. */
  private record Waiter(int source, long endId, Runnable callback) {}

  /** The held messages of a running actor from {@code startId} on, which its waiter ignores. */
  private static final class LaterMessages {
    final long startId;
    int heldCount;

    LaterMessages(long startId) {
      this.startId = startId;
    }
  }

  /** How far one member has confirmed the output to it. */
  private static final class Peer {
    long ackedId;
    long syncedId;
    long sentSyncId;
    int oneWayCount;
    long barrierId;

    /** Follows the entries below {@link #barrierId}. */
    @Nullable AckBarrier barrier;
  }

  private static final Peer UNKNOWN_PEER = new Peer();

  private final RouteTable routes;
  private final PendingRequests requests;

  /** For each entry, in ascending order: its message's id, or for an answer the latest id. */
  private final LongArrayList ids = new LongArrayList(0);

  private final LongArrayList entries = new LongArrayList(0);
  private final Int2ObjectOpenHashMap<Peer> peers = new Int2ObjectOpenHashMap<>(0);
  private final Int2IntOpenHashMap heldCounts = new Int2IntOpenHashMap(0);
  private final Int2IntOpenHashMap unsentCounts = new Int2IntOpenHashMap(0);

  private final Int2ObjectOpenHashMap<LaterMessages> laterMessagesBySource =
      new Int2ObjectOpenHashMap<>(0);

  /** The lower halves of the one-way messages among the first {@link #indexedCount} entries. */
  private final IntOpenHashSet oneWayTargets = new IntOpenHashSet(0);

  /** For each shard, the next id when one of its one-way messages was last given up. */
  private final Int2LongOpenHashMap lossIdsByShard = new Int2LongOpenHashMap(0);

  // What one pass over the entries has found out about their members, by the slot's residue.
  private final int[] cachedSlots = new int[CACHED_SLOT_COUNT];
  private final long[] cachedSyncedIds = new long[CACHED_SLOT_COUNT];
  private final long[] cachedAckedIds = new long[CACHED_SLOT_COUNT];

  private int indexedCount;
  private List<Waiter> waiters = new ArrayList<>(0);
  private int trimCount = MIN_TRIM_COUNT;
  private long nextTrimNanos = Long.MIN_VALUE;
  private int syncTurn;
  private long nextScanNanos = Long.MIN_VALUE;
  private boolean isScanScheduled;
  private boolean isLeaving;

  OutputLog(DataContext context, RouteTable routes, PendingRequests requests) {
    super(context);
    this.routes = routes;
    this.requests = requests;
  }

  /** Two actors with the same id only wait for each other's output. */
  static int getSourceId(@Nullable ActorKey source) {
    return source == null ? NODE_SOURCE : source.hashCode() | 1;
  }

  /** Adds a reply or an update that {@code source} has just sent to {@code slot}. */
  public void addAnswer(@Nullable ActorKey source, int slot) {
    if (!sender.canDeliverDirectly(slot)) {
      add(routes.peekId() - 1, getSourceId(source), ANSWER | slot);
    }
  }

  /**
   * Runs {@code callback} once the output so far of a running actor has been accepted or sent
   * again.
   */
  public void awaitEarlierOutput(ActorKey source, Runnable callback) {
    Waiter waiter = new Waiter(getSourceId(source), routes.allocateId(), callback);
    waiters.add(waiter);
    laterMessagesBySource.put(waiter.source(), new LaterMessages(waiter.endId()));
    scheduleScan();
  }

  /**
   * Runs {@code callback} once all output of {@code source} is accepted, unless this generation
   * ends first.
   */
  public void awaitAllOutput(@Nullable ActorKey source, Runnable callback) {
    waiters.add(new Waiter(getSourceId(source), Long.MAX_VALUE, callback));
    scheduleScan();
  }

  /**
   * Refuses further messages and tells every member to stop sending. {@code callback} runs once
   * they have, and the messages from outside actors are accepted.
   */
  public void startLeaving(Runnable callback) {
    isLeaving = true;
    for (int slot = 0; slot < cluster.getView().getSlotCount(); slot++) {
      if (cluster.getView().isOccupied(slot) && slot != cluster.getSelfSlot()) {
        add(routes.allocateId(), NODE_SOURCE, ONE_WAY | slot); // Only a SYNC confirms this type.
      }
    }
    awaitAllOutput(null, callback);
  }

  /** Adds an entry that {@code slot} has accepted once it has everything sent to it so far. */
  void addMarker(int slot) {
    add(routes.allocateId(), getMarkerSourceId(slot), ONE_WAY | slot);
    scheduleScan();
  }

  /**
   * Runs {@code callback} once the member in {@code slot} has answered a new {@code SYNC}, or is
   * removed.
   */
  public void probeMember(int slot, Runnable callback) {
    waiters.add(new Waiter(getMarkerSourceId(slot), routes.peekId() + 1, callback));
    addMarker(slot);
  }

  void awaitMarkers(int slot, Runnable callback) {
    waiters.add(new Waiter(getMarkerSourceId(slot), Long.MAX_VALUE, callback));
  }

  public boolean isLeaving() {
    return isLeaving;
  }

  /**
   * Adds a message that was just sent to {@code slot}, unless this node has accepted it at once.
   */
  void addMessage(int source, int slot, Envelope envelope) {
    boolean isOneWay = envelope.type() == DataMessageType.TELL;
    // A leaving node waits for the outcomes of its own requests.
    if ((isOneWay || source != NODE_SOURCE) && !sender.canDeliverDirectly(slot)) {
      add(envelope.id(), source, isOneWay ? getOneWayTarget(slot, envelope.key()) : REQUEST | slot);
    }
  }

  /** Removes the message with {@code id}, which has bounced, and returns its source id. */
  int removeMessage(long id) {
    int index = LongArrays.binarySearch(ids.elements(), 0, ids.size(), id);
    while (index > 0 && ids.getLong(index - 1) == id) {
      index--;
    }
    for (; index >= 0 && index < ids.size() && ids.getLong(index) == id; index++) {
      if ((entries.getLong(index) & TYPE_MASK) != ANSWER) {
        return getSource(entries.set(index, BOUNCED_ENTRY));
      }
    }
    return NODE_SOURCE;
  }

  /** Counts the unsent updates of {@code source}, for which only {@link #awaitAllOutput} waits. */
  void addUnsentCount(int source, int delta) {
    if (unsentCounts.addTo(source, delta) + delta == 0) {
      unsentCounts.remove(source);
      scheduleScan();
    }
  }

  /** Counts the messages of {@code source} that wait here for a new route. */
  void addHeldCount(int source, Envelope message, int delta) {
    int count = heldCounts.addTo(source, delta) + delta;
    LaterMessages later = laterMessagesBySource.get(source);
    if (later != null && message.firstId() >= later.startId) {
      later.heldCount += delta;
    } else if (later != null && count == later.heldCount) {
      scheduleScan();
    }
    if (count == 0) {
      heldCounts.remove(source);
      scheduleScan();
    }
  }

  /** Returns whether {@code slot} may yet return a one-way message for the shard of {@code key}. */
  boolean hasOneWayMessage(int slot, ActorKey key) {
    for (; indexedCount < entries.size(); indexedCount++) {
      long entry = entries.getLong(indexedCount);
      if ((entry & TYPE_MASK) == ONE_WAY && getSource(entry) != getMarkerSourceId(getSlot(entry))) {
        oneWayTargets.add((int) entry);
      }
    }
    return oneWayTargets.contains(getOneWayTarget(slot, key));
  }

  /** Returns a number that is at most the id of the next message, and above all earlier ones. */
  public long getNextMessageId() {
    return routes.peekId();
  }

  /**
   * Returns whether a one-way message of the node to the shard of {@code key}, with an id from
   * {@code firstId} on, may have reached no host although a later lookup was answered.
   */
  public boolean mayHaveLostOneWayMessage(ActorKey key, long firstId) {
    return lossIdsByShard.get(ShardTable.getShard(key)) > firstId
        || (routes.getFlags(key) == Envelope.OVERTAKING
            && IntStream.range(0, cluster.getView().getSlotCount())
                .anyMatch(slot -> hasOneWayMessage(slot, key) && cluster.isUnresponsive(slot)));
  }

  /** Records that a one-way message for {@code shard} was dropped, or is no longer waited for. */
  void noteOneWayLoss(int shard) {
    lossIdsByShard.put(shard, routes.peekId());
  }

  /** Asks a leaving member to confirm the node's one-way messages, which else count as lost. */
  void syncNodeMessages(int slot) {
    if (entries.longStream().anyMatch(entry -> isNodeOneWay(entry) && getSlot(entry) == slot)) {
      sendSync(slot);
    }
  }

  void handleSynced(int slot, long id) {
    Peer peer = peers.get(slot);
    if (peer != null) {
      peer.syncedId = Math.max(peer.syncedId, id);
      scheduleScan();
    }
  }

  void handleView(ShardTable previous) {
    IntPredicate isRemoved = slot -> !cluster.getShards().hasSameMember(slot, previous);
    // A barrier also completes when its link is dropped.
    peers.forEach((slot, peer) -> peer.barrier = isRemoved.test(slot) ? null : peer.barrier);
    removeAccepted(slot -> false);
    peers.keySet().removeIf(isRemoved);
    entries
        .longStream()
        .filter(entry -> isNodeOneWay(entry) && isRemoved.test(getSlot(entry)))
        .forEach(entry -> noteOneWayLoss((int) entry >>> SHARD_SHIFT));
    entries.replaceAll(
        (long entry) -> isRemoved.test(getSlot(entry)) ? entry | TO_REMOVED_MEMBER : entry);
    if (!cluster.getState().isMember()) {
      waiters.clear();
      laterMessagesBySource.clear();
      isLeaving = false;
    } else if (cluster.isDraining() && !isLeaving) {
      // A joiner assumes that it has missed this node's last exchange.
      cluster
          .getView()
          .listSlots(slot -> !cluster.getShards().hasSameMember(slot, previous))
          .forEach(this::sendSync);
    }
    scheduleScan();
    time.scheduleAt(cluster.getState().fenceNanos(), this::scheduleScan);
  }

  /** Bounds the log by asking, without urgency, for the confirmation of what it holds. */
  void trimIfDue() {
    boolean isIntervalOver = time.getNowNanos() >= nextTrimNanos;
    if (!isIntervalOver && entries.size() < trimCount) {
      return;
    }
    nextTrimNanos = isIntervalOver ? time.getNowNanos() + TRIM_INTERVAL_NANOS : nextTrimNanos;
    syncTurn = (syncTurn + (isIntervalOver ? 1 : 0)) % TRIM_INTERVALS_PER_SYNC;
    removeAccepted(links::isAcknowledged);
    long barrierId = entries.isEmpty() ? 0 : routes.allocateId();
    for (int index = 0; index < entries.size(); index++) {
      int slot = getSlot(entries.getLong(index));
      long type = entries.getLong(index) & TYPE_MASK;
      Peer peer = getPeer(slot);
      if (type == ONE_WAY) {
        boolean isInTurn = isIntervalOver && slot % TRIM_INTERVALS_PER_SYNC == syncTurn;
        if (peer.sentSyncId <= peer.syncedId
            && (++peer.oneWayCount >= ONE_WAY_COUNT_PER_SYNC || isInTurn)) {
          sendSync(slot);
        }
      } else if (peer.barrier == null && type != TO_REMOVED_MEMBER) {
        peer.barrierId = barrierId;
        peer.barrier = links.createBarrier(slot, /* isUrgent= */ false);
      }
    }
    trimCount = entries.size() + Math.max(MIN_TRIM_COUNT, entries.size() / 2);
    ids.trim(4 * trimCount);
    entries.trim(4 * trimCount);
    scheduleScan();
  }

  private void add(long id, int source, int target) {
    ids.add(id);
    entries.add((long) source << Integer.SIZE | Integer.toUnsignedLong(target));
  }

  private void removeAccepted(IntPredicate isAcknowledged) {
    for (Peer peer : peers.values()) {
      peer.oneWayCount = 0;
      if (peer.barrier != null && peer.barrier.isComplete()) {
        peer.ackedId = peer.barrierId;
        peer.barrier = null;
      }
    }
    int count = 0;
    long[] idArray = ids.elements();
    long[] entryArray = entries.elements();
    Arrays.fill(cachedSlots, -1);
    for (int index = 0, size = entries.size(); index < size; index++) {
      if (!isAccepted(idArray[index], entryArray[index], isAcknowledged)) {
        idArray[count] = idArray[index];
        entryArray[count++] = entryArray[index];
      }
    }
    ids.size(count);
    entries.size(count);
    oneWayTargets.clear();
    indexedCount = 0;
    if (count == 0) {
      peers.clear();
    }
  }

  private boolean isAccepted(long id, long entry, IntPredicate isAcknowledged) {
    long type = entry & TYPE_MASK;
    if (type == TO_REMOVED_MEMBER) {
      return entry == BOUNCED_ENTRY
          || (cluster.getState().isMember()
              && time.getNowNanos() >= cluster.getState().fenceNanos());
    }
    int slot = getSlot(entry);
    int index = slot % CACHED_SLOT_COUNT;
    if (cachedSlots[index] != slot) {
      Peer peer = peers.getOrDefault(slot, UNKNOWN_PEER);
      cachedSlots[index] = slot;
      cachedSyncedIds[index] = peer.syncedId;
      cachedAckedIds[index] = isAcknowledged.test(slot) ? Long.MAX_VALUE : peer.ackedId;
    }
    // A request that has its outcome is not sent again if it bounces.
    return id < cachedSyncedIds[index]
        || (id < cachedAckedIds[index]
            && (type == ANSWER || (type == REQUEST && requests.find(id) == null)));
  }

  private void scheduleScan() {
    if (!isScanScheduled && !waiters.isEmpty()) {
      isScanScheduled = true;
      time.scheduleAt(Math.max(nextScanNanos, time.getNowNanos()), this::scan);
    }
  }

  /** Runs the waiters that are done, and sends the {@code SYNC}s that the others need. */
  private void scan() {
    long delayNanos = SCAN_DELAY_NANOS_PER_ENTRY * (entries.size() + 10L * waiters.size());
    Int2LongOpenHashMap oldestIds = new Int2LongOpenHashMap(waiters.size());
    oldestIds.defaultReturnValue(Long.MAX_VALUE);
    Int2LongOpenHashMap endIds = new Int2LongOpenHashMap(waiters.size());
    waiters.forEach(waiter -> endIds.mergeLong(waiter.source(), waiter.endId(), Math::max));
    if (entries.longStream().anyMatch(entry -> endIds.containsKey(getSource(entry)))) {
      removeAccepted(links::isAcknowledged);
    }
    int syncCount = 0;
    for (int index = entries.size() - 1; index >= 0; index--) {
      long entry = entries.getLong(index);
      if (ids.getLong(index) < endIds.get(getSource(entry))) {
        oldestIds.put(getSource(entry), ids.getLong(index));
        if ((entry & TYPE_MASK) != TO_REMOVED_MEMBER
            && getPeer(getSlot(entry)).sentSyncId <= ids.getLong(index)
            && syncCount < MAX_SYNC_COUNT_PER_SCAN) {
          syncCount++;
          sendSync(getSlot(entry));
        }
      }
    }
    nextScanNanos = time.getNowNanos() + delayNanos + SCAN_DELAY_NANOS_PER_SYNC * syncCount;
    isScanScheduled = false;
    if (syncCount == MAX_SYNC_COUNT_PER_SCAN) {
      scheduleScan();
    }
    List<Waiter> scanned = waiters;
    waiters = new ArrayList<>(0);
    for (Waiter waiter : scanned) {
      long oldestId = oldestIds.get(waiter.source());
      LaterMessages later = laterMessagesBySource.get(waiter.source());
      later = later != null && later.startId == waiter.endId() ? later : null;
      if (heldCounts.get(waiter.source()) > (later == null ? 0 : later.heldCount)
          || (waiter.endId() == Long.MAX_VALUE && unsentCounts.containsKey(waiter.source()))
          || oldestId < waiter.endId()) {
        waiters.add(waiter);
      } else {
        if (later != null) {
          laterMessagesBySource.remove(waiter.source());
        }
        waiter.callback().run();
      }
    }
  }

  private void sendSync(int slot) {
    long id = routes.allocateId();
    getPeer(slot).sentSyncId = id;
    sender.send(slot, new RoutingMessages.Sync(id, isLeaving));
  }

  private Peer getPeer(int slot) {
    return peers.computeIfAbsent(slot, unused -> new Peer());
  }

  /** The source ids of actors are odd. */
  private static int getMarkerSourceId(int slot) {
    return 2 * (slot + 1);
  }

  private static int getOneWayTarget(int slot, ActorKey key) {
    return ShardTable.getShard(key) << SHARD_SHIFT | ONE_WAY | slot;
  }

  private static boolean isNodeOneWay(long entry) {
    return (entry & TYPE_MASK) == ONE_WAY && getSource(entry) == NODE_SOURCE;
  }

  private static int getSource(long entry) {
    return (int) (entry >> Integer.SIZE);
  }

  private static int getSlot(long entry) {
    return (int) entry & SLOT_MASK;
  }
}
