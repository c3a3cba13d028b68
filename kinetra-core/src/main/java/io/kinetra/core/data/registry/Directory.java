package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.ShardedMap;
import io.kinetra.core.data.registry.OwnedShards.Shard;
import io.kinetra.core.event.RegistrationEvent;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Predecessor;
import io.kinetra.core.wire.RegistryMessages;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The primary's side of the registry. It grants a name that has no entry if its shard is ready, or
 * if the former primary has reported it free. The entry of an evicted host stays until that host's
 * lease has certainly expired.
 */
public final class Directory extends DataComponent {
  /** A caller retries instead of being refused if the wait is expected to be this short. */
  private static final long MAX_RETRY_WAIT_NANOS = 250_000_000;

  private static final long MAX_SETTLE_WAIT_NANOS = 1_000_000_000;

  /** How long a ready shard waits for grant history that other primaries still forward. */
  private static final long HISTORY_WAIT_NANOS = 3_000_000_000L;

  /** A request for a name; {@code entry} has token 0 unless it is a reclaim. */
  private record Claim(
      ActorKey key,
      Entry entry,
      int claimView,
      int evictionView,
      @Nullable Predecessor predecessor) {}

  private final OwnedShards shards;
  private final GrantHistory history;
  private final HintStore hints;
  private final TakenNames takenNames;
  private final ReservedNames reservedNames;
  private final FencingTokens tokens;
  private final DepartedHosts departedHosts;
  private final WaitingClaims<Claim> waitingClaims;

  /** It may still hold expired entries, so it is read through {@link #findEntry}. */
  private final ShardedMap<Entry> entries = new ShardedMap<>();

  public Directory(DataContext context, TransferQueue transfers) {
    super(context);
    tokens = new FencingTokens(cluster, new TokenFloor(output));
    shards = new OwnedShards(context);
    history = new GrantHistory(context, shards, transfers);
    hints = new HintStore(context, shards);
    takenNames = new TakenNames(context, shards, transfers);
    reservedNames = new ReservedNames(cluster);
    waitingClaims = new WaitingClaims<>(time, this::tryDecide);
    ShardSweep expirySweep = new ShardSweep(time, this::removeExpiredEntries);
    departedHosts =
        new DepartedHosts(
            context,
            () -> {
              expirySweep.addShards(entries.listShards());
              if (!reservedNames.isEmpty()) {
                expirySweep.addShards(reservedNames.listShards());
                waitingClaims.retryAll();
              }
            });
  }

  public int getEntryCount() {
    return entries.getCount();
  }

  /** Tells where a message for {@code key}, which has no activation here, should go. */
  public Resolution resolve(ActorKey key) {
    Shard shard = shards.find(ShardTable.getShard(key));
    if (shard == null) {
      return Resolution.redirectTo(hints.findHost(key));
    }
    Entry entry = findEntry(key);
    if (entry != null) {
      return entry.hasHostIn(cluster.getView())
          ? Resolution.redirectTo(entry.slot())
          : resolveDuringFailover();
    }
    // A returning host reserves names whose successors have yet to publish their entries.
    if (!canGrant(shard, key, /* isReclaim= */ false)) {
      return resolveDuringRebuild(key, shard);
    }
    return reservedNames.isReserved(key) ? resolveDuringFailover() : Resolution.FREE;
  }

  /** Grants this node a name that {@link #resolve} has just reported free; returns its token. */
  public long grantLocally(ActorKey key) {
    return grant(key, cluster.getSelfSlot(), 0);
  }

  /** Sends this node's callers of {@code key} to the member in {@code slot} for a short time. */
  public void addMoveHint(ActorKey key, int slot) {
    hints.addMove(key, slot);
  }

  public void removeMoveHint(ActorKey key) {
    hints.removeMove(key);
  }

  /** Handles a message from a host or a former primary. */
  public void handleMessage(int slot, int senderView, DataMessage message) {
    if (message instanceof RegistryMessages.HandOff handOff) {
      history.handleHandOff(handOff);
    } else if (message instanceof RegistryMessages.TakenHashes hashes) {
      takenNames.handleMessage(slot, hashes);
      waitingClaims.retryAll();
    } else {
      handleEntryMessage(slot, senderView, (RegistryMessages.EntryMessage) message);
    }
  }

  public void handleGenerationEnd() {
    shards.clear();
    history.clear();
    hints.clear();
    takenNames.removeObsolete();
    entries.clear();
    reservedNames.clear();
    departedHosts.clear();
    waitingClaims.clear();
  }

  /** Acquires and gives up shards; returns whether any was given up. */
  public boolean handleView(ShardTable previous) {
    tokens.handleView();
    history.discardExpired();
    List<Shard> lost = shards.handleView(previous);
    history.handleView(lost, previous.getView().getMemberCount() == 0);
    if (!lost.isEmpty()) {
      giveUpEntries(lost);
    }
    departedHosts.handleView(previous);
    hints.handleView(previous);
    return !lost.isEmpty();
  }

  public void handleSettledView() {
    if (shards.handleSettledView()) {
      departedHosts.handleSettledView();
      hints.removeUnneededShards();
      waitingClaims.retryAll();
    }
    takenNames.removeObsolete();
  }

  /** Returns whether {@code key}, which has no entry, is certainly free. */
  private boolean canGrant(Shard shard, ActorKey key, boolean isReclaim) {
    return (shard.isReady(time.getNowNanos()) || (!isReclaim && takenNames.wasFree(key)))
        && tokens.canIssue();
  }

  /** The names of a process that has ended wait only for a view to settle, so callers retry. */
  private Resolution resolveDuringFailover() {
    return cluster.isFailingOverAtOnce()
        ? Resolution.redirectTo(cluster.getSelfSlot())
        : Resolution.UNAVAILABLE;
  }

  private Resolution resolveDuringRebuild(ActorKey key, Shard shard) {
    long nowNanos = time.getNowNanos();
    boolean isWaitShort;
    if (shard.acquisition.isSettled()) {
      isWaitShort = shard.acquisition.readyNanos - nowNanos <= MAX_RETRY_WAIT_NANOS;
    } else {
      int host = hints.findHost(key);
      if (host >= 0) {
        return Resolution.redirectTo(host);
      }
      if (cluster.getView().isOccupied(shard.formerPrimary)
          && !cluster.isUnresponsive(shard.formerPrimary)) {
        return Resolution.redirectTo(shard.formerPrimary);
      }
      isWaitShort = nowNanos - shard.acquisition.startNanos <= MAX_SETTLE_WAIT_NANOS;
    }
    return isWaitShort ? Resolution.redirectTo(cluster.getSelfSlot()) : Resolution.UNAVAILABLE;
  }

  private @Nullable Entry findEntry(ActorKey key) {
    Entry entry = entries.get(key);
    return entry == null || departedHosts.hasExpired(entry) ? null : entry;
  }

  private int removeExpiredEntries(int shard) {
    return entries.removeIf(shard, departedHosts::hasExpired) + reservedNames.removeExpired(shard);
  }

  private void giveUpEntries(List<Shard> lost) {
    Int2ObjectMap<Map<ActorKey, Entry>> entriesByShard = new Int2ObjectOpenHashMap<>();
    Int2ObjectMap<Collection<ActorKey>> takenByShard = new Int2ObjectOpenHashMap<>();
    for (Shard shard : lost) {
      Map<ActorKey, Entry> detached = entries.detachShard(shard.index);
      if (!detached.isEmpty()) {
        entriesByShard.put(shard.index, detached);
        takenByShard.put(shard.index, detached.keySet());
      }
      Set<ActorKey> reserved = reservedNames.detachShard(shard.index);
      if (!reserved.isEmpty()) {
        takenByShard.put(
            shard.index, Stream.concat(detached.keySet().stream(), reserved.stream()).toList());
      }
    }
    takenNames.handOver(lost, shard -> takenByShard.getOrDefault(shard, List.of()));
    if (!entriesByShard.isEmpty()) {
      hints.addLostEntries(entriesByShard);
    }
  }

  private void handleEntryMessage(int slot, int senderView, RegistryMessages.EntryMessage message) {
    ActorKey key = message.key();
    Entry entry = new Entry(slot, cluster.getView().getGeneration(slot), message.token());
    if (message instanceof RegistryMessages.Hint) {
      hints.add(key, entry);
    } else if (message instanceof RegistryMessages.Unhint) {
      hints.remove(key, entry);
    } else if (message instanceof RegistryMessages.Claim claim) {
      handleClaim(new Claim(key, entry, senderView, claim.evictionView(), claim.predecessor()));
    } else if (shards.findOwnedSince(ShardTable.getShard(key), senderView) == null) {
      // A sender that has yet to see a change of this shard's primary repeats itself when it does.
      return;
    } else if (message instanceof RegistryMessages.Publish) {
      handlePublish(key, entry);
    } else if (message instanceof RegistryMessages.Reserve reservation) {
      reservedNames.add(key, entry, reservation.rank());
      departedHosts.addEntry(entry);
      if (reservation.isTakeover()) {
        history.addTakeover(key);
      }
    } else if (message instanceof RegistryMessages.Unreserve) {
      reservedNames.remove(key, entry);
    } else if (message instanceof RegistryMessages.LowerReservation lowering) {
      reservedNames.removeAbove(key, entry, lowering.maxRank());
    } else if (entries.remove(key, entry)) {
      events.onRegistration(
          time.getNowNanos(), key, entry.token(), RegistrationEvent.RELEASE_RECEIVED);
      history.addOwnership(key);
    }
  }

  private void handleClaim(Claim claim) {
    if (!tryDecide(claim)) {
      waitingClaims.add(claim);
    }
  }

  /** Two hosts publish one name during a migration, or after a split under {@code available}. */
  private void handlePublish(ActorKey key, Entry entry) {
    Entry existing = findEntry(key);
    if (existing != null && existing.token() >= entry.token()) {
      if (!existing.equals(entry)) {
        sendDeny(key, entry, 0, existing);
      }
      return;
    }
    putEntry(key, entry);
    if (existing != null && existing.hasHostIn(cluster.getView())) {
      sendDeny(key, existing, 0, entry);
    }
  }

  /** Answers or discards {@code claim}; returns false if it has to wait. */
  private boolean tryDecide(Claim claim) {
    ActorKey key = claim.key();
    Shard shard = shards.findOwnedSince(ShardTable.getShard(key), claim.claimView());
    if (shard == null || !claim.entry().hasHostIn(cluster.getView())) {
      return true;
    }
    Entry existing = findEntry(key);
    Predecessor predecessor = claim.predecessor();
    if (predecessor != null && !predecessor.isInherited()) {
      return tryTransfer(claim, predecessor, shard, existing);
    }
    int proofView = predecessor == null ? 0 : predecessor.offerViewNumber();
    if (proofView != 0 && history.hadTakeoverSince(key, proofView)) {
      sendDeny(key, claim.entry(), claim.claimView(), null);
      return true;
    }
    long rank = predecessor == null ? 0 : predecessor.rank();
    Entry winner = findWinner(key, existing, predecessor == null ? 0 : predecessor.token(), rank);
    if (winner != null) {
      return tryDenyFor(claim, shard, proofView, winner);
    }
    boolean isReclaim = claim.entry().token() != 0;
    if (existing != null
        || !canGrant(shard, key, isReclaim || predecessor != null)
        || (rank != 0 && cluster.getState().settledViewNumber() < claim.claimView())) {
      return false;
    }
    if (isReclaim) {
      int view = claim.evictionView();
      return tryGrantOnProof(claim, shard, view, history.hadOwnerSince(key, view));
    }
    if (proofView != 0) {
      return tryGrantOnProof(claim, shard, proofView, /* isRecorded= */ false);
    }
    grantClaim(claim);
    return true;
  }

  /** A denial that names the {@code winner} also counts as the proof for {@code proofView}. */
  private boolean tryDenyFor(Claim claim, Shard shard, int proofView, Entry winner) {
    if (proofView != 0 && !history.isCompleteSince(shard, proofView)) {
      return tryGrantOnProof(claim, shard, proofView, /* isRecorded= */ false);
    }
    sendDeny(claim.key(), claim.entry(), claim.claimView(), winner);
    return true;
  }

  /** A copy with a {@code rank} learns of a newer one even while the name has an owner. */
  private @Nullable Entry findWinner(
      ActorKey key, @Nullable Entry existing, long token, long rank) {
    Entry holder = reservedNames.findHolderAbove(key, token, rank);
    boolean hasOwner = existing != null && existing.hasHostIn(cluster.getView());
    return hasOwner && (rank == 0 || holder == null) ? existing : holder;
  }

  /** Grants {@code claim} only if the history is complete since {@code viewNumber}, and silent. */
  private boolean tryGrantOnProof(Claim claim, Shard shard, int viewNumber, boolean isRecorded) {
    if (!isRecorded && history.isCompleteSince(shard, viewNumber)) {
      grantClaim(claim);
    } else if (!isRecorded
        && time.getNowNanos() - shard.acquisition.readyNanos < HISTORY_WAIT_NANOS) {
      return false;
    } else {
      sendDeny(claim.key(), claim.entry(), claim.claimView(), null);
    }
    return true;
  }

  /** Decides a claim on the name of a stopped activation; returns false if it has to wait. */
  private boolean tryTransfer(
      Claim claim, Predecessor predecessor, Shard shard, @Nullable Entry existing) {
    Entry previous = new Entry(predecessor.slot(), predecessor.generation(), predecessor.token());
    boolean isCurrent = previous.equals(existing);
    boolean isAllowed;
    if (predecessor.offerViewNumber() != 0) {
      // A grant to the evicted target would have replaced the entry.
      isAllowed =
          isCurrent
              && shard.acquisition.viewNumber <= predecessor.offerViewNumber()
              && !shard.hasEarlyTransfer;
    } else {
      isAllowed =
          isCurrent
              || (previous.hasHostIn(cluster.getView())
                  && (existing == null || existing.token() < previous.token()));
    }
    if (!isAllowed) {
      sendDeny(claim.key(), claim.entry(), claim.claimView(), existing);
      return true;
    }
    if (!isCurrent) {
      shard.hasEarlyTransfer = true;
      handlePublish(claim.key(), previous);
    }
    if (!tokens.canIssue()) {
      return false;
    }

    grantClaim(claim);
    return true;
  }

  private void grantClaim(Claim claim) {
    long token = grant(claim.key(), claim.entry().slot(), claim.entry().token());
    sender.send(
        claim.entry().slot(), new RegistryMessages.Grant(claim.key(), token, claim.claimView()));
  }

  /** Adds an entry. A reclaim keeps its token and is no new owner, so it is not recorded. */
  private long grant(ActorKey key, int slot, long reclaimedToken) {
    long token = reclaimedToken;
    if (token == 0) {
      token = tokens.issue();
      events.onRegistration(time.getNowNanos(), key, token, RegistrationEvent.GRANTED);
      history.addOwnership(key);
    }
    putEntry(key, new Entry(slot, cluster.getView().getGeneration(slot), token));
    return token;
  }

  private void putEntry(ActorKey key, Entry entry) {
    entries.put(key, entry);
    departedHosts.addEntry(entry);
  }

  private void sendDeny(ActorKey key, Entry loser, int claimView, @Nullable Entry winner) {
    int ownerSlot = winner != null && winner.hasHostIn(cluster.getView()) ? winner.slot() : -1;
    long ownerToken = winner == null ? 0 : winner.token();
    sender.send(
        loser.slot(),
        new RegistryMessages.Deny(key, loser.token(), claimView, ownerSlot, ownerToken));
  }
}
