package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.NEVER;
import static io.kinetra.core.control.Durations.SECOND;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.ViewCompletion;
import io.kinetra.core.transport.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** One process of a {@link ControlCluster}. Its data loop completes each view as soon as it can. */
final class ControlProcess implements ControlOutput, EventSink, Transport {
  final int index;
  final List<RejectReason> rejections = new ArrayList<>();
  final List<String> evictionReasons = new ArrayList<>();
  Impairment impairment = Impairment.NONE;
  boolean isDataLoopStuck;
  boolean isDiskReadOnly;
  boolean completesViews = true;

  /** Whether the data loop stays in its drain, and so does not ask to leave. */
  boolean hasActors;

  byte[] hint;
  boolean hasLeft;

  /** The number of times that a lease ran out before its extension, while the process ran. */
  int lapseCount;

  private final ControlCluster cluster;
  private final ControlLoop loop;
  private final long startNanos;
  private final long clockOriginNanos;
  private final double clockRate;
  private final Queue<Runnable> inputs = new ArrayDeque<>();
  private ClusterState state = ClusterState.INITIAL;
  private boolean isRunning = true;
  private long resumeNanos = -2 * SECOND;
  private long timerNanos = NEVER;
  private int completedViewNumber;
  private long hintCount;
  private long syncEndNanos;

  ControlProcess(ControlCluster cluster, int index, byte[] hint) {
    this.cluster = cluster;
    this.index = index;
    this.hint = hint;
    startNanos = cluster.getNowNanos();
    clockOriginNanos = 1 + cluster.random.nextLong(1_000 * SECOND);
    clockRate = 1 + cluster.maxDriftPpm * 1e-6 * (cluster.random.nextInt(3) - 1);
    NodeIdentity identity =
        new NodeIdentity(
            ControlCluster.getAddress(index),
            index * cluster.machineCount / cluster.size(),
            cluster.seeds,
            cluster.isSeedListComplete,
            cluster.random.nextLong(),
            cluster.profiles.apply(index),
            cluster.clusterName,
            cluster.lockId,
            cluster.contracts.apply(index));
    loop = new ControlLoop(identity, cluster.config, hint, this, this, this, getLocalNanos());
    cluster.schedule(0, this::reportProgress);
  }

  ClusterState getState() {
    return state;
  }

  ControlStatus getStatus() {
    return loop.getStatus(getLocalNanos());
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean isLeased() {
    return state.isLeased(getLocalNanos());
  }

  long getRunNanos() {
    return cluster.getNowNanos();
  }

  long getResumeNanos() {
    return resumeNanos;
  }

  long convertToRunNanos(long localNanos) {
    return startNanos + (long) Math.ceil((localNanos - clockOriginNanos) / clockRate);
  }

  void crash() {
    isRunning = false;
  }

  void pause(long durationNanos) {
    resumeNanos = Math.max(resumeNanos, cluster.getNowNanos() + durationNanos);
    cluster.schedule(durationNanos, this::runInputs);
  }

  void submit(ControlCommand command) {
    enqueue(() -> loop.handleCommand(getLocalNanos(), command));
  }

  List<NodeAddress> listMissingMembers() {
    return loop.findMissingMembers().addresses();
  }

  /** Acts as an operator who confirms whatever this process lists. */
  void confirmRecovery(long tokenFloor) {
    submit(new ControlCommand.DeclareDead(listMissingMembers()));
    submit(new ControlCommand.Recover(tokenFloor));
  }

  void confirmRecovery() {
    confirmRecovery(0);
  }

  void deliver(NodeAddress source, byte[] datagram) {
    enqueue(() -> loop.handleDatagram(getLocalNanos(), source, datagram, 0, datagram.length));
  }

  @Override
  public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
    if (length > BASE_DATAGRAM_LENGTH) {
      throw new AssertionError("length=" + length + " exceeds " + BASE_DATAGRAM_LENGTH);
    }
    cluster.send(index, destination, Arrays.copyOfRange(buffer, offset, offset + length));
  }

  @Override
  public void publish(ClusterState next) {
    cluster.monitor.checkState(this, state, next);
    long expiryNanos = convertToRunNanos(state.leaseExpiryNanos());
    if (state.leaseExpiryNanos() != 0
        && next.leaseExpiryNanos() != state.leaseExpiryNanos()
        && !isLeased()
        && expiryNanos > resumeNanos) {
      lapseCount++;
    }
    if (state.isMember() && !next.isMember()) {
      ControlCommand report = new ControlCommand.ReportNoActors(state.generation());
      cluster.schedule(0, () -> submit(report));
    }
    state = next;
    int viewNumber = next.view().getNumber();
    if (isLeased() && completesViews && viewNumber > completedViewNumber) {
      completedViewNumber = viewNumber;
      cluster.schedule(
          MILLISECOND,
          () -> {
            cluster.monitor.recordCompletion(index, next.generation(), viewNumber);
            submit(
                new ControlCommand.CompleteView(next.generation(), new ViewCompletion(viewNumber)));
            if (next.view().isDraining(next.selfSlot()) && !hasActors) {
              submit(new ControlCommand.Leave());
            }
          });
    }
  }

  @Override
  public void storeHint(byte[] newHint) {
    long count = ++hintCount;
    syncEndNanos = Math.max(syncEndNanos, cluster.getNowNanos()) + cluster.syncNanos;
    cluster.schedule(
        syncEndNanos - cluster.getNowNanos(),
        () -> {
          // A graceful stop waits for the disk, and a crash loses the write.
          if ((isRunning || hasLeft) && !isDiskReadOnly) {
            hint = newHint;
            cluster.storedHints.add(new ControlCluster.StoredHint(index, newHint));
            submit(new ControlCommand.ConfirmHints(count));
          }
        });
  }

  @Override
  public void onEviction(long nowNanos, Member member, String reason) {
    evictionReasons.add(reason);
  }

  @Override
  public void onImpairment(long nowNanos, Impairment newImpairment) {
    impairment = newImpairment;
  }

  @Override
  public void onLeft() {
    hasLeft = true;
    isRunning = false;
  }

  @Override
  public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
    rejections.add(reason);
  }

  @Override
  public String toString() {
    return "\nnode="
        + index
        + " "
        + getStatus().phase()
        + " generation="
        + state.generation()
        + " view="
        + state.view().getNumber()
        + " members="
        + state.view().getMemberCount()
        + " settled="
        + state.settledViewNumber()
        + " leased="
        + isLeased();
  }

  private long getLocalNanos() {
    return clockOriginNanos + (long) ((cluster.getNowNanos() - startNanos) * clockRate);
  }

  private void reportProgress() {
    if (isRunning) {
      if (!isDataLoopStuck && cluster.getNowNanos() >= resumeNanos) {
        submit(new ControlCommand.ReportProgress());
      }
      cluster.schedule(SECOND, this::reportProgress);
    }
  }

  private void enqueue(Runnable input) {
    if (isRunning) {
      inputs.add(input);
      runInputs();
    }
  }

  private void runInputs() {
    long nowNanos = cluster.getNowNanos();
    if (!isRunning || nowNanos < resumeNanos) {
      return;
    }
    while (!inputs.isEmpty()) {
      inputs.remove().run();
    }
    loop.poll(getLocalNanos());
    long deadlineNanos = loop.getNextDeadlineNanos();
    long wakeNanos =
        deadlineNanos == NEVER
            ? NEVER
            : Math.max(nowNanos, convertToRunNanos(deadlineNanos)) + 1_000;
    if (wakeNanos < timerNanos || timerNanos <= nowNanos) {
      timerNanos = wakeNanos;
      if (wakeNanos != NEVER) {
        cluster.schedule(
            wakeNanos - nowNanos,
            () -> {
              if (timerNanos == wakeNanos) {
                runInputs();
              }
            });
      }
    }
  }
}
