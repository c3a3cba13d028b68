package io.kinetra.core.data.hosting;

import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Watch;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.data.routing.Router;
import io.kinetra.core.wire.WatchMessages;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The watcher's side of {@code watch}. A watch that moves is subscribed to the successor before
 * that starts. It is attached by the successor's first update, or else by a renewal: a new request
 * with the same watch id. That only confirms the subscription, so it can be repeated until a host
 * answers, and attaches no activation that lacks the watched state.
 */
final class Watches extends DataComponent {
  /** The timeout of a moving watch, as a multiple of {@code actor.request_timeout}. */
  static final int MOVE_TIMEOUT_FACTOR = 5;

  private static final long RENEWAL_RETRY_NANOS = 100_000_000;
  private static final int NOT_ATTACHED = -1;
  private static final long RETRY_NANOS = 10_000_000;

  /** Keeps the retries below about a tenth of the loop's time. */
  private static final long RETRY_NANOS_PER_WATCH = 1_000;

  private record HeldUpdate(long token, long sequence, SharedPayloads.Entry payload) {}

  /** The data loop's side of one watch. */
  private final class Attachment extends InputSource {
    final long watchId = nextId++;

    final Watch<?> watch;
    int attachedSlot = NOT_ATTACHED;

    /** Whether the watch is between an activation and its successor. */
    boolean isMoving;

    /** The request whose outcome attaches or ends the watch; earlier ones are obsolete. */
    @Nullable Call<?> pendingRequest;

    /** When the watched actor last began to move. */
    long moveNanos;

    /** The newest update, while the watcher's mailbox has no room for it. */
    @Nullable HeldUpdate heldUpdate;

    Attachment(@Nullable HostedActor watcher, Watch<?> watch) {

      super(watcher);
      this.watch = watch;
    }

    @Override
    void releaseResources() {
      setHeldUpdate(null);
      if (attachments.remove(watchId) != null && attachedSlot != NOT_ATTACHED) {
        sendUnwatch(attachedSlot, watchId);
      }
    }

    void sendRequest(long requestTimeoutNanos) {
      Call<?> request = new Call<>(Call.Type.WATCH, watch.getTarget(), requestTimeoutNanos);
      request.payload = new WatchMessages.Request(watchId, isMoving).encode();
      request.caller = owner;
      request.listener = this::handleOutcome;
      pendingRequest = request;
      router.sendRequest(request);
    }

    void handleMove() {
      attachedSlot = NOT_ATTACHED;
      isMoving = true;
      moveNanos = time.getNowNanos();
      deliverHeldUpdate();
      sendRenewal();
    }

    /** One that can be repeated ends early, because it may have followed a state that is lost. */
    private void sendRenewal() {
      sendRequest(timeoutNanos);
    }

    void attach(int slot, Owner target) {
      attachedSlot = slot;
      isMoving = false;
      pendingRequest = null;
      mailboxes.add(owner, new Input.WatchChange(watch, target));
    }

    void handleOutcome(Call<?> request) {
      if (!request.equals(pendingRequest)) {
        if (request.outcome instanceof Outcome.Ok && !attachments.containsKey(watchId)) {
          sendUnwatch(request.slot, watchId);
        }
      } else if (isMoving && canRepeatRenewal(request)) {
        long delayNanos = Math.min(timeoutNanos / 2, (time.getNowNanos() - moveNanos) / 4);
        time.scheduleAfter(Math.max(RENEWAL_RETRY_NANOS, delayNanos), () -> repeatRenewal(request));
      } else if (!(request.outcome instanceof Outcome.Ok<?> ok)) {
        if (request.outcome instanceof Outcome.Unknown
            && cluster.getView().isOccupied(request.slot)) {
          sendUnwatch(request.slot, watchId); // The host may have attached it.
        }
        terminate();
      } else if (attachments.containsKey(watchId)) {
        attach(request.slot, (Owner) ok.value());
      } else {
        sendUnwatch(request.slot, watchId);
      }
    }

    private static boolean canRepeatRenewal(Call<?> request) {
      return isTransient(request) || request.outcome instanceof Outcome.Unknown;
    }

    private void repeatRenewal(Call<?> refused) {
      if (refused.equals(pendingRequest) && attachments.containsKey(watchId)) {
        sendRenewal();
      }
    }

    void handleUpdate(long token, long sequence, byte[] payload) {

      if (admission.admitsUpdate(owner)) {
        setHeldUpdate(null);
        mailboxes.add(owner, new Input.Update(watch, token, sequence, payload));
        return;
      }
      setHeldUpdate(new HeldUpdate(token, sequence, heldPayloads.addReference(payload)));
      if (heldPayloads.getByteCount() > maxHeldBytes) {
        // An end tells the watcher to watch again, whereas a missing update would go unnoticed.
        cancel();
        terminate();
      }
    }

    void setHeldUpdate(@Nullable HeldUpdate update) {
      if (heldUpdate != null) {
        heldPayloads.removeReference(heldUpdate.payload());
      }
      if (update != null) {
        holders.add(this);
        scheduleRetry();
      } else if (heldUpdate != null) {
        holders.remove(this);
      }
      heldUpdate = update;
    }

    void deliverHeldUpdate() {
      if (heldUpdate != null) {
        mailboxes.add(
            owner,
            new Input.Update(
                watch, heldUpdate.token(), heldUpdate.sequence(), heldUpdate.payload().bytes));
        setHeldUpdate(null);
      }
    }

    void terminate() {
      pendingRequest = null;
      deliverHeldUpdate();
      removeFromOwner();
      attachments.remove(watchId);
      mailboxes.add(owner, new Input.WatchChange(watch, null));
    }
  }

  private final Router router;
  private final Mailboxes mailboxes;
  private final Admission admission;
  private final int maxWatchCount;
  private final long timeoutNanos;
  private final Long2ObjectLinkedOpenHashMap<Attachment> attachments =
      new Long2ObjectLinkedOpenHashMap<>();
  private final long maxHeldBytes;
  private final ObjectLinkedOpenHashSet<Attachment> holders = new ObjectLinkedOpenHashSet<>(0);
  private final SharedPayloads heldPayloads = new SharedPayloads();
  private boolean isRetryScheduled;
  private long nextId = 1;

  Watches(DataContext context, Router router, Mailboxes mailboxes, Admission admission) {
    super(context);
    this.router = router;
    this.mailboxes = mailboxes;
    this.admission = admission;
    maxWatchCount = config.get(DataConfig.MAX_PENDING_REQUESTS);
    timeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    maxHeldBytes = config.get(ExecutorConfig.MAX_MAILBOX_SIZE);
  }

  /** Starts {@code watch}, or terminates it at once unless {@code canSend}. */
  void start(@Nullable HostedActor watcher, Watch<?> watch, boolean canSend) {
    Attachment attachment = new Attachment(watcher, watch);
    watch.setRegistration(attachment);
    if (canSend && !watch.isRefused && attachments.size() < maxWatchCount) {
      attachments.put(attachment.watchId, attachment);
      attachment.sendRequest(timeoutNanos);
    } else {
      attachment.terminate();
    }
  }

  private static boolean isTransient(Call<?> request) {
    return request.outcome instanceof Outcome.Refused<?> refused
        && (refused.reason() == Refusal.OVERLOADED || refused.reason() == Refusal.UNAVAILABLE);
  }

  void handleUpdate(int slot, int refutation, WatchMessages.Update update) {
    Attachment attachment = attachments.get(update.watchId());
    if (attachment != null && attachment.isMoving) {
      attachment.attach(slot, cluster.createOwner(slot, refutation, update.token()));
    }
    if (attachment == null || attachment.attachedSlot != slot) {
      sendUnwatch(slot, update.watchId()); // The host attached after the request had timed out.
    } else {
      attachment.handleUpdate(update.token(), update.sequence(), update.payload());
    }
  }

  void handleTermination(int slot, WatchMessages.Terminated message) {
    Attachment attachment = attachments.get(message.watchId());
    if (attachment == null || !(attachment.isMoving || attachment.attachedSlot == slot)) {
      return;
    }
    if (message.isMoving()) {
      attachment.handleMove();
    } else {
      attachment.terminate();
    }
  }

  /** Terminates the watches whose hosts {@code previous} had and the current view lacks. */
  void handleView(ShardTable previous) {
    for (Attachment attachment : new ArrayList<>(attachments.values())) {
      if (attachment.attachedSlot == NOT_ATTACHED
          ? attachment.isMoving && !cluster.getState().isMember()
          : !cluster.getShards().hasSameMember(attachment.attachedSlot, previous)) {
        attachment.terminate();
      }
    }
  }

  private void scheduleRetry() {
    if (!isRetryScheduled && !holders.isEmpty()) {
      isRetryScheduled = true;
      time.scheduleAfter(
          RETRY_NANOS + RETRY_NANOS_PER_WATCH * holders.size(), this::deliverHeldUpdates);
    }
  }

  private void deliverHeldUpdates() {
    for (Attachment attachment : new ArrayList<>(holders)) {
      if (admission.admitsUpdate(attachment.owner)) {
        attachment.deliverHeldUpdate();
      }
    }
    isRetryScheduled = false;
    scheduleRetry();
  }

  private void sendUnwatch(int slot, long id) {
    sender.send(slot, new WatchMessages.Unwatch(id));
  }
}
