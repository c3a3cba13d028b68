package io.kinetra.core.data.registry;

import io.kinetra.api.Owner;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.event.RegistrationEvent;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Predecessor;
import io.kinetra.core.wire.RegistryMessages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The host's side of the registry: it claims, publishes, reclaims and releases this node's names.
 *
 * <p>A view, or the end of a generation, changes each record. Such changes are logged, and a record
 * gets those that it lacks, in order, before any other use or when a scan reaches it. The view is
 * not reported complete before that scan has ended.
 */
public final class Registrar<T extends Registration> extends DataComponent {
  /** The claim itself, its answer and the hint for the backup. */
  private static final int MESSAGES_PER_CLAIM = 3;

  /** The records of one transfer, whose cache misses overlap. */
  private static final int MAX_BATCH_SIZE = 16;

  /** Consecutive records of one shard share datagrams. */
  private static final Comparator<Registration> SHARD_ORDER =
      Comparator.comparingInt(registration -> ShardTable.getShard(registration.key));

  /**
   * The step from one table to the next, which is empty at the end of a generation.
   *
   * @param scanEndOffset the offset of the scan at which every record has had this change
   */
  private record Change(
      ShardTable previous, ShardTable next, int selfSlot, int evictionView, long scanEndOffset) {}

  private final TransferQueue transfers;
  private final RegistrationMap<T> registrations = new RegistrationMap<>();
  private final RegistrationScan<T> scan = createScan();
  private final IncrementalTask scanTask;

  /** The changes that some record may lack, oldest first. */
  private final List<Change> changes = new ArrayList<>(0);

  private short changeCount;

  // The records that changes have just made outdated, until their transfers are queued.
  private final List<Registration> forPrimaries = new ArrayList<>(0);
  private final List<Registration> forBackups = new ArrayList<>(0);

  /** False only if every record is registered with this node as its primary, or lacks a change. */
  private boolean hasRemoteState;

  public Registrar(DataContext context, TransferQueue transfers) {
    super(context);
    this.transfers = transfers;
    scanTask = new IncrementalTask(time, this::scanNextSegment);
  }

  public @Nullable T find(ActorKey key) {
    return registrations.get(key);
  }

  public int getCount() {
    return registrations.getCount();
  }

  /**
   * Returns all records, as a {@link RegistrationScan} does. An iterator copies one segment at a
   * time, so the caller may continue it in later turns, and add and release records meanwhile.
   */
  public Iterable<T> listAll() {
    return () -> createScan().startIterator();
  }

  /** Returns a pass over all records that has yet to be started. */
  public RegistrationScan<T> createScan() {
    return new RegistrationScan<>(registrations);
  }

  /**
   * Returns up to {@code count} records, which {@code seed} selects, in time proportional to that.
   */
  public List<T> listSample(int seed, int count) {
    return registrations.listSome(seed, count);
  }

  /** Adds a record whose name this node's own directory has just granted. */
  public void addGranted(T registration, long token) {
    registration.token = token;
    registration.isRegistered = true;
    registration.appliedChangeCount = changeCount;
    registrations.put(registration);
  }

  /**
   * Adds a record and asks the shard's primary for its name. If {@code predecessor} is on this
   * node, its record is replaced without freeing the name.
   */
  public void claim(T registration, @Nullable Predecessor predecessor) {
    T replaced = findCurrent(registration.key);
    if (replaced != null) {
      if (replaced.isRegistered && replaced.isPrimaryOutdated) {
        updatePrimary(replaced);
      }
      replaced.isRegistered = false;
      sendUnhint(replaced);
    }
    registration.appliedChangeCount = changeCount;
    registrations.put(registration);
    registration.predecessor = predecessor;
    if (predecessor != null && !predecessor.isInherited()) {
      events.onRegistration(
          time.getNowNanos(),
          registration.key,
          predecessor.token(),
          RegistrationEvent.RELEASE_RECEIVED);
    }
    hasRemoteState = true;
    sendClaim(registration);
  }

  /** Removes a record and frees its name; a record that was already removed is ignored. */
  public void release(Registration registration) {
    catchUp(registration);
    if (registrations.remove(registration) && registration.isRegistered) {
      registration.isRegistered = false;
      sendRelease(registration.key, registration.token);
      sendUnhint(registration);
    }
  }

  /** Unregisters every record, to be reclaimed under the next generation; see {@link #catchUp}. */
  public void handleGenerationEnd(ShardTable previous) {
    addChange(previous);
  }

  /** Queues the records whose primary or backup differs from that in {@code previous}. */
  public void handleView(ShardTable previous, boolean hasLostShards) {
    if (hasRemoteState || hasLostShards || !changes.isEmpty()) {
      addChange(previous);
    }
  }

  /** Applies the changes that {@code registration} lacks, ahead of the scan. */
  public void catchUp(Registration registration) {
    if (registration.appliedChangeCount != changeCount) {
      applyChanges(registration);
      queueTransfers();
    }
  }

  /** Accepts a grant only for the outstanding claim, so never one from a former primary. */
  public void handleGrant(int slot, RegistryMessages.Grant grant) {
    T registration = findCurrent(grant.key());
    if (registration == null || !isAnswerToClaim(registration, slot, grant.claimView())) {
      return;
    }
    registration.token = grant.token();
    registration.isRegistered = true;
    registration.claimView = 0;
    registration.predecessor = null;
    registration.isRemote = slot != cluster.getSelfSlot();
    if (registration.isRemote) {
      sendHint(registration);
    }
    registration.onGranted();
  }

  /** Handles the refusal of a claim, or the notice that a registered name has a newer owner. */
  public void handleDeny(int slot, RegistryMessages.Deny deny) {
    T registration = findCurrent(deny.key());
    int claimView = deny.claimView();
    int ownerSlot = deny.ownerSlot();
    if (registration == null || registration.token != deny.token()) {
      return;
    }
    if (claimView == 0
        ? registration.isRegistered
        : isAnswerToClaim(registration, slot, claimView)) {
      release(registration);
      if (registration.predecessor != null
          && !registration.predecessor.isInherited()
          && registration.predecessor.slot() == cluster.getSelfSlot()) {
        sendRelease(registration.key, registration.predecessor.token());
      }
      Owner winner =
          cluster.getView().isOccupied(ownerSlot)
              ? cluster.createOwner(ownerSlot, 0, deny.ownerToken())
              : null;
      registration.onDenied(winner);
    }
  }

  public RegistrationMap<T> getRegistrations() {
    return registrations;
  }

  private boolean isAnswerToClaim(Registration registration, int slot, int claimView) {
    return claimView != 0
        && registration.claimView == claimView
        && slot == cluster.getPrimary(registration.key);
  }

  private @Nullable T findCurrent(ActorKey key) {
    T registration = registrations.get(key);
    if (registration != null) {
      catchUp(registration);
    }
    return registration;
  }

  private void addChange(ShardTable previous) {
    changes.add(
        new Change(
            previous,
            cluster.getShards(),
            cluster.getSelfSlot(),
            cluster.getState().evictionViewNumber(),
            scan.getOffset() + RegistrationMap.POSITION_COUNT));
    changeCount++;
    hasRemoteState = false;
    transfers.setScanning(true);
    scan.restart();
    scanTask.start();
  }

  private int scanNextSegment() {
    int recordCount = scan.visitNext(this::applyChanges);
    queueTransfers();
    changes.removeIf(change -> change.scanEndOffset() <= scan.getOffset());
    transfers.setScanning(!changes.isEmpty());
    return recordCount;
  }

  private void applyChanges(Registration registration) {
    boolean wasPrimaryOutdated = registration.isPrimaryOutdated;
    boolean wasBackupOutdated = registration.isBackupOutdated;
    int missingCount = Short.toUnsignedInt((short) (changeCount - registration.appliedChangeCount));
    registration.appliedChangeCount = changeCount;
    // Only a record that was removed can lack a change that is no longer logged.
    for (int index = Math.max(0, changes.size() - missingCount); index < changes.size(); index++) {
      Change change = changes.get(index);
      if (change.next().equals(ShardTable.EMPTY)) {
        unregister(registration);
        wasPrimaryOutdated = false;
        wasBackupOutdated = false;
      } else {
        markOutdated(registration, change);
      }
    }
    hasRemoteState |= registration.isRemote || !registration.isRegistered;
    if (registration.isPrimaryOutdated && !wasPrimaryOutdated) {
      forPrimaries.add(registration);
    }
    if (registration.isBackupOutdated && !wasBackupOutdated) {
      forBackups.add(registration);
    }
  }

  private void queueTransfers() {
    // A reclaim is granted only after the view has settled.
    queueBatches(forPrimaries, this::updatePrimary, next -> next.isRegistered || next.token == 0);
    queueBatches(forBackups, this::updateBackup, next -> false);
  }

  /** Empties {@code records} into transfers, each of a few records of one shard. */
  private void queueBatches(
      List<Registration> records,
      ToIntFunction<Registration> update,
      Predicate<Registration> isRequired) {
    records.sort(SHARD_ORDER);
    int end = 0;
    for (int start = 0; start < records.size(); start = end) {
      Registration first = records.get(start);
      end = start + 1;
      while (end < Math.min(records.size(), start + MAX_BATCH_SIZE)
          && SHARD_ORDER.compare(first, records.get(end)) == 0
          && isRequired.test(first) == isRequired.test(records.get(end))) {
        end++;
      }
      List<Registration> batch = new ArrayList<>(records.subList(start, end));
      transfers.add(() -> updateBatch(batch, update), isRequired.test(first));
    }
    records.clear();
  }

  private int updateBatch(List<Registration> batch, ToIntFunction<Registration> update) {
    registrations.prefetchKeys(batch);
    int length = 0;
    for (Registration registration : batch) {
      length += update.applyAsInt(registration);
    }
    return length;
  }

  private static void unregister(Registration registration) {
    if (registration.isRegistered) {
      registration.evictionView = Registration.UNKNOWN_VIEW;
    }
    registration.isRegistered = false;
    registration.isRemote = false;
    registration.isPrimaryOutdated = false;
    registration.isBackupOutdated = false;
    registration.claimView = 0;
  }

  private void markOutdated(Registration registration, Change change) {
    ShardTable previous = change.previous();
    ShardTable shards = change.next();
    int shard = ShardTable.getShard(registration.key);
    if (!shards.hasSamePrimary(shard, previous)) {
      registration.isPrimaryOutdated = true;
      registration.claimView = 0;
    }
    if (!registration.isRegistered) {
      if (registration.evictionView == Registration.UNKNOWN_VIEW) {
        registration.evictionView = change.evictionView();
      }
      return;
    }
    boolean wasRemote = registration.isRemote;
    registration.isRemote = shards.getPrimary(shard) != change.selfSlot();
    int previousBackup = wasRemote ? previous.findBackup(shard) : -1;
    if (registration.isRemote) {
      registration.isBackupOutdated |=
          !shards.hasSameMember(previousBackup, previous)
              || previousBackup != shards.findBackup(shard);
    } else if (cluster.getShards().hasSameMember(previousBackup, previous)) {
      send(previousBackup, new RegistryMessages.Unhint(registration.key, registration.token));
    }
  }

  /** Publishes or claims a record at its current primary; returns about how many bytes it costs. */
  private int updatePrimary(Registration registration) {
    catchUp(registration);
    registration.isPrimaryOutdated = false;
    if (!registration.equals(registrations.get(registration.key))) {
      return 0;
    }
    int primary = cluster.getPrimary(registration.key);
    // The claim of a host's own successor is the only sign that the name is taken.
    if (registration.isRegistered || registration.predecessor != null) {
      transfers.awaitPrimary(primary);
    }
    int length =
        registration.isRegistered
            ? send(primary, new RegistryMessages.Publish(registration.key, registration.token))
            : MESSAGES_PER_CLAIM * sendClaim(registration);
    return primary == cluster.getSelfSlot() ? 0 : length;
  }

  private int updateBackup(Registration registration) {
    catchUp(registration);
    registration.isBackupOutdated = false;
    return registration.isRegistered && registration.isRemote ? sendHint(registration) : 0;
  }

  private int sendClaim(Registration registration) {
    registration.claimView = cluster.getView().getNumber();
    return send(
        cluster.getPrimary(registration.key),
        new RegistryMessages.Claim(
            registration.key,
            registration.token,
            Math.max(0, registration.evictionView),
            registration.predecessor));
  }

  private int sendHint(Registration registration) {
    return send(
        findBackup(registration), new RegistryMessages.Hint(registration.key, registration.token));
  }

  private void sendUnhint(Registration registration) {
    if (registration.isRemote) {
      send(
          findBackup(registration),
          new RegistryMessages.Unhint(registration.key, registration.token));
    }
  }

  /** Reports that the name of a stopped activation is being offered to another host. */
  public void reportOffer(Registration registration) {
    events.onRegistration(
        time.getNowNanos(), registration.key, registration.token, RegistrationEvent.RELEASE_SENT);
  }

  private void sendRelease(ActorKey key, long token) {
    events.onRegistration(time.getNowNanos(), key, token, RegistrationEvent.RELEASE_SENT);
    send(cluster.getPrimary(key), new RegistryMessages.Release(key, token));
  }

  private int findBackup(Registration registration) {
    return cluster.getShards().findBackup(ShardTable.getShard(registration.key));
  }

  /** Returns the length of {@code message}, or 0 if {@code slot} is -1. */
  private int send(int slot, DataMessage message) {
    return slot < 0 ? 0 : sender.send(slot, message);
  }
}
