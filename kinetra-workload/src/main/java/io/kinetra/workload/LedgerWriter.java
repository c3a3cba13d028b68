package io.kinetra.workload;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.DeadLetter;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.EventSink;
import io.kinetra.trace.EventType;
import io.kinetra.trace.LedgerCounters;
import io.kinetra.trace.LedgerIds;
import io.kinetra.trace.NameSample;
import io.kinetra.trace.NodeTrace;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Accounts for one process's part in every one-way message (S10) and every moved state (S6). A
 * message to a sampled name has an event at each end. Any other costs one hash and two additions at
 * each end, and has an event only if it is dropped; see {@link LedgerCounters}.
 */
final class LedgerWriter implements EventSink {
  /** A message that ends this many seconds after it was sent only causes an early sample. */
  private static final int SLOT_COUNT = 64;

  /**
   * The limit on a process's events for untraced drops in one second. Drops as overloaded have a
   * limit of their own, so that they do not displace the others.
   */
  private static final int MAX_DROP_EVENT_COUNT = 2_048;

  /** Drops that are equal in these fields have one path, so the first stands for all. */
  private record DropKey(ActorKey target, int sender, int sentSecond, Refusal reason) {}

  private final NodeTrace trace;
  private final NameSample sample;
  private final int processIndex;
  private final LoadTally tally;
  private final LoadTally.Counter accepted;
  private final LoadTally.Counter handled;
  private final LoadTally.Counter messageHash;
  private final List<ActorKind<? extends IdentifiedMessage, ?>> kinds = new ArrayList<>();
  private final Set<DropKey> overloadDrops = new LinkedHashSet<>();
  private final Set<DropKey> otherDrops = new LinkedHashSet<>();
  private int dropSecond;
  private int idCount;

  LedgerWriter(NodeTrace trace, NameSample sample, int processIndex) {
    this.trace = trace;
    this.sample = sample;
    this.processIndex = processIndex;
    tally = new LoadTally(trace, EventType.LEDGER, SLOT_COUNT);
    accepted = tally.getCounter(LedgerCounters.ACCEPTED);
    handled = tally.getCounter(LedgerCounters.HANDLED);
    messageHash = tally.getCounter(LedgerCounters.MESSAGE_HASH);
  }

  LoadTally getTally() {
    return tally;
  }

  /** Accounts for the dead letters of {@code kind}. */
  void addKind(ActorKind<? extends IdentifiedMessage, ?> kind) {
    kinds.add(kind);
  }

  long createMessageId(long nowNanos, ActorRef<?, ?> target) {
    return createId(nowNanos, sample.contains(target.key()));
  }

  long createStateId(long nowNanos) {
    return createId(nowNanos, false);
  }

  /** Returns the result of {@link ActorSystem#tell}. */
  <M extends IdentifiedMessage> boolean sendMessage(
      ActorSystem system, long nowNanos, ActorRef<M, ?> target, M message) {
    if (!system.tell(target, message)) {
      return false;
    }
    long id = message.oneWayId();
    if (LedgerIds.isTraced(id)) {
      trace.recordOneWayAccepted(nowNanos, target.key(), id);
    } else {
      countMessage(accepted, message, 1);
    }
    return true;
  }

  void countHandled(ActorContext<?, ?> context, long nowNanos, IdentifiedMessage message) {
    long id = message.oneWayId();
    if (LedgerIds.isTraced(id)) {
      trace.recordOneWayHandled(
          nowNanos, context.getSelf().key(), message.sender(), id, context.getFencingToken());
    } else if (id != IdentifiedMessage.NO_ID) {
      countMessage(handled, message, -1);
    }
  }

  /** Counts a state that has left this node; {@code digest} is a function of its content. */
  void countHandedOver(long stateId, long digest) {
    countState(LedgerCounters.HANDED_OVER, stateId, LedgerIds.computeHash(digest, stateId));
  }

  void countInherited(long stateId, long digest) {
    countState(LedgerCounters.INHERITED, stateId, -LedgerIds.computeHash(digest, stateId));
  }

  @Override
  public void onDeadLetter(long nowNanos, DeadLetter letter) {
    for (ActorKind<? extends IdentifiedMessage, ?> kind : kinds) {
      IdentifiedMessage message = letter.decodeMessage(kind);
      if (message != null && LedgerIds.isTraced(message.oneWayId())) {
        trace.recordOneWayDropped(
            nowNanos, message.sender(), message.oneWayId(), letter, /* isCounted= */ false);
      } else if (message != null && message.oneWayId() != IdentifiedMessage.NO_ID) {
        countMessage(tally.getCounter(LedgerCounters.getDroppedName(letter.reason())), message, -1);
        recordCountedDrop(nowNanos, message, letter);
      }
    }
  }

  private void recordCountedDrop(long nowNanos, IdentifiedMessage message, DeadLetter letter) {
    if (tally.findSecond(nowNanos) != dropSecond) {
      dropSecond = tally.findSecond(nowNanos);
      overloadDrops.clear();
      otherDrops.clear();
    }
    Set<DropKey> recorded = letter.reason() == Refusal.OVERLOADED ? overloadDrops : otherDrops;
    int sentSecond = LedgerIds.getSecond(message.oneWayId());
    DropKey key = new DropKey(letter.key(), message.sender(), sentSecond, letter.reason());
    if (recorded.size() < MAX_DROP_EVENT_COUNT && recorded.add(key)) {
      trace.recordOneWayDropped(
          nowNanos, message.sender(), message.oneWayId(), letter, /* isCounted= */ true);
    }
    if (recorded.contains(key)) {
      tally
          .getCounter(LedgerCounters.getRecordedDropName(letter.reason()))
          .addToSecond(sentSecond, 1);
    }
  }

  private long createId(long nowNanos, boolean isTraced) {
    return LedgerIds.createId(processIndex, ++idCount, tally.findSecond(nowNanos), isTraced);
  }

  private void countMessage(LoadTally.Counter counter, IdentifiedMessage message, int sign) {
    int second = LedgerIds.getSecond(message.oneWayId());
    counter.addToSecond(second, 1);
    messageHash.addToSecond(
        second, sign * LedgerIds.computeHash(message.sender(), message.oneWayId()));
  }

  private void countState(String counterName, long stateId, long hash) {
    int second = LedgerIds.getSecond(stateId);
    tally.getCounter(counterName).addToSecond(second, 1);
    tally.getCounter(LedgerCounters.STATE_HASH).addToSecond(second, hash);
  }
}
