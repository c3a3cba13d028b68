package io.kinetra.core.data.ledger;

import io.kinetra.api.Cancellable;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.replica.CopyListener;
import io.kinetra.core.data.replica.CopyRefusal;
import io.kinetra.core.data.replica.CopySender;
import io.kinetra.core.data.replica.ReplicaRecord;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the records of one activation, and passes them to its holders. A sequence always names
 * the same state, and the newest record has every change that was confirmed while the row is open.
 *
 * <p>Once the holders have refused a state, each further header comes with a <i>substitute</i>: the
 * newest state that they have acknowledged, or none if the row is complete. The state is then
 * offered again, at the pace of {@link OfferPacer}.
 */
final class RecordWriter implements CopyListener {
  private static final byte[] NO_BYTES = {};

  private final Replicas owner;
  private final CopySender copies;
  private final ActorKey key;
  private final long token;
  private final Runnable listener;
  private @Nullable CopyHeader sentHeader;
  private byte[] sentMetadata = NO_BYTES;

  /** It always names the current state. Each change of the state or the header has a new one. */
  private long lastSequence = 1;

  private long firstChangeSequence = Long.MAX_VALUE;
  private byte[] changedState = NO_BYTES;
  private long sentSequence;
  private long sufficientSequence;
  private long copiedSequence;
  private long substituteSequence;
  private boolean isRefused;
  private boolean isClosed;
  private @Nullable Cancellable offerTimer;

  /** The newest acknowledged record at the refusal, until the row is complete. */
  private @Nullable ReplicaRecord substitute;

  /** {@code listener} runs after each answer of the holders, and when a refusal ends. */
  RecordWriter(Replicas owner, ActorKey key, long token, Runnable listener) {
    this.owner = owner;
    copies = owner.copies;
    this.key = key;
    this.token = token;
    this.listener = listener;
  }

  /** Returns the sequence of {@code state}, which becomes the current state. */
  long allocateSequence(byte[] state) {
    changedState = state;
    firstChangeSequence = Math.min(firstChangeSequence, ++lastSequence);
    return lastSequence;
  }

  /** Returns the sequence of the newest record that the holders have acknowledged, or 0. */
  long getCopiedSequence() {
    return copiedSequence;
  }

  /** Returns whether the holders have the state of {@code sequence} or a later one. */
  boolean hasCopied(long sequence) {
    return copiedSequence >= sequence && copiedSequence > substituteSequence;
  }

  boolean hasSent() {
    return sentSequence > 0;
  }

  /** Returns whether the holders have refused a state, so that only the store confirms. */
  boolean isRefused() {
    return isRefused;
  }

  /** Returns whether an heir may find a record that lets it continue without asking the store. */
  boolean canHeirsBypassStore() {
    return mayHoldersContinue() && copies.canBeInherited();
  }

  /** Returns whether any later activation must tell the row, if this one sends nothing more. */
  boolean isProven() {
    return !mayHoldersContinue() || copies.doHeirsAskStore();
  }

  private boolean mayHoldersContinue() {
    return sufficientSequence > 0 && copiedSequence <= sufficientSequence;
  }

  /** {@code state} must be the current state. */
  ReplicaRecord createRecord(CopyHeader header, byte[] state) {
    return new ReplicaRecord(token, lastSequence, header.encode(), state);
  }

  @Override
  public void onConfirmed(ActorKey confirmedKey, long confirmedToken, long sequence) {
    if (confirmedToken == token) {
      copiedSequence = Math.max(copiedSequence, sequence);
      listener.run();
    }
  }

  @Override
  public void onRefused(ActorKey refusedKey, ReplicaRecord record, CopyRefusal refusal) {
    if (record.token() == token && !isRefused && !isClosed) {
      isRefused = true;
      copies.addOmittedCount(1);
      owner.reportRefusal(key);
      ReplicaRecord acknowledged = copies.findConfirmed(key);
      substitute = acknowledged != null && acknowledged.token() == token ? acknowledged : null;
      sentHeader = null; // The refused record may have had the header that the heirs must get.
    }
    listener.run();
  }

  /** The state from before the first change may be shared with the copy that it came from. */
  @Override
  @SuppressWarnings("ReferenceEquality") // It matters whether an array is still in use.
  public void onReplaced(ReplicaRecord record) {
    if (record.token() == token
        && record.sequence() >= firstChangeSequence
        && record.sequence() > substituteSequence
        && !isRefused
        && !isClosed
        && record.state() != changedState) {
      owner.stateArrays.add(record.state());
    }
  }

  /**
   * Ends the refusal after a delay, so that the next record offers the state. The row must be
   * complete, and stay so until {@link #hasCopied}.
   */
  void scheduleOffer(int stateLength) {
    if (offerTimer == null && stateLength <= ReplicaRecord.MAX_STATE_LENGTH) {
      offerTimer =
          owner.offerPacer.scheduleOffer(
              stateLength,
              () -> {
                endRefusal();
                listener.run();
              });
    }
  }

  void close() {
    isClosed = true;
    endRefusal();
  }

  private void endRefusal() {
    if (offerTimer != null) {
      offerTimer.cancel();
      offerTimer = null;
    }
    copies.addOmittedCount(isRefused ? -1 : 0);
    isRefused = false;
  }

  /** Throws if heirs would get a substitute that is older than {@code confirmedSequence}. */
  void checkSubstitute(long confirmedSequence) {
    if (substitute != null && substitute.sequence() < confirmedSequence) {
      throw new IllegalStateException(
          ("name=" + key + " has confirmed sequence=" + confirmedSequence)
              + (", but its copies have the state of sequence=" + substitute.sequence()));
    }
  }

  /** Sends {@code header} with the current {@code state} or its substitute, if either is new. */
  void write(CopyHeader header, byte[] state, boolean isUrgent) {
    if (substitute != null) {
      writeSubstitute(header, substitute.state(), isUrgent);
      return;
    }
    if (trySetHeader(header)) {
      lastSequence = Math.max(lastSequence, sentSequence + 1);
    }
    if (sentSequence < lastSequence) {
      send(header, state, isUrgent);
    }
  }

  /** Sends only {@code header}, after a refusal. The row must be complete. */
  void writeName(CopyHeader header) {
    substitute = null;
    writeSubstitute(header, NO_BYTES, /* isUrgent= */ false);
  }

  /** The record gets a sequence of its own, between two that name the current state. */
  private void writeSubstitute(CopyHeader header, byte[] state, boolean isUrgent) {
    if (trySetHeader(header)) {
      substituteSequence = ++lastSequence;
      send(header, state, isUrgent);
      lastSequence++;
    }
  }

  /** Returns false if the last record had {@code header}. */
  private boolean trySetHeader(CopyHeader header) {
    if (header.equals(sentHeader)) {
      return false;
    }
    sentHeader = header;
    sentMetadata = header.encode();
    return true;
  }

  private void send(CopyHeader header, byte[] state, boolean isUrgent) {
    sentSequence = lastSequence;
    sufficientSequence = header.isSufficient() ? sentSequence : sufficientSequence;
    ReplicaRecord record = new ReplicaRecord(token, sentSequence, sentMetadata, state);
    copies.write(key, record, this, isUrgent);
  }
}
