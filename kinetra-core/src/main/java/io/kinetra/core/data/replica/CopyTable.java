package io.kinetra.core.data.replica;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.replica.FrozenCopies.Cause;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.CopyMessages;
import io.kinetra.core.wire.CopyMessages.OpenResult;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The holder's side of the copying. A host opens its stream before any view names this member, and
 * closes it only after it has installed a view that no longer does, so every heir has a stream. The
 * copies end with this member's generation (rule 5).
 */
public final class CopyTable extends DataComponent {
  private final Int2ObjectMap<CopyReceiver> receivers = new Int2ObjectLinkedOpenHashMap<>(0);
  private final BooleanSupplier isDelayed;
  private CopyBudget budget = createBudget();

  /** This member, or the generation that has just ended. */
  private MemberRef self = new MemberRef(0, 0);

  private @Nullable Consumer<FrozenCopies> listener;

  private boolean isHeapLow;

  /** {@code isDelayed} tells whether this member's own records are confirmed late. */
  CopyTable(DataContext context, BooleanSupplier isDelayed) {
    super(context);
    this.isDelayed = isDelayed;
  }

  /**
   * Sets who gets the copies of each removed host whose heir this member is, even if there is no
   * copy. It is called while the view is installed, before the registry sees it. At the end of this
   * member's generation, it gets the copies of every host.
   */
  public void setListener(Consumer<FrozenCopies> newListener) {
    listener = newListener;
  }

  /** Returns whether some host's pair or next pair names this member. */
  public boolean isBackup() {
    return !receivers.isEmpty();
  }

  /** Sets whether so little of the heap is free that the copies must not grow. */
  public void setHeapLow(boolean isLow) {
    isHeapLow = isLow;
  }

  /** Returns what the end of the generation would freeze; it is for a loop that runs no more. */
  public List<FrozenCopies> listCopies() {
    return receivers.values().stream()
        .map(receiver -> freeze(receiver, cluster.getView(), /* hasGenerationEnded= */ true))
        .toList();
  }

  CopyBudget getBudget() {
    return budget;
  }

  /** Returns null if this member has refused the stream of {@code slot}. */
  @Nullable CopyReceiver findReceiver(int slot) {
    return receivers.get(slot);
  }

  void handleOpen(int slot, CopyMessages.OpenCopies request) {
    OpenResult result = decideOpen(request);
    if (result == OpenResult.ACCEPTED) {
      MemberRef host = MemberRef.of(cluster.getView(), slot);
      receivers.put(
          slot,
          new CopyReceiver(
              context,
              host,
              request.streamId(),
              new HeldCopies(budget),
              this::hasCapacity,
              isDelayed));
    }
    sender.send(slot, new CopyMessages.CopiesOpened(request.streamId(), result, receivers.size()));
  }

  void handleDemote(int slot, CopyMessages.DemoteCopies request) {
    CopyReceiver receiver = receivers.get(slot);
    if (receiver != null && receiver.streamId == request.streamId()) {
      receiver.isDemoted = true;
      sender.send(slot, new CopyMessages.CopiesDemoted(request.streamId()));
    }
  }

  void handleClose(int slot) {
    CopyReceiver receiver = receivers.remove(slot);
    if (receiver != null) {
      receiver.close();
      receiver.records.discard();
    }
  }

  /**
   * Freezes the copies of the hosts that {@code previous}, the installed view's parent, last had.
   */
  void handleView(View previous) {
    View view = cluster.getView();
    self = cluster.getState().isMember() ? MemberRef.of(view, cluster.getSelfSlot()) : self;
    boolean hasRemoval =
        isBackup()
            && cluster.getState().isMember()
            && !previous.listSlots(slot -> !MemberRef.of(previous, slot).isIn(view)).isEmpty();
    for (CopyReceiver receiver : List.copyOf(receivers.values())) {
      int slot = receiver.host.slot();
      receiver.hasSeenRemoval |= hasRemoval;
      if (receiver.host.isIn(view)) {
        continue;
      }
      boolean isHeir = previous.getPair(slot).holders().contains(self);
      if (listener != null && (isHeir || !cluster.getState().isMember())) {
        receivers.remove(slot);
        receiver.close();
        listener.accept(freeze(receiver, previous, !cluster.getState().isMember()));
      } else {
        handleClose(slot);
      }
    }
    if (!cluster.getState().isMember()) {
      budget = createBudget();
    }
  }

  private FrozenCopies freeze(CopyReceiver receiver, View lastView, boolean hasGenerationEnded) {
    List<MemberRef> heirs = lastView.getPair(receiver.host.slot()).holders();
    Cause causeAfterRemoval =
        heirs.contains(self)
            ? Cause.GENERATION_ENDED_AFTER_REMOVAL
            : Cause.GENERATION_ENDED_OUTSIDE_PAIR;
    Cause endCause = receiver.hasSeenRemoval ? causeAfterRemoval : Cause.GENERATION_ENDED;
    Cause cause = hasGenerationEnded ? endCause : Cause.HOST_REMOVED;
    return new FrozenCopies(receiver.host, heirs, receiver.records, cause, receiver.isDemoted);
  }

  private OpenResult decideOpen(CopyMessages.OpenCopies request) {
    if (cluster.isDraining()) {
      return OpenResult.DRAINING;
    }
    if (!hasCapacity(request.byteCount())) {
      return OpenResult.NO_CAPACITY;
    }
    return receivers.size() < request.maxHostCount()
        ? OpenResult.ACCEPTED
        : OpenResult.TOO_MANY_HOSTS;
  }

  private boolean hasCapacity(long byteCount) {
    return !isHeapLow && budget.hasCapacity(byteCount);
  }

  private CopyBudget createBudget() {
    return new CopyBudget(config.get(DataConfig.MAX_COPY_SIZE));
  }
}
