package io.kinetra.sim.fabric;

import io.kinetra.core.DataLoop;
import io.kinetra.core.LoopObserver;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.ReceiveBudget;
import io.kinetra.core.transport.Transport;
import io.kinetra.sim.engine.Partition;
import io.kinetra.trace.DropReason;
import io.kinetra.trace.TraceWriter;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The thread of one loop. A pass handles the queued inputs, then the waiting datagrams, then polls.
 * All of it happens at one instant, after which the loop is busy for the CPU time that the pass
 * cost. Whatever arrives meanwhile waits, so batches grow with the load, as on a real node.
 */
final class LoopDriver<L extends Loop> extends LocalEvent implements Transport {
  /** A call into the loop. */
  @FunctionalInterface
  interface Input<L> {
    void deliver(L loop, long localNanos);
  }

  private final SimulatedNode node;
  private final Socket socket;
  private final Channel channel;
  private final Partition partition;
  private final TraceWriter trace;
  private final ProcessClock clock;
  private final ArrayDeque<Input<L>> priorityInputs = new ArrayDeque<>(4);
  private final ArrayDeque<Input<L>> inputs = new ArrayDeque<>(4);
  private final ReceiveQueue receiveBuffer = new ReceiveQueue();

  /** Multiplies this loop's costs, beyond the factor of its node. */
  double cpuFactor = 1;

  /** How long each pass waits for a core that other programs have. */
  long stallNanos;

  /** The work after which this loop's code is compiled. */
  long coldNanos;

  private @Nullable L loop;
  private long stepRecordCount;
  private EventSink events = EventSink.NONE;
  private LoopObserver observer = LoopObserver.NONE;
  private long receiveBudgetNanos = ReceiveBudget.computeNanos(0);
  private long busyUntilNanos;
  private long totalCpuNanos;
  private boolean isRunnable = true;

  LoopDriver(SimulatedNode node, Socket socket, ProcessClock clock) {
    super(node);
    this.node = node;
    this.socket = socket;
    this.clock = clock;
    channel = socket.getChannel();
    partition = node.getMachine().partition();
    trace = node.getMachine().trace();
  }

  /** Runs before the loop is created. */
  void setObserver(LoopObserver newObserver) {
    observer = newObserver;
  }

  LoopObserver getObserver() {
    return observer;
  }

  void start(L newLoop, EventSink sink) {
    events = sink;
    loop = newLoop;
    socket.bind(this);
    wakeAt(partition.getNowNanos());
  }

  L getLoop() {
    return Objects.requireNonNull(loop);
  }

  SimulatedNode getNode() {
    return node;
  }

  long getTotalCpuNanos() {
    return totalCpuNanos;
  }

  /** Returns the time that the present pass has reached. */
  long getProgressNanos() {
    return Math.max(busyUntilNanos, partition.getNowNanos());
  }

  /** Queues {@code input} and wakes the loop no later than {@code timeNanos}. */
  void submit(long timeNanos, Input<L> input) {
    inputs.add(input);
    wakeAt(timeNanos);
  }

  /** Queues {@code input} ahead of all that {@link #submit} has queued. */
  void submitWithPriority(long timeNanos, Input<L> input) {
    priorityInputs.add(input);
    wakeAt(timeNanos);
  }

  /** Returns false if the receive buffer is full. */
  boolean offerDatagram(long nowNanos, Datagram datagram) {
    if (isRunnable && nowNanos >= busyUntilNanos && receiveBuffer.isEmpty()) {
      runPass(nowNanos, datagram);
      return true;
    }
    if (!receiveBuffer.tryAdd(datagram, socket.isSharingMemory(datagram.sourceNode))) {
      return false;
    }
    wakeAt(nowNanos);
    return true;
  }

  void pause() {
    isRunnable = false;
    partition.cancel(this);
  }

  void resume() {
    isRunnable = true;
    wakeAt(partition.getNowNanos());
  }

  void stop() {
    pause();
    socket.bind(null);
    while (!receiveBuffer.isEmpty()) {
      socket.recordDrop(partition.getNowNanos(), receiveBuffer.removeNext(), DropReason.NO_PROCESS);
    }
  }

  /** Makes the loop run a pass at {@code timeNanos}, or when it is next idle. */
  void wakeAt(long timeNanos) {
    long wakeNanos = Math.max(timeNanos, busyUntilNanos);
    if (isRunnable && wakeNanos < getScheduledNanos()) {
      partition.schedule(this, wakeNanos);
    }
  }

  /** Multiplies the rest of the present pass by {@code ratio}, because the CPU's speed changed. */
  void rescaleBusyTime(double ratio) {
    long nowNanos = partition.getNowNanos();
    if (busyUntilNanos > nowNanos) {
      busyUntilNanos = nowNanos + 1 + (long) ((busyUntilNanos - nowNanos) * ratio);
      partition.cancel(this);
      wakeAt(nowNanos);
    }
  }

  double getCpuFactor() {
    return node.getCpuFactor() * cpuFactor * CpuCosts.getColdFactor(coldNanos);
  }

  void chargeCpu(long costNanos) {
    long scaledNanos = Math.max(1, (long) (costNanos * getCpuFactor()));
    coldNanos = Math.max(0, coldNanos - costNanos);
    busyUntilNanos = getProgressNanos() + scaledNanos;
    totalCpuNanos += scaledNanos;
  }

  @Override
  public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
    observer.onSend(destination, buffer, offset, length);
    chargeCpu(
        (isSharingMemory(destination) ? CpuCosts.SHARED_MEMORY_NANOS : CpuCosts.SEND_NANOS)
            + length * CpuCosts.BYTE_NANOS);
    socket.send(partition.getNowNanos(), busyUntilNanos, destination, buffer, offset, length);
  }

  @Override
  public boolean canSendJumbo(NodeAddress peer) {
    return socket.canSendJumbo();
  }

  @Override
  public boolean isSharingMemory(NodeAddress peer) {
    return socket.isSharingMemory(peer);
  }

  @Override
  public boolean hasUnreadInput() {
    return !receiveBuffer.isEmpty();
  }

  @Override
  protected void fire(long nowNanos) {
    runPass(nowNanos, null);
  }

  private void runPass(long nowNanos, @Nullable Datagram arrival) {
    L target = getLoop();
    long localNanos = clock.read(nowNanos);
    long passNanos = CpuCosts.getPassNanos(nowNanos - busyUntilNanos);
    CorePool cores = node.getMachine().cores();
    busyUntilNanos = Math.max(busyUntilNanos, cores.acquireCore(nowNanos));
    busyUntilNanos += stallNanos;
    chargeCpu(passNanos);
    try {
      deliverInputs(target, localNanos, priorityInputs);
      deliverInputs(target, localNanos, inputs);
      if (arrival != null) {
        deliver(target, nowNanos, localNanos, arrival);
      } else {
        deliverBuffered(target, nowNanos, localNanos);
      }
      observer.onPoll(localNanos);
      target.poll(localNanos);
      observer.onPollComplete(localNanos, target);
      chargeStepRecords(target);
      boolean hasBacklog = !inputs.isEmpty() || !receiveBuffer.isEmpty();
      receiveBudgetNanos =
          ReceiveBudget.computeNanos(receiveBuffer.isEmpty() ? 0 : busyUntilNanos - nowNanos);
      scheduleNextPass(hasBacklog ? nowNanos : clock.toRunNanos(target.getNextDeadlineNanos()));
    } catch (RuntimeException e) {
      node.failProcess(e);
    }
    cores.releaseCore(busyUntilNanos);
    if (channel == Channel.DATA) {
      node.afterApplicationCode();
    }
  }

  private void chargeStepRecords(L target) {
    if (target instanceof DataLoop data && data.getStepRecordCount() > stepRecordCount) {
      chargeCpu((data.getStepRecordCount() - stepRecordCount) * CpuCosts.RECORD_NANOS);
      stepRecordCount = data.getStepRecordCount();
    }
  }

  private void deliverInputs(L target, long localNanos, ArrayDeque<Input<L>> queue) {
    for (int count = queue.size(); count > 0; count--) {
      chargeCpu(CpuCosts.INPUT_NANOS);
      queue.remove().deliver(target, localNanos);
    }
  }

  private void deliverBuffered(L target, long nowNanos, long localNanos) {
    long endNanos = channel == Channel.DATA ? busyUntilNanos + receiveBudgetNanos : Long.MAX_VALUE;
    while (!receiveBuffer.isEmpty() && busyUntilNanos <= endNanos) {
      deliver(target, nowNanos, localNanos, receiveBuffer.removeNext());
    }
  }

  private void deliver(L target, long nowNanos, long localNanos, Datagram datagram) {
    byte[] bytes = datagram.bytes;
    int from = datagram.sourceNode;
    int to = node.getIndex();
    chargeCpu(
        (socket.isSharingMemory(from) ? CpuCosts.SHARED_MEMORY_NANOS : CpuCosts.RECEIVE_NANOS)
            + bytes.length * CpuCosts.BYTE_NANOS);
    if (datagram.isCorrupted) {
      events.onDatagramRejected(localNanos, socket.getAddress(from), RejectReason.UNAUTHENTICATED);
    } else {
      trace.recordDelivered(nowNanos, channel, from, to, bytes, 0, bytes.length);
      NodeAddress source = socket.getAddress(from);
      observer.onDatagram(localNanos, source, bytes, 0, bytes.length);
      target.handleDatagram(localNanos, source, bytes, 0, bytes.length);
    }
  }

  private void scheduleNextPass(long deadlineNanos) {
    long wakeNanos = Math.max(deadlineNanos, busyUntilNanos);
    if (wakeNanos == Long.MAX_VALUE) {
      partition.cancel(this);
    } else if (wakeNanos != getScheduledNanos()) {
      partition.schedule(this, wakeNanos);
    }
  }
}
