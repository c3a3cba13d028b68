package io.kinetra.core.data.registry;

import io.kinetra.api.Owner;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Predecessor;
import io.kinetra.core.wire.RegistryMessages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The host's side of the registry: it claims, publishes, reclaims and releases this node's names.
 */
public final class Registrar<T extends Registration> extends DataComponent {
  /** The claim itself, its answer and the hint for the backup. */
  private static final int MESSAGES_PER_CLAIM = 3;

  /** Consecutive records of one shard share datagrams. */
  private static final Comparator<Registration> SHARD_ORDER =
      Comparator.comparingInt(registration -> ShardTable.getShard(registration.key));

  private final TransferQueue transfers;
  private final RegistrationMap<T> registrations = new RegistrationMap<>();

  /** False only if every record is registered with this node as its primary. */
  private boolean hasRemoteState;

  public Registrar(DataContext context, TransferQueue transfers) {
    super(context);
    this.transfers = transfers;
  }

  public @Nullable T find(ActorKey key) {
    return registrations.get(key);
  }

  public int getCount() {
    return registrations.getCount();
  }

  /** Returns a copy of all records, so that the caller may add and release while it iterates. */
  public List<T> listAll() {
    return registrations.listAll();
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
    registrations.put(registration);
  }

  /**
   * Adds a record and asks the shard's primary for its name. If {@code predecessor} is on this
   * node, its record is replaced without freeing the name.
   */
  public void claim(T registration, @Nullable Predecessor predecessor) {
    T replaced = registrations.get(registration.key);
    if (replaced != null) {
      if (replaced.isRegistered && replaced.isPrimaryOutdated) {
        updatePrimary(replaced);
      }
      replaced.isRegistered = false;
      sendUnhint(replaced);
    }
    registrations.put(registration);
    registration.predecessor = predecessor;
    hasRemoteState = true;
    sendClaim(registration);
  }

  /** Removes a record and frees its name; a record that was already removed is ignored. */
  public void release(Registration registration) {
    if (registrations.remove(registration) && registration.isRegistered) {
      registration.isRegistered = false;
      sendRelease(registration.key, registration.token);
      sendUnhint(registration);
    }
  }

  /** Marks every record unregistered, to be reclaimed under the next generation. */
  public void handleGenerationEnd() {
    for (T registration : registrations.listAll()) {
      if (registration.isRegistered) {
        registration.evictionView = Registration.UNKNOWN_VIEW;
      }
      registration.isRegistered = false;
      registration.isRemote = false;
      registration.isPrimaryOutdated = false;
      registration.isBackupOutdated = false;
      registration.claimView = 0;
      hasRemoteState = true;
    }
  }

  /** Queues the records whose primary or backup differs from that in {@code previous}. */
  public void handleView(ShardTable previous, boolean hasLostShards) {
    if (!hasRemoteState && !hasLostShards) {
      return;
    }
    hasRemoteState = false;
    List<T> forPrimaries = new ArrayList<>();
    List<T> forBackups = new ArrayList<>();
    for (T registration : registrations.listAll()) {
      boolean wasPrimaryOutdated = registration.isPrimaryOutdated;
      boolean wasBackupOutdated = registration.isBackupOutdated;
      markOutdated(registration, previous);
      hasRemoteState |= registration.isRemote || !registration.isRegistered;
      if (registration.isPrimaryOutdated && !wasPrimaryOutdated) {
        forPrimaries.add(registration);
      }
      if (registration.isBackupOutdated && !wasBackupOutdated) {
        forBackups.add(registration);
      }
    }
    forPrimaries.sort(SHARD_ORDER);
    // A reclaim is granted only after the view has settled.
    forPrimaries.forEach(
        next -> transfers.add(() -> updatePrimary(next), next.isRegistered || next.token == 0));
    forBackups.sort(SHARD_ORDER);
    forBackups.forEach(next -> transfers.add(() -> updateBackup(next), false));
  }

  /** Accepts a grant only for the outstanding claim, so never one from a former primary. */
  public void handleGrant(int slot, RegistryMessages.Grant grant) {
    T registration = registrations.get(grant.key());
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
    T registration = registrations.get(deny.key());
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

  private void markOutdated(Registration registration, ShardTable previous) {
    ShardTable shards = cluster.getShards();
    int shard = ShardTable.getShard(registration.key);
    if (!shards.hasSamePrimary(shard, previous)) {
      registration.isPrimaryOutdated = true;
      registration.claimView = 0;
    }
    if (!registration.isRegistered) {
      if (registration.evictionView == Registration.UNKNOWN_VIEW) {
        registration.evictionView = cluster.getState().evictionViewNumber();
      }
      return;
    }
    boolean wasRemote = registration.isRemote;
    registration.isRemote = shards.getPrimary(shard) != cluster.getSelfSlot();
    int previousBackup = wasRemote ? previous.findBackup(shard) : -1;
    boolean isPreviousBackupPresent = shards.hasSameMember(previousBackup, previous);
    if (registration.isRemote) {
      registration.isBackupOutdated |=
          !isPreviousBackupPresent || previousBackup != shards.findBackup(shard);
    } else if (isPreviousBackupPresent) {
      send(previousBackup, new RegistryMessages.Unhint(registration.key, registration.token));
    }
  }

  /** Publishes or claims a record at its current primary; returns about how many bytes it costs. */
  private int updatePrimary(Registration registration) {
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

  private void sendRelease(ActorKey key, long token) {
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
