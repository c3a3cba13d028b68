package io.kinetra.core.data;

import io.kinetra.core.actor.ApplicationCatalog.StoreSummary;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.model.DecidedEpochs;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.ViewNumbers;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether what this node has saved still counts as saved. The store's epoch row records the
 * latest acceptance, before which all saves may be missing. The node learns it from its own reads
 * of that row, or from those of the member that runs its calls.
 */
public final class AcceptanceTracker extends DataComponent {
  /** The time without any successful call after which a store that hangs counts as down. */
  private static final long SILENCE_NANOS = 1_000_000_000;

  /** Longer than a node needs to find a peer that runs its calls. */
  private static final long EPOCH_READ_TIMEOUT_NANOS = 5_000_000_000L;

  private final StoreEpochLink.@Nullable Guard guard;
  private final LongSet pendingIds = new LongOpenHashSet(0);

  /** The number of this process's first view in each epoch since the latest acceptance. */
  private final NavigableMap<Long, Integer> viewNumbersByEpoch = new TreeMap<>();

  private BooleanConsumer listener = isCertain -> {};

  /** The latest success, or the start of the first call after it. */
  private long silenceStartNanos;

  private boolean hasFailure;
  private StoreEpochLink.Acceptance ownReading = StoreEpochLink.Acceptance.NONE;
  private long peerEpochId;

  /** From a peer's report of a takeover until the store answers this node or its peer again. */
  private boolean isTakeoverReported;

  private int reportedTakeoverCount;
  private long acceptedNumber;
  private long readAcceptedNumber;
  private long firstAcceptedNumber;
  private DecidedEpochs firstDecidedEpochs = DecidedEpochs.NONE;

  /** False at the start, and from a takeover on, after which claims are checked instead. */
  private boolean hasEarlierSaves;

  private long firstEpochNumber;
  private long viewEpochId;
  private long viewEpochNanos;

  public AcceptanceTracker(DataContext context, @Nullable StoreEpochLink link) {
    super(context);
    guard = link == null ? null : link.guard;
  }

  /**
   * {@code newListener} runs for each acceptance that may have discarded saves of this node. Its
   * argument is false if the acceptance is only guessed.
   */
  public void setListener(BooleanConsumer newListener) {
    listener = newListener;
  }

  public void handleCallStart(long effectId) {
    silenceStartNanos = pendingIds.isEmpty() ? time.getNowNanos() : silenceStartNanos;
    pendingIds.add(effectId);
  }

  /** Ignores an {@code effectId} that {@link #handleCallStart} has not had. */
  public void handleCallResult(long effectId, boolean isSuccess) {
    if (pendingIds.remove(effectId)) {
      handleAnswer(isSuccess);
    }
  }

  /** Takes the result of a call to the store, or the success of a probe. */
  public void handleAnswer(boolean isSuccess) {
    hasFailure = !isSuccess;
    isTakeoverReported &= !isSuccess;
    silenceStartNanos = isSuccess ? time.getNowNanos() : silenceStartNanos;
    poll();
  }

  /** A member of release 0.4.0 reports no acceptance, so each of its epochs counts as one. */
  public void handlePeerSummary(StoreSummary summary) {
    StoreEpoch epoch = summary.epoch();
    poll();
    if (epoch.id() != ownReading.epochId()) {
      peerEpochId = epoch.id();
      if (summary.acceptedNumber() == 0) {
        recordGuess(epoch.number());
      } else {
        recordReading(summary.acceptedNumber(), summary.decidedEpochs());
      }
    }
  }

  /** Takes a member's report that it refuses the store, which this node does not reach. */
  public void handlePeerTakeover() {
    reportedTakeoverCount += isTakenOver() ? 0 : 1;
    isTakeoverReported = true;
    hasEarlierSaves = false;
  }

  /** Returns the latest epoch that began without the earlier ones' saves, or 0 if none is known. */
  public long getAcceptedNumber() {
    return acceptedNumber;
  }

  /**
   * Returns {@link #getAcceptedNumber} without the epochs of release 0.4.0's members. Those are a
   * reason to save again, but not to discard a state or to report a loss.
   */
  public long getReadAcceptedNumber() {
    return readAcceptedNumber;
  }

  /** Returns the first {@link #getReadAcceptedNumber} of this process that was not 0. */
  public long getFirstAcceptedNumber() {
    return firstAcceptedNumber;
  }

  /** Returns what was read together with {@link #getFirstAcceptedNumber}. */
  public DecidedEpochs getFirstDecidedEpochs() {
    return firstDecidedEpochs;
  }

  /** Returns the epoch of this process's first view that had one, or 0. */
  public long getFirstEpochNumber() {
    return firstEpochNumber;
  }

  /** Returns the epoch of a call that starts now. Before wire version 6, the view has none. */
  public long getEpochNumber() {
    return Math.max(cluster.getView().getStoreEpoch().number(), getAcceptedNumber());
  }

  /**
   * Returns whether a store has been accepted since this process first had a view with an epoch.
   */
  public boolean hasSeenAcceptance() {
    return getAcceptedNumber() > firstEpochNumber && firstEpochNumber != 0;
  }

  /**
   * Returns whether the activation with {@code token} began before an acceptance that this process
   * has seen and read. Its host may have failed before it learned of that.
   */
  public boolean precedesAcceptance(long token) {
    if (firstEpochNumber == 0 || readAcceptedNumber <= firstEpochNumber) {
      return false;
    }
    Map.Entry<Long, Integer> first = viewNumbersByEpoch.ceilingEntry(readAcceptedNumber);
    return first == null || token < ViewNumbers.toLowestToken(first.getValue());
  }

  /** Returns how often this node has found that another cluster or recovery has the store. */
  public int getTakeoverCount() {
    return ownReading.takeoverCount() + reportedTakeoverCount;
  }

  /** Returns whether another cluster or recovery has the store now. */
  public boolean isTakenOver() {
    return isTakeoverReported || (guard != null && guard.isTakenOver());
  }

  /** Returns whether the node refuses a database that no other cluster or recovery has. */
  public boolean isStoreRefused() {
    return guard != null && guard.findRefusal() != null && !isTakenOver();
  }

  /**
   * Returns whether the store is down or refused, or has an epoch that this node has yet to read.
   * An acceptance may then follow or have happened, so memory may hold the only copy of a save.
   */
  public boolean areSavesInDoubt() {
    if (guard == null || getAcceptedNumber() == 0) {
      return false;
    }
    return hasFailure
        || guard.findRefusal() != null
        || !guard.getAcceptance().equals(ownReading)
        || (!pendingIds.isEmpty() && time.getNowNanos() - silenceStartNanos > SILENCE_NANOS)
        || hasUnreadEpoch();
  }

  /** Returns whether the view's epoch has just begun, and may turn out to be an acceptance. */
  public boolean isAwaitingEpoch() {
    return hasUnreadEpoch() && time.getNowNanos() - viewEpochNanos < EPOCH_READ_TIMEOUT_NANOS;
  }

  private boolean hasUnreadEpoch() {
    return acceptedNumber != 0
        && viewEpochId != 0
        && viewEpochId != ownReading.epochId()
        && viewEpochId != peerEpochId;
  }

  public void handleView() {
    StoreEpoch epoch = cluster.getView().getStoreEpoch();
    firstEpochNumber = firstEpochNumber == 0 ? epoch.number() : firstEpochNumber;
    viewEpochNanos = epoch.id() == viewEpochId ? viewEpochNanos : time.getNowNanos();
    viewEpochId = epoch.id();
    viewNumbersByEpoch.putIfAbsent(epoch.number(), cluster.getView().getNumber());
    viewNumbersByEpoch.headMap(readAcceptedNumber).clear();
  }

  /** Takes over what the threads of the store's calls have read. */
  public void poll() {
    StoreEpochLink.Acceptance reading = guard == null ? ownReading : guard.getAcceptance();
    if (!reading.equals(ownReading)) {
      hasEarlierSaves &= reading.takeoverCount() == ownReading.takeoverCount();
      ownReading = reading;
      recordReading(reading.acceptedNumber(), reading.decidedEpochs());
    }
  }

  /** Before its first reading, a process can only have saves that other members have passed on. */
  private void recordReading(long number, DecidedEpochs decidedEpochs) {
    if (number == 0 || number < readAcceptedNumber) {
      return;
    }
    boolean endsSaves =
        readAcceptedNumber == 0
            ? firstEpochNumber != 0 && number > firstEpochNumber && getTakeoverCount() == 0
            : hasEarlierSaves && number > readAcceptedNumber;
    if (readAcceptedNumber == 0) {
      firstAcceptedNumber = number;
      firstDecidedEpochs = decidedEpochs;
    }
    readAcceptedNumber = number;
    raiseAcceptedNumber(number, endsSaves, /* isCertain= */ true);
  }

  private void recordGuess(long number) {
    raiseAcceptedNumber(number, hasEarlierSaves && number > acceptedNumber, /* isCertain= */ false);
  }

  private void raiseAcceptedNumber(long number, boolean endsSaves, boolean isCertain) {
    hasEarlierSaves |= number != 0;
    acceptedNumber = Math.max(acceptedNumber, number);
    if (endsSaves) {
      listener.accept(isCertain);
    }
  }
}
