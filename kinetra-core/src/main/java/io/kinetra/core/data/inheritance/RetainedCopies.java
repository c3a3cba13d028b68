package io.kinetra.core.data.inheritance;

import io.kinetra.api.Owner;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.data.AcceptanceTracker;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.IncrementalTask;
import io.kinetra.core.data.ShardedMap;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.LastStore;
import io.kinetra.core.data.ledger.Origin;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.ledger.Remnant.Source;
import io.kinetra.core.data.migration.ActorHost;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.InheritanceMessages.CopySuperseded;
import io.kinetra.core.wire.InheritanceMessages.Position;
import io.kinetra.core.wire.InheritanceMessages.SuccessorQuery;
import io.kinetra.core.wire.RegistryMessages.Reserve;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Spliterators;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Remnant}s of this node: what an eviction, a recovery, its previous process, a fenced
 * activation or an abandoned takeover or move has left. Each reserves and claims its name. It stays
 * until its activation has it, or the name's owner reports a confirmed state.
 */
final class RetainedCopies extends DataComponent {
  private static final long POLL_INTERVAL_NANOS = 25_000_000;
  private static final long RETRY_NANOS = 250_000_000;

  /** Limits the repeated claims to about 10,000 a second, since an outage prolongs them. */
  private static final int MAX_RETRIES_PER_POLL = 256;

  private static final int MAX_UNDECIDED_COUNT = 1_024;

  /** A quarter of the calls that the queue of an effect takes. */
  private static final int MAX_WRITER_COUNT = 4_096;

  /** Several times as long as an activation refuses a lost name. */
  private static final long OWNER_TIMEOUT_NANOS = 10_000_000_000L;

  private final Inheritances owner;
  private final ActorHost actorHost;
  private final IncrementalTask claimTask = new IncrementalTask(time, this::claimNext);

  /** The sources of the copies that have yet to be reserved in this generation. */
  private final ArrayDeque<Iterator<RetainedCopy>> unreserved = new ArrayDeque<>(0);

  /** Each of these is reserved only for its claim, so that no view waits for it. */
  private final ArrayDeque<Iterator<RetainedCopy>> deferred = new ArrayDeque<>(0);

  private ShardedMap<List<RetainedCopy>> reservedByName = new ShardedMap<>();

  // A reserved copy is in one of these, or its claim is undecided.
  private ArrayDeque<RetainedCopy> unclaimed = new ArrayDeque<>(0);
  private ArrayDeque<RetainedCopy> unclaimedWriteOnly = new ArrayDeque<>(0);
  private ArrayDeque<RetainedCopy> retries = new ArrayDeque<>(0);

  /** The activations of write-only copies; some may have ended since the last poll. */
  private final List<MovableActor> writers = new ArrayList<>(0);

  /** The activations of final states, of which the first may still lack its row. */
  private final ArrayDeque<MovableActor> finalStateActors = new ArrayDeque<>(0);

  /** What this process cannot use, but a later one may, as one that has the kind again. */
  private final List<FinalState> unusableStates = new ArrayList<>(0);

  /** Of each {@link FinalState#isSupplementary} state that has started without a proof. */
  private final Map<ActorKey, Long> supplementaryTokens = new LinkedHashMap<>(0);

  /** Whether a state has started whose row an acceptance before this process may have replaced. */
  boolean hasStartedAfterAcceptance;

  private int firstViewNumber;
  private int undecidedCount;
  private int retryAllowance;
  private boolean isPollScheduled;

  RetainedCopies(DataContext context, Inheritances owner, ActorHost actorHost) {
    super(context);
    this.owner = owner;
    this.actorHost = actorHost;
  }

  boolean isEmpty() {
    return reservedByName.getCount() == 0 && unreserved.isEmpty() && deferred.isEmpty();
  }

  /** Returns whether a final state that {@link #isEmpty} ignores is still needed. */
  boolean hasFinalStates() {
    removeEndedFinalStateActors();
    return !unusableStates.isEmpty() || !finalStateActors.isEmpty();
  }

  /** Such an activation stays until its row is complete, or leaves its remnant behind. */
  private void removeEndedFinalStateActors() {
    while (!finalStateActors.isEmpty() && !owner.replicas.hasReplica(finalStateActors.element())) {
      finalStateActors.remove();
    }
  }

  /** Reads {@code copies} from the next {@link #handleFirstView} on. */
  void addAll(Stream<RetainedCopy> copies) {
    unreserved.add(copies.iterator());
  }

  /** Like {@link #addAll}, for copies of which other members probably have a successor. */
  void addDeferred(Stream<RetainedCopy> copies) {
    deferred.add(copies.iterator());
  }

  /** Adds a remnant of the present generation, whose activation only writes the row. */
  void add(Remnant remnant) {
    RetainedCopy copy = RetainedCopy.createWriteOnly(remnant);
    if (!cluster.getState().isMember()) {
      addAll(Stream.of(copy));
    } else if (isUsable(copy)) {
      owner.reserver.add(register(copy));
      scheduleRetry(copy);
    }
  }

  /** Reads all sources at once, so it is only for a loop that runs no more. */
  List<RetainedCopy> listAll() {
    List<RetainedCopy> unread = new ArrayList<>();
    unreserved.addAll(deferred);
    deferred.clear();
    unreserved.forEach(source -> source.forEachRemaining(unread::add));
    unreserved.clear();
    unreserved.add(unread.iterator());
    return Stream.of(
            streamCopies(reservedByName),
            unread.stream(),
            unusableStates.stream().map(state -> new RetainedCopy(state, null)))
        .flatMap(Function.identity())
        .toList();
  }

  /** Returns whether an activation's {@code remnant} is still a supplementary final state. */
  boolean isSupplementary(Remnant remnant) {
    return Objects.equals(supplementaryTokens.get(remnant.key()), remnant.record().token());
  }

  /** Reserves and claims each name; the view is the first of a generation. */
  void handleFirstView() {
    firstViewNumber = cluster.getView().getNumber();
    if (!unreserved.isEmpty()) {
      owner.reserver.addAll(() -> registerNext(unreserved));
    }
    if (!deferred.isEmpty()) {
      schedulePoll();
    }
  }

  /** The copies stay for the next generation. */
  void handleGenerationEnd() {
    if (reservedByName.getCount() > 0) {
      addAll(streamCopies(reservedByName));
      reservedByName = new ShardedMap<>();
    }
    unclaimed = new ArrayDeque<>(0);
    unclaimedWriteOnly = new ArrayDeque<>(0);
    retries = new ArrayDeque<>(0);
    writers.clear();
  }

  /** Answers the member in {@code slot} if it may drop its copy, and is otherwise silent. */
  void handleQuery(int slot, SuccessorQuery query) {
    Position position = query.position();
    MovableActor actor = owner.registrar.find(position.key());
    boolean isSuperseded;
    if (actor != null && owner.replicas.hasReplica(actor)) {
      isSuperseded =
          actor.getFencingToken() >= position.token() && owner.replicas.hasConfirmedState(actor);
    } else if (actor != null && actor.isRunning()) {
      // A kind without replication cannot restore from an open row, so its start would have failed.
      isSuperseded = query.isOverdue() && actorHost.isStoreResponsive();
    } else {
      isSuperseded = !query.isProven() && hasProvenFinalState(position);
    }
    if (isSuperseded) {
      sender.send(slot, new CopySuperseded(query));
    }
  }

  void handleSuperseded(CopySuperseded answer) {
    Position position = answer.query().position();
    for (RetainedCopy copy : List.copyOf(findCopies(position.key()))) {
      if (toPosition(copy).equals(position) && isProvable(copy) == answer.query().isProven()) {
        copy.isSuperseded = true;
        if (!copy.isClaiming) {
          remove(copy);
        }
      }
    }
  }

  private boolean hasProvenFinalState(Position position) {
    return findCopies(position.key()).stream()
        .anyMatch(
            copy ->
                copy.finalState != null
                    && copy.remnant.isProven()
                    && copy.remnant.record().token() == position.token()
                    && copy.remnant.record().sequence() >= position.sequence());
  }

  private List<RetainedCopy> findCopies(ActorKey key) {
    return Objects.requireNonNullElse(reservedByName.get(key), List.of());
  }

  private static Stream<RetainedCopy> streamCopies(ShardedMap<List<RetainedCopy>> copies) {
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(copies.iterateKeys(), 0), false)
        .flatMap(key -> Objects.requireNonNull(copies.get(key)).stream());
  }

  /** Returns the reservation of the next usable copy of {@code sources}, or null. */
  private @Nullable Reserve registerNext(ArrayDeque<Iterator<RetainedCopy>> sources) {
    while (!sources.isEmpty()) {
      if (!sources.element().hasNext()) {
        sources.remove();
        continue;
      }
      RetainedCopy copy = sources.element().next();
      if (isUsable(copy)) {
        // An owner in the ended generation may have finished the actor.
        copy.isWriteOnly |= copy.survivorProof != null && copy.ownedNanos != RetainedCopy.NEVER;
        (copy.isWriteOnly ? unclaimedWriteOnly : unclaimed).add(copy);
        return register(copy);
      }
    }
    return null;
  }

  /** A host keeps the row complete while a holder lacks the kind. */
  private boolean isUsable(RetainedCopy copy) {
    FinalState state = copy.finalState;
    boolean canStart =
        owner.canHost(copy.getKey())
            && (state == null || state.clusterId() == cluster.getState().clusterId());
    if (state != null && !canStart) {
      unusableStates.add(state);
    }
    // A copy that has outlasted a further generation is judged by the latest seal.
    copy.isCounted = owner.proofs.isCounted() && (copy.isCounted || copy.survivorProof != null);
    return canStart
        && (copy.remnant.hasState() || copy.survivorProof != null || copy.isDiscardEvidence());
  }

  private Reserve register(RetainedCopy copy) {
    if (copy.survivorProof != null && isInvalid(copy.survivorProof)) {
      copy.discardProofs();
    }
    List<RetainedCopy> copies = reservedByName.get(copy.getKey());
    if (copies == null) {
      copies = new ArrayList<>(1);
      reservedByName.put(copy.getKey(), copies);
    }
    copies.add(copy);
    copy.ownedNanos = RetainedCopy.NEVER;
    copy.isClaiming = false;
    Reserve reservation = copy.createReservation(!canQueryOwner());
    copy.reservation = reservation;
    schedulePoll();
    return reservation;
  }

  private boolean isInvalid(SurvivorProof proof) {
    return proof.getState(time.getNowNanos()) == SurvivorProof.State.INVALID;
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      time.scheduleAfter(POLL_INTERVAL_NANOS, this::poll);
    }
  }

  private void poll() {
    isPollScheduled = false;
    writers.removeIf(
        actor -> !owner.replicas.hasReplica(actor) || !owner.replicas.isFinished(actor));
    retryAllowance = MAX_RETRIES_PER_POLL;
    if (cluster.getState().isMember() && (reservedByName.getCount() > 0 || !deferred.isEmpty())) {
      schedulePoll();
      claimTask.start();
    } else {
      writers.clear();
      retries.clear();
    }
  }

  /** Until the first view has settled, the primaries may lack reservations and history. */
  private int claimNext() {
    if (undecidedCount >= MAX_UNDECIDED_COUNT
        || !cluster.isLeased()
        || cluster.getState().settledViewNumber() < firstViewNumber) {
      return IncrementalTask.COMPLETE;
    }
    Reserve reservation = unclaimedWriteOnly.isEmpty() ? registerNext(deferred) : null;
    if (reservation != null) {
      owner.reserver.add(reservation);
    }
    ArrayDeque<RetainedCopy> queue = selectQueue();
    RetainedCopy copy = queue.poll();
    if (copy == null) {
      return IncrementalTask.COMPLETE;
    }
    if (!tryAdvance(copy)) {
      queue.addFirst(copy);
      return IncrementalTask.COMPLETE;
    }
    return Inheritance.CLAIM_WEIGHT;
  }

  private ArrayDeque<RetainedCopy> selectQueue() {
    if (retryAllowance > 0
        && !retries.isEmpty()
        && retries.element().retryNanos <= time.getNowNanos()) {
      retryAllowance--;
      return retries;
    }
    return unclaimed.isEmpty() && hasRoomForWriter() ? unclaimedWriteOnly : unclaimed;
  }

  private boolean hasRoomForWriter() {
    return writers.size() + undecidedCount < MAX_WRITER_COUNT;
  }

  /**
   * Returns false if {@code copy} and all behind it must wait for the heap, the store or a proof.
   */
  private boolean tryAdvance(RetainedCopy copy) {
    if (copy.reservation == null) {
      return true;
    }
    if (copy.survivorProof != null && isInvalid(copy.survivorProof)) {
      lowerReservation(copy);
    }
    if (isAwaitingSurvivors(copy)) {
      return false;
    }
    if (copy.finalState != null) {
      AcceptanceTracker acceptances = owner.replicas.acceptances;
      LastStore store = copy.finalState.store();
      if (store.needsEpoch(acceptances)) {
        return false;
      }
      copy.age = store.deriveAge(acceptances);
    }
    if (copy.isDiscardEvidence()) {
      awaitOlderCopies(copy);
    } else if (!copy.remnant.hasState() && copy.survivorProof == null) {
      remove(copy);
    } else if (owner.registrar.find(copy.getKey()) != null) {
      awaitOwner(copy, cluster.getSelfSlot());
    } else if (owner.checkAdmission(copy.getKey(), /* ignoresDrain= */ true) != null
        || (copy.isWriteOnly && !hasRoomForWriter())) {
      scheduleRetry(copy);
    } else {
      return tryClaim(copy);
    }
    return true;
  }

  /** A copy without a proof must not report a loss before a provable one is reserved. */
  private boolean isAwaitingSurvivors(RetainedCopy copy) {
    return copy.survivorProof == null
        ? copy.isCounted && !copy.remnant.isProven() && owner.proofs.isAwaitingHosts()
        : copy.survivorProof.getState(time.getNowNanos()) == SurvivorProof.State.AWAITED;
  }

  /** The older copies of a final state claim their names only while the store answers. */
  private void awaitOlderCopies(RetainedCopy discard) {
    if (!actorHost.isStoreResponsive()) {
      discard.ownedNanos = time.getNowNanos();
    }
    if (isOverdue(discard)) {
      remove(discard);
    } else {
      scheduleRetry(discard);
    }
  }

  private boolean tryClaim(RetainedCopy copy) {
    if (!owner.pacer.tryStartClaim(time.getNowNanos(), copy.remnant.record().state().length)) {
      return false;
    }
    Reserve reservation = Objects.requireNonNull(copy.reservation);
    copy.isClaiming = true;
    undecidedCount++;
    owner.claim(reservation, copy.removalViewNumber, new Claim(copy).toPendingStart());
    return true;
  }

  /** One claim. It may end after its generation, and then leaves its copy alone. */
  private final class Claim {
    private final RetainedCopy copy;
    private final int generation = cluster.getState().generation();
    private boolean isDecided;

    Claim(RetainedCopy copy) {
      this.copy = copy;
    }

    CopyClaim toPendingStart() {
      return new CopyClaim(
          actor -> decide(() -> start(copy, actor)),
          winner -> decide(() -> handleDenial(copy, winner)),
          () -> {
            owner.pacer.finishClaim(time.getNowNanos());
            decide(() -> scheduleRetry(copy));
          });
    }

    private void decide(Runnable action) {
      if (isDecided) {
        return;
      }
      isDecided = true;
      if (cluster.getState().isMember() && cluster.getState().generation() == generation) {
        copy.isClaiming = false;
        action.run();
      }
      if (--undecidedCount == MAX_UNDECIDED_COUNT / 2) {
        time.defer(claimTask::start);
      }
    }
  }

  private void start(RetainedCopy copy, MovableActor actor) {
    remove(copy);
    Origin origin =
        copy.createOrigin(
            time.getNowNanos(), owner.replicas.isRestarted(actor.getKindName()), time::defer);
    if (copy.finalState != null
        && copy.finalState.isSupplementary()
        && origin.evidence() == Origin.Evidence.DOUBTFUL) {
      supplementaryTokens.put(copy.getKey(), origin.record().token());
    }
    owner.replicas.startFromCopy(actor, origin);
    if (copy.finalState != null) {
      removeEndedFinalStateActors();
      finalStateActors.add(actor);
      hasStartedAfterAcceptance |= copy.age != Origin.Age.CURRENT;
    }
    if (copy.isWriteOnly) {
      writers.add(actor);
    }
  }

  /** A denial without a {@code winner} says that the primary's history proves nothing. */
  private void handleDenial(RetainedCopy copy, @Nullable Owner winner) {
    if (copy.isSuperseded) {
      remove(copy);
      return;
    }
    if (winner == null) {
      copy.removalViewNumber = 0;
      scheduleRetry(copy);
      return;
    }
    if (copy.removalViewNumber != 0 && canQueryOwner()) {
      // The history would expire during a long outage of the store.
      copy.remnant = copy.remnant.withSource(Source.PROVEN);
      copy.removalViewNumber = 0;
    }
    if (copy.survivorProof != null && copy.survivorProof.precedesRecovery(winner.fencingToken())) {
      copy.isWriteOnly = true; // The winner is the reservation of a newer copy.
      if (!copy.keepsProofBeside(winner.fencingToken())) {
        lowerReservation(copy);
      }
    }
    awaitOwner(copy, cluster.getView().findSlot(NodeAddress.parse(winner.host())));
  }

  private void lowerReservation(RetainedCopy copy) {
    Reserve replaced = Objects.requireNonNull(copy.reservation);
    copy.discardProofs();
    copy.reservation = copy.createReservation(!canQueryOwner());
    owner.reserver.add(copy.reservation);
    owner.reserver.remove(replaced);
  }

  /**
   * Before wire version 7, an owner counts as a successor if it lasts while this node's store
   * answers.
   */
  private void awaitOwner(RetainedCopy copy, int slot) {
    if (!canQueryOwner() && !actorHost.isStoreResponsive()) {
      copy.ownedNanos = time.getNowNanos();
    }
    boolean isOverdue = isOverdue(copy);
    if (canQueryOwner()) {
      sender.send(slot, new SuccessorQuery(toPosition(copy), isProvable(copy), isOverdue));
    }
    if (isOverdue && !canQueryOwner()) {
      remove(copy);
    } else {
      scheduleRetry(copy);
    }
  }

  private boolean canQueryOwner() {
    return cluster.getView().getWireVersion() >= WireVersions.V7;
  }

  /** Starts the timeout if it has not begun. */
  private boolean isOverdue(RetainedCopy copy) {
    copy.ownedNanos = Math.min(copy.ownedNanos, time.getNowNanos());
    return time.getNowNanos() - copy.ownedNanos >= OWNER_TIMEOUT_NANOS;
  }

  /** Such a copy stays beside a newer final state, whose node may fail before it writes the row. */
  private static boolean isProvable(RetainedCopy copy) {
    return copy.isCounted || copy.remnant.source() != Source.DOUBTFUL;
  }

  private static Position toPosition(RetainedCopy copy) {
    ReplicaRecord record = copy.remnant.record();
    return new Position(copy.getKey(), record.token(), record.sequence());
  }

  private void scheduleRetry(RetainedCopy copy) {
    copy.retryNanos = time.getNowNanos() + RETRY_NANOS;
    retries.add(copy);
  }

  private void remove(RetainedCopy copy) {
    List<RetainedCopy> copies = findCopies(copy.getKey());
    copies.remove(copy);
    if (copies.isEmpty()) {
      reservedByName.remove(copy.getKey());
    }
    owner.reserver.remove(Objects.requireNonNull(copy.reservation));
    copy.reservation = null;
  }
}
