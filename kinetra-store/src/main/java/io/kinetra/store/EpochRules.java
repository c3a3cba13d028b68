package io.kinetra.store;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.api.FinalStatePolicy;
import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.model.DecidedEpochs;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.store.EpochTable.Reading;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a node does with the store that it has read. An epoch is one cluster's use of one
 * server process with one set of standbys. The next epoch begins in the store by compare-and-set,
 * and counts once a view has it, so of two servers that both begin one, only one serves. {@code
 * models/epoch.pml} checks these rules.
 *
 * @param known the view's epoch, or without one the last in which this process has served
 * @param mayTakeOver whether the node may begin the first epoch of its founding now
 */
record EpochRules(
    StoreMembership membership, StoreEpoch known, Reading reading, boolean mayTakeOver) {
  /** The next step. */
  sealed interface Verdict {}

  /** The store is in the known epoch. */
  record Serve() implements Verdict {}

  /** The store is in a later epoch, which the view must record before it is used or replaced. */
  record Adopt(EpochRow row) implements Verdict {}

  /** The store provably has every confirmed save, and needs the epoch {@code next}. */
  record Raise(EpochRow next) implements Verdict {}

  /** The store is this founding's to take over, which only an inspection does. */
  record Wait() implements Verdict {}

  record Refuse(EpochRefusal refusal) implements Verdict {}

  /** Returns whether the verdict depends on {@link EpochTable#mayBeInUse}. */
  boolean isNewToStore() {
    EpochRow row = reading.row();
    return known.number() == 0
        && membership.hasViewEpochs()
        && (row == null || (row.clusterId() != membership.clusterId() && row.clusterId() != 0));
  }

  /** {@code isVacant} says whether a founding needs no confirmation to use this store. */
  Verdict decide(boolean isVacant) {
    EpochRow row = reading.row();
    if (reading.loss() == EpochTable.Loss.REPLACED) {
      return new Refuse(EpochRefusal.REPLACED);
    }
    if (reading.loss() == EpochTable.Loss.MARKED) {
      return new Refuse(EpochRefusal.LOST_SAVES);
    }
    if (row != null && row.clusterId() != membership.clusterId()) {
      return isVacant && known.isCommanded()
          ? takeOver(createAcceptedRow())
          : new Refuse(EpochRefusal.OTHER_CLUSTER);
    }
    if (row == null && known.number() == 0) {
      return decideFirstEpoch(isVacant);
    }
    if (row == null || row.number() < known.number()) {
      return reading.storeId() == 0
          ? new Raise(copyKnownEpoch())
          : new Refuse(EpochRefusal.OUTDATED);
    }
    return decideCurrentRow(row);
  }

  /** Decides on a row of this cluster that is not behind the known epoch. */
  private Verdict decideCurrentRow(EpochRow row) {
    boolean isOwnFounding = row.foundingId() == known.foundingId() || !membership.isExclusive();
    if (!isOwnFounding && !isPredecessor(row)) {
      return isMergedSuccessor(row)
          ? takeOver(createAcceptedRow())
          : new Refuse(EpochRefusal.OTHER_RECOVERY);
    }
    if (row.id() != known.id() && row.parentNumber() < known.number()) {
      return new Refuse(EpochRefusal.OUTDATED);
    }
    EpochRefusal refusal = checkServer(row.server());
    if (refusal != null) {
      return new Refuse(refusal);
    }
    if (!isOwnFounding) {
      return takeOver(createRow(row.acceptedNumber()));
    }
    if (row.id() != known.id()) {
      return new Adopt(row);
    }
    return reading.server().isInstanceOf(row.server())
            && reading.server().standbys().areSameAs(row.server().standbys())
        ? new Serve()
        : new Raise(createRow(row.acceptedNumber()));
  }

  /**
   * Returns who must vouch for a server that {@link #decide} has not refused. A restored server
   * looks like one that has restarted, and a standby's own standby looks like it but for its name.
   */
  EpochTable.Witnesses getRequiredWitnesses() {
    EpochRow row = reading.row();
    if (row == null
        || row.clusterId() != membership.clusterId()
        || reading.server().isInstanceOf(row.server())) {
      return EpochTable.Witnesses.NONE;
    }
    if (reading.server().isRestartOf(row.server())) {
      return EpochTable.Witnesses.LAST;
    }
    return reading.standbyName().isCertain() ? EpochTable.Witnesses.ONE : EpochTable.Witnesses.ALL;
  }

  /** Returns an epoch that needs none of the saves of earlier ones. */
  EpochRow createAcceptedRow() {
    return createRow(getNextNumber());
  }

  /** Like {@link #createAcceptedRow()}, and records the operator's {@code policy}. */
  EpochRow createAcceptedRow(@Nullable FinalStatePolicy policy) {
    EpochRow next = createAcceptedRow();
    return next.withDecidedEpochs(next.decidedEpochs().withAcceptance(next.number(), policy));
  }

  /** Returns an epoch of no cluster, which only an operator's acceptance ends. */
  EpochRow createFenceRow() {
    EpochRow next = createAcceptedRow();
    return new EpochRow(
        next.number(),
        ~next.id(),
        next.parentNumber(),
        next.acceptedNumber(),
        0,
        0,
        next.memberId(),
        next.server(),
        next.decidedEpochs());
  }

  private Verdict decideFirstEpoch(boolean isVacant) {
    if (reading.loss() == EpochTable.Loss.UNVERIFIED) {
      return new Refuse(EpochRefusal.PROMOTED);
    }
    // A cluster that began before wire version 6 has used the store without an epoch.
    return isVacant || known.foundingId() == 0
        ? new Raise(createAcceptedRow())
        : new Refuse(EpochRefusal.OTHER_CLUSTER);
  }

  private Verdict takeOver(EpochRow next) {
    return mayTakeOver ? new Raise(next) : new Wait();
  }

  /**
   * Returns whether this founding continues the one of {@code row}. An operator's command says so.
   * Otherwise the disks must know the row, or one of them must have begun it before a crash.
   */
  private boolean isPredecessor(EpochRow row) {
    return known.isCommanded()
        || row.id() == known.id()
        || (row.foundingId() < known.foundingId()
            && (row.foundingId() == 0 || row.memberId() == membership.memberId()));
  }

  /**
   * Returns whether {@code row} is that of a recovery whose members have all joined this one, and
   * has replaced the known epoch on this server. That epoch's id is a hash of its server and its
   * accepted number, so a match excludes a copy, a restart and an acceptance since.
   */
  private boolean isMergedSuccessor(EpochRow row) {
    return row.foundingId() != 0
        && row.foundingId() == membership.mergedFoundingId()
        && row.number() > known.number()
        && known.id() == computeId(known.number(), known.parentNumber(), row.acceptedNumber());
  }

  /** Returns null if the server has every save that {@code earlier} has confirmed. */
  private @Nullable EpochRefusal checkServer(StoreServer earlier) {
    StoreServer server = reading.server();
    if (server.isInstanceOf(earlier) || server.isRestartOf(earlier)) {
      return null;
    }
    if (!server.isPromotedFrom(earlier)) {
      return EpochRefusal.COPY;
    }
    return membership.hasViewEpochs() && wasRequired(earlier.standbys())
        ? null
        : EpochRefusal.PROMOTED;
  }

  /**
   * The row was written while {@code standbys} were connected, and any change of them ends its
   * epoch. So a server that has the row is one of them or follows one.
   */
  private boolean wasRequired(StoreServer.Standbys standbys) {
    EpochTable.StandbyName own = reading.standbyName();
    return standbys.requiredNames().contains(own.name())
        || (standbys.areAllRequired() && !own.isCertain());
  }

  private long getNextNumber() {
    EpochRow row = reading.row();
    return Math.max(known.number(), row == null ? 0 : row.number()) + 1;
  }

  /** Nodes that race to begin the same epoch compute the same id, in every release. */
  private EpochRow createRow(long acceptedNumber) {
    long number = getNextNumber();
    // Without a server there are no copies, and an accepted one stands for all earlier epochs.
    boolean followsRow = acceptedNumber == number || reading.server().equals(StoreServer.UNKNOWN);
    long parentNumber = followsRow ? number - 1 : known.number();
    long id = computeId(number, parentNumber, acceptedNumber);
    EpochRow row = reading.row();
    return createRow(number, id, parentNumber, acceptedNumber, membership.memberId())
        .withDecidedEpochs(row == null ? DecidedEpochs.NONE : row.decidedEpochs());
  }

  private EpochRow createRow(
      long number, long id, long parentNumber, long acceptedNumber, long memberId) {
    return new EpochRow(
        number,
        id,
        parentNumber,
        acceptedNumber,
        membership.clusterId(),
        known.foundingId(),
        memberId,
        reading.server(),
        DecidedEpochs.NONE);
  }

  private long computeId(long number, long parentNumber, long acceptedNumber) {
    return Hashing.komihash5_0()
        .hashBytesToLong(createRow(number, 0, parentNumber, acceptedNumber, 0).toBytes());
  }

  /** A store without an id may be this node's own instance, which no other member has written. */
  private EpochRow copyKnownEpoch() {
    return createRow(
        known.number(), known.id(), known.parentNumber(), known.number(), membership.memberId());
  }
}
