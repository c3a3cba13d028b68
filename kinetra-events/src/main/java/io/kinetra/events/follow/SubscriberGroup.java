package io.kinetra.events.follow;

import io.kinetra.events.Cursor;
import io.kinetra.events.EventPage;
import io.kinetra.events.TopicMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers of one topic on one thread. A subscriber is only a cursor, so a slow one holds no
 * memory. Those that keep up get the topic's updates. All others share one read of its log at a
 * time, so only the topic decides on a gap, and no number of subscribers overloads it.
 *
 * <p>Events go out in <i>passes</i> over the subscribers, each of which sends all that is new.
 *
 * @param <T> an event as it is sent
 */
public final class SubscriberGroup<T> implements ActorFollower.Listener<EventPage> {
  /** The work of one task, in which an event counts as 1. */
  private static final int SLICE_COST = 1_024;

  private static final int SUBSCRIBER_COST = 8;

  /** A pass is followed by a pause of up to this multiple of its duration, which batches writes. */
  private static final int PAUSE_FACTOR = 7;

  /** No pause makes the time between the starts of two passes longer than this. */
  private static final long MAX_CYCLE_NANOS = 45_000_000;

  /** A subscriber whose start takes longer, or a repeated read, begins with a gap. */
  private static final long MAX_START_DELAY_NANOS = 1_000_000_000;

  /** All that a group needs from outside. Callbacks run later, on the group's thread. */
  public interface Environment<T> {
    long getNanoTime();

    void scheduleTask(long delayNanos, Runnable task);

    /** Asks the topic; {@code callback} gets null unless that has answered. */
    void requestPage(TopicMessage.Read read, Consumer<@Nullable EventPage> callback);

    T convertEvent(Cursor cursor, byte[] event);
  }

  /** Where one subscriber's events go. */
  public interface Sink<T> {
    /** After false, nothing is sent until {@link Subscriber#resume}. */
    boolean canSend();

    void sendPosition(Cursor cursor, boolean isGap);

    /** Returns false if {@code event} cannot be decoded or rendered, which makes it a gap. */
    boolean trySendEvent(T event);
  }

  /** A read's result; {@code number} and {@code attachCount} are those at its start. */
  private record ReadResult<T>(
      @Nullable Cursor requested, EventPage page, EventRun<T> run, long number, long attachCount) {}

  private final Environment<T> environment;
  private final Backoff backoff = new Backoff();

  // A subscriber is in one of these queues or in one of the pass, unless its sink is full.
  private LinkedQueue<Subscriber> resumedSubscribers = new LinkedQueue<>();
  private LinkedQueue<Subscriber> currentSubscribers = new LinkedQueue<>();
  private LinkedQueue<Subscriber> laggingSubscribers = new LinkedQueue<>();
  private final Queue<LinkedQueue<Subscriber>> passQueues = new ArrayDeque<>(3);

  /** The latest updates since the last attach, up to the end of the log. */
  private @Nullable EventRun<T> liveRun;

  private @Nullable ReadResult<T> readResult;
  private long attachCount;
  private long readCount;
  private long failedReadCount;
  private long nextPassNanos;
  private int remainingCost;
  private boolean hasUpdate;
  private boolean isReading;
  private boolean isPassPending;

  public SubscriberGroup(Environment<T> environment) {
    this.environment = environment;
    nextPassNanos = environment.getNanoTime();
  }

  /** Adds a subscriber, which continues after the cursor of {@code start} if that has one. */
  public Subscriber addSubscriber(TopicMessage.Read start, Sink<T> sink) {
    Subscriber subscriber = new Subscriber(start, sink);
    subscriber.resume();
    return subscriber;
  }

  @Override
  public void handleAttach() {
    attachCount++;
    liveRun = null;
    hasUpdate = true;
    schedulePass();
  }

  @Override
  public void handleUpdate(EventPage page) {
    if (liveRun == null || !liveRun.getEnd().equals(page.start())) {
      liveRun = new EventRun<>(page.start());
    }
    liveRun.addEntries(page.entries(), environment::convertEvent);
    hasUpdate = true;
    schedulePass();
  }

  private void schedulePass() {
    if (!isPassPending) {
      isPassPending = true;
      environment.scheduleTask(
          Math.max(0, nextPassNanos - environment.getNanoTime()), this::beginPass);
    }
  }

  private void beginPass() {
    Cursor liveEnd = liveRun == null ? null : liveRun.getEnd();
    ReadResult<T> result = readResult;
    readResult = null;
    if (hasUpdate) {
      hasUpdate = false;
      currentSubscribers = moveToPass(currentSubscribers);
    }
    if (result != null) {
      laggingSubscribers = moveToPass(laggingSubscribers);
    }
    resumedSubscribers = moveToPass(resumedSubscribers);
    runSlice(environment.getNanoTime(), liveEnd, result);
  }

  /** Returns an empty queue in place of {@code subscribers}. */
  private LinkedQueue<Subscriber> moveToPass(LinkedQueue<Subscriber> subscribers) {
    if (subscribers.isEmpty()) {
      return subscribers;
    }
    passQueues.add(subscribers);
    return new LinkedQueue<>();
  }

  private void runSlice(long startNanos, @Nullable Cursor liveEnd, @Nullable ReadResult<T> result) {
    for (remainingCost = SLICE_COST; remainingCost > 0 && !passQueues.isEmpty(); ) {
      if (passQueues.element().isEmpty()) {
        passQueues.remove();
      } else {
        remainingCost -= SUBSCRIBER_COST;
        passQueues.element().getFirst().advance(result);
      }
    }
    if (!passQueues.isEmpty()) {
      environment.scheduleTask(0, () -> runSlice(startNanos, liveEnd, result));
      return;
    }
    if (liveRun != null && liveEnd != null) {
      liveRun.removeItemsUpTo(liveEnd);
    }
    long nowNanos = environment.getNanoTime();
    long durationNanos = nowNanos - startNanos;
    nextPassNanos =
        nowNanos + Math.min(PAUSE_FACTOR * durationNanos, MAX_CYCLE_NANOS - durationNanos);
    isPassPending = false;
    startRead();
    if (hasUpdate || readResult != null || !resumedSubscribers.isEmpty()) {
      schedulePass();
    }
  }

  private void startRead() {
    if (isReading || readResult != null || laggingSubscribers.isEmpty()) {
      return;
    }
    isReading = true;
    Subscriber reader = laggingSubscribers.getFirst();
    reader.moveTo(laggingSubscribers); // To the end, so that the subscribers take turns.
    Cursor requested = reader.cursor;
    long number = ++readCount;
    long startAttachCount = attachCount;
    environment.requestPage(
        new TopicMessage.Read(requested, reader.isFromOldest),
        page -> {
          if (page == null) {
            failedReadCount++;
            environment.scheduleTask(backoff.takeDelayNanos(), this::finishRead);
            return;
          }
          backoff.reset();
          EventRun<T> run = new EventRun<>(page.start());
          run.addEntries(page.entries(), environment::convertEvent);
          readResult = new ReadResult<>(requested, page, run, number, startAttachCount);
          finishRead();
        });
  }

  private void finishRead() {
    isReading = false;
    schedulePass();
  }

  /** One subscription. */
  public final class Subscriber extends LinkedQueue.Node<Subscriber> {
    private final Sink<T> sink;
    private final boolean isFromOldest;
    private final long startNanos = environment.getNanoTime();
    private final long priorFailedReadCount = failedReadCount;
    private @Nullable Cursor cursor;

    /** The reads that had begun when it got its cursor. */
    private long priorReadCount = readCount;

    /** The attach count at which it was last at the log's end. */
    private long currentAttachCount = -1;

    private boolean hasPosition;
    private boolean isCancelled;

    private Subscriber(TopicMessage.Read start, Sink<T> sink) {
      this.sink = sink;
      isFromOldest = start.isFromOldest();
      cursor =
          start.cursor() == null && !isFromOldest && liveRun != null
              ? liveRun.getEnd()
              : start.cursor();
    }

    /** Returns whether it is unknown yet where "the next event" is. */
    public boolean isStartPending() {
      return cursor == null && !isFromOldest;
    }

    /** Continues after its sink was full; otherwise it has no effect. */
    public void resume() {
      if (queue == null && !isCancelled) {
        moveTo(resumedSubscribers);
        schedulePass();
      }
    }

    /** Ends the subscription. */
    public void cancel() {
      isCancelled = true;
      moveTo(null);
    }

    private void moveTo(@Nullable LinkedQueue<Subscriber> newQueue) {
      if (queue != null) {
        queue.remove(this);
      }
      if (newQueue != null && !isCancelled) {
        newQueue.addLast(this);
      }
    }

    private void advance(@Nullable ReadResult<T> result) {
      if (!sink.canSend() || (result != null && !trySendPage(result)) || !trySendLiveRun()) {
        moveTo(null);
      } else if (cursor != null
          && currentAttachCount == attachCount
          && (liveRun == null || cursor.compareTo(liveRun.getEnd()) >= 0)) {
        moveTo(currentSubscribers);
      } else {
        moveTo(laggingSubscribers);
      }
    }

    /** Returns false if the sink has become full. */
    private boolean trySendPage(ReadResult<T> result) {
      EventPage page = result.page();
      if (cursor == null) {
        if (isFromOldest && page.isFirst()) {
          sendPosition(page.start(), /* isGap= */ false);
        } else if (!isFromOldest && page.isLast()) {
          startAtEnd(result.run().getEnd());
        }
      } else if (isMissingFromLog(cursor, result)) {
        sendPosition(page.start(), /* isGap= */ true);
      }
      return trySendRun(result.run(), page.isLast() ? result.attachCount() : -1);
    }

    /** A read that began earlier may have preceded the append that {@code position} follows. */
    private boolean isMissingFromLog(Cursor position, ReadResult<T> result) {
      EventPage page = result.page();
      return result.number() > priorReadCount
          && ((page.isGap() && position.equals(result.requested()))
              || (page.isFirst() && position.compareTo(page.start()) < 0));
    }

    private boolean trySendLiveRun() {
      if (liveRun == null) {
        return true;
      }
      if (isStartPending()) {
        startAtEnd(liveRun.getEnd());
      }
      return trySendRun(liveRun, attachCount);
    }

    /**
     * Sends what {@code run} has after the cursor, and returns false if the sink has become full.
     *
     * @param endAttachCount the attach count at which {@code run} reached the log's end, or -1
     */
    private boolean trySendRun(EventRun<T> run, long endAttachCount) {
      List<EventRun.Item<T>> items = run.findItemsAfter(cursor);
      if (items == null || cursor == null) {
        return true;
      }
      if (!hasPosition) {
        sendPosition(cursor, /* isGap= */ false);
      }
      for (EventRun.Item<T> item : items) {
        if (isCancelled || !sink.canSend()) {
          return false;
        }
        remainingCost--;
        if (item.event() != null && sink.trySendEvent(item.event())) {
          setCursor(item.cursor());
        } else {
          sendPosition(item.cursor(), /* isGap= */ true);
        }
      }
      currentAttachCount = endAttachCount;
      return true;
    }

    /** A log that has never had an entry has no gap. */
    private void startAtEnd(Cursor end) {
      boolean isLate =
          failedReadCount > priorFailedReadCount
              || environment.getNanoTime() - startNanos > MAX_START_DELAY_NANOS;
      sendPosition(end, isLate && end.offset() > 0);
    }

    private void sendPosition(Cursor position, boolean isGap) {
      hasPosition = true;
      setCursor(position);
      sink.sendPosition(position, isGap);
    }

    private void setCursor(Cursor position) {
      cursor = position;
      priorReadCount = readCount;
    }
  }
}
