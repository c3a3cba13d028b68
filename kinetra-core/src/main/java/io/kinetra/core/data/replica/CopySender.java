package io.kinetra.core.data.replica;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.model.AckLevel;
import io.kinetra.core.model.BackupPair;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.CopyMessages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The host's side of the copying: it keeps each name's newest record on its pair of backups, and
 * that pair whole. It forgets everything at the end of a generation.
 */
public final class CopySender extends DataComponent {
  /** Every round trip to a holder since {@code startNanos} has been too slow for a request. */
  public record Outage(long startNanos, long roundTripNanos) {}

  private final HostedCopies copies;
  private List<String> kindNames = List.of();
  long urgentCount;
  private int omittedCount;
  private BooleanSupplier isStoreComplete = () -> false;

  /** Null unless this node is a member under wire version 6, and has a replicated kind. */
  private @Nullable PairChanger changer;

  /** The last result of {@link #doHeirsAskStore} in the generation that has ended. */
  private boolean didHeirsAskStore = true;

  CopySender(DataContext context) {
    super(context);
    copies = new HostedCopies(context, this::handleSweepEnd);
  }

  /**
   * Makes this node keep a pair. Call it once.
   *
   * @param replicatedKindNames its replicated kinds; it keeps no pair unless it hosts one
   * @param hasStoredAll whether the store has every confirmed record. It is polled while {@link
   *     #isStoreRequired}, until the backups can be withdrawn
   */
  public void enable(List<String> replicatedKindNames, BooleanSupplier hasStoredAll) {
    kindNames = List.copyOf(replicatedKindNames);
    isStoreComplete = hasStoredAll;
    handleView();
  }

  /** Returns whether this node is a member that hosts a replicated kind. */
  public boolean isEnabled() {
    return !kindNames.isEmpty()
        && cluster.getState().isMember()
        && !listHostedKindNames().isEmpty();
  }

  /**
   * Copies {@code record}, unless the name has one that is as new. A newer one may overtake it.
   *
   * @param listener replaces the name's earlier listener
   */
  public void write(ActorKey key, ReplicaRecord record, CopyListener listener) {
    write(key, record, listener, /* isUrgent= */ false);
  }

  /** The same; {@code isUrgent} tells whether a reply waits for the confirmation. */
  public void write(ActorKey key, ReplicaRecord record, CopyListener listener, boolean isUrgent) {
    urgentCount += isUrgent ? 1 : 0;
    if (record.state().length > ReplicaRecord.MAX_STATE_LENGTH
        || record.metadata().length > ReplicaRecord.MAX_METADATA_LENGTH) {
      time.defer(() -> listener.onRefused(key, record, CopyRefusal.TOO_LARGE));
    } else if (cluster.getState().isMember()) {
      copies.write(key, record, listener, isUrgent);
    }
  }

  /**
   * Forgets a name here and at the holders, once every holder has acknowledged its last record. It
   * does nothing if that record has a higher token, and a later write cancels it.
   */
  public void retire(ActorKey key, long token) {
    copies.retire(key, token);
  }

  /** Counts, for the status, the names whose records omit their state after a refusal. */
  public void addOmittedCount(int delta) {
    omittedCount += delta;
  }

  /** Returns the newest record of {@code key} whose confirmation was reported, or null. */
  public @Nullable ReplicaRecord findConfirmed(ActorKey key) {
    return copies.findConfirmed(key);
  }

  /** Returns whether the pair or the next pair is empty, so that a record also needs the store. */
  public boolean isStoreRequired() {
    return changer == null || isStoreOnly() || changer.getJointPair().isEmpty();
  }

  /** Also returns true if a holder could not start an actor of the kind with {@code kindId}. */
  public boolean isStoreRequired(int kindId) {
    return isStoreRequired() || getUnhostedKinds().contains(kindId);
  }

  /**
   * Returns a number for each attempt to withdraw a whole pair until it is requested, or else 0.
   */
  public int getWithdrawalNumber() {
    return changer == null ? 0 : changer.getWithdrawalNumber();
  }

  /**
   * While a whole pair is being withdrawn, its copies confirm until the store has answered a write.
   * Completing the row in an outage would stop the actor for all of it.
   */
  public boolean needsStoreProbe(int kindId, int probedWithdrawalNumber) {
    int number = getWithdrawalNumber();
    return number != 0 && number != probedWithdrawalNumber && !getUnhostedKinds().contains(kindId);
  }

  /** Returns whether the store need not be asked yet, because the first pair is on its way. */
  public boolean isAwaitingFirstPair() {
    return changer != null && changer.isAwaitingFirstPair();
  }

  /** Returns whether this host's own links delay its confirmations, as far as it can tell. */
  public boolean isDelayed() {
    return changer != null && changer.getDelays().isLastinglyLate() && !isStoreOnly();
  }

  /** Returns the outage if that delay makes replicated requests time out, or else null. */
  public @Nullable Outage findOutage() {
    return changer == null || !isDelayed() ? null : changer.getDelays().findOutage();
  }

  /** Notes that a holder has just answered a probe from {@code sentNanos}. */
  public void addProbeAnswer(long sentNanos) {
    if (changer != null) {
      changer.getDelays().addRoundTrip(time.getNowNanos(), sentNanos);
    }
  }

  /** Returns whether the latest record has had only late acks, or all links are nearly so slow. */
  boolean hasLateAcks() {
    return changer != null
        && (changer.getDelays().isLate()
            || changer.getDelays().isNearlyLate(links.getCommonRoundTripNanos()));
  }

  /**
   * Returns the slots of the holders whose own confirmations are timely, while those of this host
   * are late.
   */
  public IntList listTimelyHolders() {
    IntList slots = new IntArrayList(0);
    for (CopyStream stream : changer == null ? List.<CopyStream>of() : changer.listPairStreams()) {
      if (stream.isHolderTimely()) {
        slots.add(stream.holder.slot());
      }
    }
    return slots;
  }

  /** Returns the ids of the kinds that some holder does not host; the set never changes. */
  public IntSet getUnhostedKinds() {
    return changer == null ? IntSet.of() : changer.getUnhostedKinds();
  }

  /** Returns whether the installed view gives this host no backups (rule 8). */
  public boolean isStoreOnly() {
    return getPair().isEmpty();
  }

  /** Returns whether the pair or the next pair has holders, all of which are in the view. */
  public boolean canBeInherited() {
    View view = cluster.getView();
    return changer != null && (getPair().isWholeIn(view) || changer.getJointPair().isWholeIn(view));
  }

  /**
   * Returns whether no heir of this generation, or of the one that has just ended, continues an
   * actor without asking the store.
   */
  public boolean doHeirsAskStore() {
    return changer == null ? didHeirsAskStore : changer.doHeirsAskStore();
  }

  CopyStatus getStatus(int heldCount, long heldBytes) {
    View view = cluster.getView();
    List<CopyStream> streams = changer == null ? List.of() : changer.listPairStreams();
    int refusedCount = streams.stream().mapToInt(CopyStream::getRefusedCount).max().orElse(0);
    boolean isAddingHolder =
        changer != null && changer.getJointPair().holders().size() > getPair().holders().size();
    return new CopyStatus(
        streams.stream()
            .map(stream -> AckLevel.between(view, cluster.getSelfSlot(), stream.holder.slot()))
            .min(Comparator.naturalOrder())
            .orElse(AckLevel.STORE),
        copies.getCount(),
        getPair().isWholeIn(view) && !isAddingHolder
            ? Math.min(copies.getCount(), refusedCount + omittedCount)
            : copies.getCount(),
        streams.size(),
        changer == null ? 0 : changer.getSentByteCount(),
        heldCount,
        heldBytes);
  }

  void handleView() {
    if (!cluster.getState().isMember()) {
      copies.clear();
      if (changer != null) {
        didHeirsAskStore = changer.doHeirsAskStore();
        changer.close();
        changer = null;
      }
    } else if (changer != null) {
      changer.handleView();
    } else if (isEnabled()) {
      changer = new PairChanger(context, copies, listHostedKindNames(), isStoreComplete);
    }
  }

  void handleOpened(int slot, CopyMessages.CopiesOpened answer) {
    if (changer != null) {
      changer.handleOpened(slot, answer);
    }
  }

  void handleDemoted(int slot, CopyMessages.CopiesDemoted answer) {
    if (changer != null) {
      changer.handleDemoted(slot, answer);
    }
  }

  void handleAck(int slot, CopyMessages.CopyAck ack) {
    if (changer != null) {
      changer.handleAck(slot, ack);
    }
  }

  private void handleSweepEnd() {
    if (changer != null) {
      changer.advance();
    }
  }

  /** A node without the role of a host, and a further core, have kinds that they do not host. */
  private List<String> listHostedKindNames() {
    List<String> hosted = cluster.getView().getProfile(cluster.getSelfSlot()).kinds();
    return kindNames.stream().filter(hosted::contains).toList();
  }

  private BackupPair getPair() {
    return changer == null ? BackupPair.INITIAL : changer.getPair();
  }
}
