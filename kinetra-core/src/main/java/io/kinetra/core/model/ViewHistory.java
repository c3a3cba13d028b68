package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A member's current view and a bounded log of the steps that led to it. Lagging members replay the
 * steps, and joiners get the view that admitted them by undoing the later ones.
 */
public final class ViewHistory {
  private static final int MAX_STEP_COUNT = 512;
  private static final int MAX_BYTE_COUNT = 128 << 10;
  private static final int MAX_INHERITED_BYTE_COUNT = 768;

  /** A view, and the local time after which no lease of a member evicted up to it remains. */
  public record FencedView(View view, long fenceNanos) {}

  /**
   * One transition.
   *
   * @param undoLog null if the step precedes this member's admission
   */
  private record Step(ViewRef parent, byte[] encodedDelta, @Nullable UndoLog undoLog) {
    int countBytes() {
      return encodedDelta.length + (undoLog == null ? 0 : undoLog.slots().length);
    }
  }

  /** What a step overwrote; {@code slots} holds the parent's entries for the changed slots. */
  private record UndoLog(
      int slotCount,
      long fenceNanos,
      byte[] slots,
      ProfileColumn profiles,
      int wireVersion,
      long storeId,
      int discardViewNumber,
      StoreEpoch storeEpoch,
      PauseSetting pauseSetting) {}

  /** Newest first. */
  private final ArrayDeque<Step> steps = new ArrayDeque<>();

  private FencedView current;
  private int byteCount;
  private boolean hasSkippedSinceAdmission;

  /**
   * Starts a history at {@code first}.
   *
   * @param earlierSteps the result of {@link #encodeStepsBefore} for that view at another member
   */
  public ViewHistory(FencedView first, byte[] earlierSteps) {
    current = first;
    WireReader reader = new WireReader().wrap(earlierSteps);
    while (reader.getRemaining() > 0) {
      ViewRef parent = ViewRef.read(reader);
      steps.addLast(new Step(parent, ViewDelta.read(reader).encode(), null));
      byteCount += steps.getLast().countBytes();
    }
  }

  /**
   * Encodes the last steps up to the view {@code number}, for a joiner. It may be the only survivor
   * that can tell a lagging member about them.
   */
  public byte[] encodeStepsBefore(int number) {
    WireWriter writer = new WireWriter();
    for (Step step : steps) {
      if (step.parent.number() < number) {
        if (writer.getLength() + step.encodedDelta.length > MAX_INHERITED_BYTE_COUNT) {
          break;
        }
        step.parent.write(writer).writeRawBytes(step.encodedDelta, 0, step.encodedDelta.length);
      }
    }
    return writer.toByteArray();
  }

  public View getView() {
    return current.view();
  }

  /**
   * Returns the {@link View#getDiscardViewNumber}, also of a history that has only stored steps.
   */
  public int getDiscardViewNumber() {
    return steps.isEmpty()
        ? getView().getDiscardViewNumber()
        : ViewDelta.read(new WireReader().wrap(steps.getFirst().encodedDelta)).discardViewNumber();
  }

  /** Returns the id of the current view's parent, if the step between them is logged. */
  public Optional<Long> findParentId() {
    return Optional.ofNullable(steps.peekFirst()).map(step -> step.parent.id());
  }

  public long getFenceNanos() {
    return current.fenceNanos();
  }

  /** Returns whether a view after the last one that admitted a member has skipped numbers. */
  public boolean hasSkippedSinceAdmission() {
    return hasSkippedSinceAdmission;
  }

  /** Makes {@code next}, the result of {@code delta}, the current view. */
  public void append(ViewDelta delta, FencedView next) {
    View parent = getView();
    hasSkippedSinceAdmission =
        delta.admissions().isEmpty()
            && (hasSkippedSinceAdmission || delta.number() > parent.getNumber() + 1);
    UndoLog undoLog =
        new UndoLog(
            parent.getSlotCount(),
            getFenceNanos(),
            parent.slots.encodeDifferingSlots(next.view().slots),
            parent.profiles,
            parent.getWireVersion(),
            parent.getStoreId(),
            parent.getDiscardViewNumber(),
            parent.getStoreEpoch(),
            parent.getPauseSetting());
    steps.addFirst(new Step(parent.getRef(), delta.encode(), undoLog));
    byteCount += steps.getFirst().countBytes();
    current = next;
    while (steps.size() > 1 && (steps.size() > MAX_STEP_COUNT || byteCount > MAX_BYTE_COUNT)) {
      byteCount -= steps.removeLast().countBytes();
    }
  }

  /**
   * Returns the number of the oldest view from which logged steps lead to the view {@code number},
   * all of which keep the members and satisfy {@code isAccepted}.
   */
  public int findOldestWithSameMembers(int number, Predicate<ViewDelta> isAccepted) {
    int oldestNumber = number;
    for (Step step : steps) {
      if (step.parent.number() < number) {
        ViewDelta delta = ViewDelta.read(new WireReader().wrap(step.encodedDelta));
        if (delta.number() != oldestNumber || !keepsMembers(delta) || !isAccepted.test(delta)) {
          break;
        }
        oldestNumber = step.parent.number();
      }
    }
    return oldestNumber;
  }

  private static boolean keepsMembers(ViewDelta delta) {
    return delta.evictedSlots().isEmpty()
        && delta.leftSlots().isEmpty()
        && delta.endedSlots().isEmpty()
        && delta.admissions().isEmpty()
        && delta.zoneChanges().isEmpty();
  }

  /** Returns whether {@code ref} names the current view or one of its logged ancestors. */
  public boolean contains(ViewRef ref) {
    return ref.equals(getView().getRef()) || findStep(ref) != null;
  }

  /** Returns the delta that was decided in {@code parent}, if it is logged. */
  public @Nullable ViewDelta findDelta(ViewRef parent) {
    Step step = findStep(parent);
    return step == null ? null : ViewDelta.read(new WireReader().wrap(step.encodedDelta));
  }

  /** Returns the name of the current or logged view with {@code number}, if there is one. */
  public @Nullable ViewRef findRef(int number) {
    if (number == getView().getNumber()) {
      return getView().getRef();
    }
    Step step = findStep(number);
    return step == null ? null : step.parent;
  }

  /** Reconstructs the view that preceded {@code child}, if it is logged. */
  public @Nullable FencedView findParent(ViewRef child) {
    for (Step step : steps) {
      if (step.parent.number() < child.number()) {
        return findView(step.parent);
      }
    }
    return null;
  }

  /** Returns the current view or reconstructs a logged one. */
  public @Nullable FencedView findView(ViewRef ref) {
    if (ref.equals(getView().getRef())) {
      return current;
    }
    Step target = findStep(ref);
    UndoLog log = target == null ? null : target.undoLog;
    if (log == null) {
      return null;
    }
    SlotTable slots = new SlotTable(getView().slots, log.slotCount());
    SlotTable discarded = new SlotTable(1);
    for (Step step : steps) {
      if (step.parent.number() < ref.number() || step.undoLog == null) {
        break;
      }
      WireReader reader = new WireReader().wrap(step.undoLog.slots());
      while (reader.getRemaining() > 0) {
        int slot = reader.readVarInt();
        boolean isInRange = slot < slots.size();
        (isInRange ? slots : discarded).readSlot(isInRange ? slot : 0, reader);
      }
    }
    View view =
        new View(
            ref,
            slots,
            log.profiles(),
            log.wireVersion(),
            log.storeId(),
            log.discardViewNumber(),
            log.storeEpoch(),
            log.pauseSetting());
    return new FencedView(view, log.fenceNanos());
  }

  private @Nullable Step findStep(ViewRef parent) {
    Step step = findStep(parent.number());
    return step != null && step.parent.equals(parent) ? step : null;
  }

  private @Nullable Step findStep(int parentNumber) {
    for (Step step : steps) {
      if (step.parent.number() <= parentNumber) {
        return step.parent.number() == parentNumber ? step : null;
      }
    }
    return null;
  }
}
