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
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
    waitingClaims = new WaitingClaims<>(time, this::tryDecide);
    ShardSweep expirySweep = new ShardSweep(time, this::removeExpiredEntries);
    departedHosts = new DepartedHosts(context, () -> expirySweep.addShards(entries.listShards()));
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
          : Resolution.UNAVAILABLE;
    }
    return canGrant(shard, key, /* isReclaim= */ false)
        ? Resolution.FREE
        : resolveDuringRebuild(key, shard);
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
    return entries.removeIf(shard, departedHosts::hasExpired);
  }

  private void giveUpEntries(List<Shard> lost) {
    Int2ObjectMap<Map<ActorKey, Entry>> entriesByShard = new Int2ObjectOpenHashMap<>();
    for (Shard shard : lost) {
      Map<ActorKey, Entry> detached = entries.detachShard(shard.index);
      if (!detached.isEmpty()) {
        entriesByShard.put(shard.index, detached);
      }
    }
    takenNames.handOver(
        lost, shard -> entriesByShard.getOrDefault(shard, Collections.emptyMap()).keySet());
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
    if (claim.predecessor() != null) {
      return tryTransfer(claim, claim.predecessor(), shard, existing);
    }
    if (existing != null && existing.hasHostIn(cluster.getView())) {
      sendDeny(key, claim.entry(), claim.claimView(), existing);
      return true;
    }
    boolean isReclaim = claim.entry().token() != 0;
    if (existing != null || !canGrant(shard, key, isReclaim)) {
      return false;
    }
    if (isReclaim) {
      boolean hadOwner = history.hadOwnerSince(key, claim.evictionView());
      if (hadOwner || !history.isCompleteSince(shard, claim.evictionView())) {
        if (!hadOwner && time.getNowNanos() - shard.acquisition.readyNanos < HISTORY_WAIT_NANOS) {
          return false;
        }
        sendDeny(key, claim.entry(), claim.claimView(), null);
        return true;
      }
    }
    grantClaim(claim);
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
