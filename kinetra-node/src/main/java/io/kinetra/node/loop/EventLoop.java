package io.kinetra.node.loop;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.ReceiveBudget;
import io.kinetra.node.security.Envelope;
import io.kinetra.node.socket.UdpSocket;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jctools.queues.atomic.MpscChunkedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Drives one {@link Loop} from one socket and two queues. Each iteration runs queued inputs, reads
 * the socket, polls, and sleeps until the next input or deadline. The clock is read anew for every
 * call, because lease checks rely on it.
 */
public final class EventLoop {
  /** Protocol inputs come at a bounded rate, so only a loop that is stuck for good exceeds this. */
  private static final int PROTOCOL_QUEUE_CAPACITY = 1 << 20;

  private static final int QUEUE_CHUNK_LENGTH = 256;
  private static final int MAX_TASK_BATCH = 256;

  /** A longer gap before a poll may be a pause, during which acks have reached the socket. */
  private static final long PAUSE_THRESHOLD_NANOS = 5_000_000;

  /** Linux ends a timed wait this much later than requested. */
  private static final long TIMER_SLACK_NANOS = 50_000;

  /**
   * The bounds of one iteration.
   *
   * @param datagramCount the datagrams after which the loop polls although more are waiting
   * @param receiveNanos the time spent on datagrams after which it does the same, unless the {@link
   *     ReceiveBudget} is higher
   * @param intervalNanos the longest time for which datagrams and timers wait for a batch
   */
  record BatchLimits(int datagramCount, long receiveNanos, long intervalNanos) {}

  private final UdpSocket socket;
  private final LongSupplier clock;
  private final BatchLimits limits;
  private final BatchPolicy batchPolicy;
  private final Queue<LongConsumer> protocolInputs =
      new MpscChunkedAtomicArrayQueue<>(QUEUE_CHUNK_LENGTH, PROTOCOL_QUEUE_CAPACITY);
  private final Queue<LongConsumer> tasks;
  private final AtomicBoolean isSleeping = new AtomicBoolean();
  private final AtomicLong iterationCount = new AtomicLong();
  private final byte[] datagram = new byte[UdpSocket.BUFFER_LENGTH];
  private Runnable iterationHook = () -> {};
  private long receiveStartNanos;
  private boolean isSocketEmpty = true;

  /** The length of the last iteration if it has left datagrams unread, or else 0. */
  private long backlogCycleNanos;

  /** The loop's thread while it sleeps without watching the socket. */
  private volatile @Nullable Thread parkedThread;

  private volatile boolean isStopped;

  /** Creates a loop that does nothing until {@link #run}. */
  EventLoop(UdpSocket socket, LongSupplier clock, BatchLimits limits, int taskCapacity) {
    batchPolicy = new BatchPolicy(limits.intervalNanos());
    this.socket = socket;
    this.clock = clock;
    this.limits = limits;
    tasks = new MpscChunkedAtomicArrayQueue<>(QUEUE_CHUNK_LENGTH, taskCapacity);
  }

  /**
   * Queues an input that must not be lost. It runs before every task that is queued later.
   *
   * @throws IllegalStateException if the queue is full, which ends the calling loop
   */
  public void submitProtocolInput(LongConsumer input) {
    if (!isStopped && !protocolInputs.offer(input)) {
      throw new IllegalStateException(PROTOCOL_QUEUE_CAPACITY + " inputs are waiting for a loop");
    }
    wakeUpIfSleeping();
  }

  /**
   * Queues a task, which receives the time; returns false if the queue is full or the loop ended.
   */
  public boolean offerTask(LongConsumer task) {
    boolean isAccepted = !isStopped && tasks.offer(task);
    wakeUpIfSleeping();
    return isAccepted;
  }

  private void wakeUpIfSleeping() {
    if (isSleeping.get() && isSleeping.compareAndSet(true, false)) {
      Thread thread = parkedThread;
      if (thread == null) {
        socket.wakeUp();
      } else {
        LockSupport.unpark(thread);
      }
    }
  }

  /** Runs {@code hook} before each iteration, where another thread may continue the loop. */
  void setIterationHook(Runnable hook) {
    iterationHook = hook;
  }

  /** Tells the loop how crowded its host is; it must be called on the loop's thread. */
  void setNodesPerCore(double ratio) {
    batchPolicy.setNodesPerCore(ratio);
  }

  /** Sets what the batch policy reads, on the loop's thread. */
  void setTrafficSource(Supplier<BatchPolicy.Traffic> source) {
    batchPolicy.setTrafficSource(source);
  }

  /** Returns whether the present iteration has left datagrams unread. */
  boolean hasUnreadInput() {
    return !isSocketEmpty;
  }

  /** Drives {@code loop} on the calling thread until {@link #stop}. */
  public void run(Loop loop) throws IOException {
    while (!isStopped) {
      iterationHook.run();
      runIteration(loop);
    }
  }

  /** A method of its own, because the JVM interprets a loop's body for 60,000 iterations. */
  private void runIteration(Loop loop) throws IOException {
    runQueuedInputs();
    isSocketEmpty = receiveDatagrams(loop);
    long nowNanos = clock.getAsLong();
    if (nowNanos - receiveStartNanos > PAUSE_THRESHOLD_NANOS) {
      isSocketEmpty = receiveDatagrams(loop);
      nowNanos = clock.getAsLong();
    }
    loop.poll(nowNanos);
    // An interrupt flag that application code has left would end every sleep at once.
    boolean unused = Thread.interrupted();
    socket.flush();
    iterationCount.incrementAndGet();
    nowNanos = clock.getAsLong();
    long intervalNanos = batchPolicy.updateInterval(nowNanos, nowNanos - receiveStartNanos);
    backlogCycleNanos = isSocketEmpty ? 0 : nowNanos - receiveStartNanos;
    if (isSocketEmpty) {
      sleepUntil(loop.getNextDeadlineNanos(), intervalNanos);
    }
  }

  private void runQueuedInputs() {
    for (int i = 0; i < MAX_TASK_BATCH; i++) {
      LongConsumer task = tasks.poll();
      runProtocolInputs();
      if (task == null) {
        return;
      }
      task.accept(clock.getAsLong());
    }
  }

  private void runProtocolInputs() {
    for (LongConsumer input = protocolInputs.poll(); input != null; input = protocolInputs.poll()) {
      input.accept(clock.getAsLong());
    }
  }

  /** Returns whether the socket is empty. */
  private boolean receiveDatagrams(Loop loop) throws IOException {
    receiveStartNanos = clock.getAsLong();
    long maxReceiveNanos =
        Math.max(limits.receiveNanos(), ReceiveBudget.computeNanos(backlogCycleNanos));
    for (int i = 0; i < limits.datagramCount(); i++) {
      int length = socket.receive(datagram);
      if (length < 0) {
        return true;
      }
      batchPolicy.addDatagram(length);
      long nowNanos = clock.getAsLong();
      NodeAddress source = socket.findLocalSource(datagram, length);
      loop.handleDatagram(
          nowNanos,
          source == null ? Envelope.readSource(datagram, 0, length) : source,
          datagram,
          0,
          length);
      if (nowNanos - receiveStartNanos > maxReceiveNanos) {
        break;
      }
    }
    return false;
  }

  private void sleepUntil(long deadlineNanos, long batchIntervalNanos) throws IOException {
    parkedThread = batchIntervalNanos > 0 ? Thread.currentThread() : null;
    // Producers queue first and read the flag second, so one side always sees the other.
    isSleeping.set(true);
    long nowNanos = clock.getAsLong();
    if (deadlineNanos > nowNanos && protocolInputs.isEmpty() && tasks.isEmpty() && !isStopped) {
      if (batchIntervalNanos > 0) {
        LockSupport.parkNanos(
            receiveStartNanos + batchIntervalNanos - TIMER_SLACK_NANOS - nowNanos);
      } else {
        socket.awaitInput(deadlineNanos - nowNanos);
      }
    }
    isSleeping.set(false);
  }

  /**
   * Returns a number that is equal in two calls only if one iteration was busy in between, or -1.
   */
  public long getBusyIteration() {
    return isSleeping.get() ? -1 : iterationCount.get();
  }

  /** Makes {@link #run} return after its current iteration. */
  public void stop() {
    isStopped = true;
    wakeUpIfSleeping();
  }

  public boolean isStopped() {
    return isStopped;
  }
}
