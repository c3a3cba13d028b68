package io.kinetra.core.data.registry;

import io.kinetra.api.Owner;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.ShardTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The host's side of the registry: it claims, publishes, reclaims and releases this node's names.
 */
public final class Registrar<T extends Registration> {
  /** The claim itself, its answer and the hint for the backup. */
  private static final int MESSAGES_PER_CLAIM = 3;

  private final ClusterContext cluster;
  private final DataSender sender;
  private final TransferQueue transfers;
  private final RegistrationMap<T> registrations = new RegistrationMap<>();

  /** False only if every record is registered with this node as its primary. */
  private boolean hasRemoteState;

  public Registrar(ClusterContext cluster, DataSender sender, TransferQueue transfers) {
    this.cluster = cluster;
    this.sender = sender;
    this.transfers = transfers;
  }

  public @Nullable T find(ActorKey key) {
    return registrations.get(key);
  }

  public int getCount() {
    return registrations.size();
  }

  /** Returns a copy of all records, so that the caller may add and release while it iterates. */
  public List<T> listAll() {
    return new ArrayList<>(registrations.values());
  }

  /** Adds a record whose name this node's own directory has just granted. */
  public void addGranted(T registration, long token) {
    registration.token = token;
    registration.isRegistered = true;
    registrations.put(registration.key, registration);
  }

  /**
   * Adds a record and asks the shard's primary for its name. If {@code predecessor} is on this
   * node, its record is replaced without freeing the name.
   */
  public void claim(T registration, @Nullable Predecessor predecessor) {
    T replaced = registrations.put(registration.key, registration);
    if (replaced != null) {
      replaced.isRegistered = false;
      sendUnhint(replaced);
    }
    registration.predecessor = predecessor;
    hasRemoteState = true;
    sendClaim(registration);
  }

  /** Removes a record and frees its name; a record that was already removed is ignored. */
  public void release(Registration registration) {
    if (registrations.remove(registration.key, registration) && registration.isRegistered) {
      registration.isRegistered = false;
      sendRelease(registration.key, registration.token);
      sendUnhint(registration);
    }
  }

  /** Marks every record unregistered, to be reclaimed under the next generation. */
  public void handleGenerationEnd() {
    for (T registration : registrations.values()) {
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
    List<T> outdated = new ArrayList<>();
    for (T registration : registrations.values()) {
      boolean wasQueued = registration.isPrimaryOutdated || registration.isBackupOutdated;
      markOutdated(registration, previous);
      hasRemoteState |= registration.isRemote || !registration.isRegistered;
      if (!wasQueued && (registration.isPrimaryOutdated || registration.isBackupOutdated)) {
        outdated.add(registration);
      }
    }
    // Consecutive records of one shard share datagrams.
    outdated.sort(Comparator.comparingInt(registration -> ShardTable.getShard(registration.key)));
    outdated.forEach(registration -> transfers.add(() -> sendUpdates(registration)));
  }

  /** Accepts a grant only for the outstanding claim, so never one from a former primary. */
  public void handleGrant(int slot, WireReader reader) {
    T registration = registrations.get(ActorKey.read(reader));
    long token = reader.readVarLong();
    if (registration == null || !isAnswerToClaim(registration, slot, reader.readVarInt())) {
      return;
    }
    registration.token = token;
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
  public void handleDeny(int slot, WireReader reader) {
    T registration = registrations.get(ActorKey.read(reader));
    long token = reader.readVarLong();
    int claimView = reader.readVarInt();
    int ownerSlot = reader.readVarInt() - 1;
    long ownerToken = reader.readVarLong();
    if (registration == null || registration.token != token) {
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
              ? cluster.createOwner(ownerSlot, 0, ownerToken)
              : null;
      registration.onDenied(winner);
    }
  }

  RegistrationMap<T> getRegistrations() {
    return registrations;
  }

  private boolean isAnswerToClaim(Registration registration, int slot, int claimView) {
    return claimView != 0
        && registration.claimView == claimView
        && slot == cluster.getShards().getPrimary(ShardTable.getShard(registration.key));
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
      send(MessageType.UNHINT, registration, previousBackup);
    }
  }

  /** Sends what the current primary and backup lack; returns the approximate number of bytes. */
  private int sendUpdates(Registration registration) {
    int messageCount = 0;
    if (registration.equals(registrations.get(registration.key))) {
      int primary = cluster.getShards().getPrimary(ShardTable.getShard(registration.key));
      if (registration.isPrimaryOutdated) {
        if (registration.isRegistered) {
          send(MessageType.PUBLISH, registration, primary);
        } else {
          sendClaim(registration);
        }
        if (primary != cluster.getSelfSlot()) {
          messageCount += registration.isRegistered ? 1 : MESSAGES_PER_CLAIM;
        }
      }
      if (registration.isBackupOutdated && registration.isRemote) {
        sendHint(registration);
        messageCount++;
      }
    }
    registration.isPrimaryOutdated = false;
    registration.isBackupOutdated = false;
    return messageCount * sender.getMessage().getLength();
  }

  private void sendClaim(Registration registration) {
    registration.claimView = cluster.getView().getNumber();
    Predecessor.write(
        registration.predecessor,
        beginMessage(MessageType.CLAIM, registration.key, registration.token)
            .writeVarLong(Math.max(0, registration.evictionView)));
    sender.sendMessage(cluster.getShards().getPrimary(ShardTable.getShard(registration.key)));
  }

  private void sendHint(Registration registration) {
    int backup = cluster.getShards().findBackup(ShardTable.getShard(registration.key));
    send(MessageType.HINT, registration, backup);
  }

  private void sendUnhint(Registration registration) {
    if (registration.isRemote) {
      int backup = cluster.getShards().findBackup(ShardTable.getShard(registration.key));
      send(MessageType.UNHINT, registration, backup);
    }
  }

  private void sendRelease(ActorKey key, long token) {
    beginMessage(MessageType.RELEASE, key, token);
    sender.sendMessage(cluster.getShards().getPrimary(ShardTable.getShard(key)));
  }

  private void send(MessageType type, Registration registration, int slot) {
    if (slot >= 0) {
      beginMessage(type, registration.key, registration.token);
      sender.sendMessage(slot);
    }
  }

  private WireWriter beginMessage(MessageType type, ActorKey key, long token) {
    WireWriter writer = sender.beginMessage(type);
    key.write(writer);
    return writer.writeVarLong(token);
  }
}
