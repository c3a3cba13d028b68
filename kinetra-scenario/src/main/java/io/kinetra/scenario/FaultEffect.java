package io.kinetra.scenario;

import io.kinetra.core.transport.Channel;
import java.util.List;

/** What a fault does: a condition holds for a period, and an action happens at an instant. */
public sealed interface FaultEffect {
  /** Returns the scenario's {@code type}. */
  String getType();

  /** Returns whether this is a condition. */
  default boolean isCondition() {
    return true;
  }

  /** A condition on the datagrams from one set of nodes to another. */
  sealed interface Directed extends FaultEffect {
    Selection from();

    Selection to();

    Directed withDirection(Selection newFrom, Selection newTo);
  }

  /** An effect on the selected nodes' processes. */
  sealed interface OnNodes extends FaultEffect {
    Selection nodes();

    OnNodes withNodes(Selection newNodes);
  }

  /**
   * Drops datagrams of at least {@code minSizeBytes}.
   *
   * @param meanBurstLength the mean run of consecutive losses on a link; 1 means independent loss
   */
  record Loss(double rate, double meanBurstLength, int minSizeBytes, Selection from, Selection to)
      implements Directed {
    @Override
    public Loss withDirection(Selection newFrom, Selection newTo) {
      return new Loss(rate, meanBurstLength, minSizeBytes, newFrom, newTo);
    }

    @Override
    public String getType() {
      return "loss";
    }
  }

  /** Adds {@code latencyNanos} and a uniform delay below {@code jitterNanos}. */
  record Delay(long latencyNanos, long jitterNanos, Selection from, Selection to)
      implements Directed {
    @Override
    public Delay withDirection(Selection newFrom, Selection newTo) {
      return new Delay(latencyNanos, jitterNanos, newFrom, newTo);
    }

    @Override
    public String getType() {
      return "delay";
    }
  }

  record Duplicate(double rate, Selection from, Selection to) implements Directed {
    @Override
    public Duplicate withDirection(Selection newFrom, Selection newTo) {
      return new Duplicate(rate, newFrom, newTo);
    }

    @Override
    public String getType() {
      return "duplicate";
    }
  }

  record Corrupt(double rate, Selection from, Selection to) implements Directed {
    @Override
    public Corrupt withDirection(Selection newFrom, Selection newTo) {
      return new Corrupt(rate, newFrom, newTo);
    }

    @Override
    public String getType() {
      return "corrupt";
    }
  }

  /** Drops every datagram to one of a node's two ports. */
  record BlockedPort(Channel port, Selection from, Selection to) implements Directed {
    @Override
    public BlockedPort withDirection(Selection newFrom, Selection newTo) {
      return new BlockedPort(port, newFrom, newTo);
    }

    @Override
    public String getType() {
      return "blocked_port";
    }
  }

  /** Limits each machine. */
  record Bandwidth(long bitsPerSecond) implements FaultEffect {
    @Override
    public String getType() {
      return "bandwidth";
    }
  }

  /** Holds every call to the checkpoint store until the condition ends. */
  record StoreStall() implements FaultEffect {
    public static final String TYPE = "store_stall";

    @Override
    public String getType() {
      return TYPE;
    }
  }

  /**
   * Replaces the store with its state of {@code ageNanos} before the condition. The store is down
   * for the first half of the condition, and refused until an operator accepts it at the end.
   */
  record StoreRollback(long ageNanos) implements FaultEffect {
    public static final String TYPE = "store_rollback";

    @Override
    public String getType() {
      return TYPE;
    }
  }

  /** Runs {@code cluster lost --accept} for the replicated accounts on each selected node. */
  record AcceptLost(Selection nodes) implements OnNodes {
    @Override
    public AcceptLost withNodes(Selection newNodes) {
      return new AcceptLost(newNodes);
    }

    @Override
    public String getType() {
      return "accept_lost";
    }

    @Override
    public boolean isCondition() {
      return false;
    }
  }

  /** Fails calls of the selected nodes to the checkpoint store until the condition ends. */
  record StoreFailure(Selection nodes, Mode mode) implements OnNodes {
    public static final String TYPE = "store_failure";

    /** What fails. Of overlapping conditions, the one with the last constant holds. */
    public enum Mode {
      /** Each save takes effect, and then throws. */
      CONFIRMATIONS,
      SAVES,
      CALLS
    }

    @Override
    public StoreFailure withNodes(Selection newNodes) {
      return new StoreFailure(newNodes, mode);
    }

    @Override
    public String getType() {
      return TYPE;
    }
  }

  /**
   * Makes the nodes call one actor whose handler takes {@code handlerNanos} of CPU time.
   *
   * @param busyShare the share of its time that those requests take
   */
  record SlowHandler(long handlerNanos, double busyShare, boolean isParallel)
      implements FaultEffect {
    @Override
    public String getType() {
      return "slow_handler";
    }
  }

  /** Separates the groups from each other; a node in no group reaches all. */
  record Partition(List<Selection> groups) implements FaultEffect {
    @Override
    public String getType() {
      return "partition";
    }
  }

  record Pause(Selection nodes, long lengthNanos) implements OnNodes {
    @Override
    public Pause withNodes(Selection newNodes) {
      return new Pause(newNodes, lengthNanos);
    }

    @Override
    public String getType() {
      return "pause";
    }

    @Override
    public boolean isCondition() {
      return false;
    }
  }

  /** Multiplies CPU cost. */
  record Slow(Selection nodes, double factor) implements OnNodes {
    @Override
    public Slow withNodes(Selection newNodes) {
      return new Slow(newNodes, factor);
    }

    @Override
    public String getType() {
      return "slow";
    }
  }

  /** Lets no write to the data directory complete until the condition ends. */
  record ReadOnlyDisk(Selection nodes) implements OnNodes {
    @Override
    public ReadOnlyDisk withNodes(Selection newNodes) {
      return new ReadOnlyDisk(newNodes);
    }

    @Override
    public String getType() {
      return "read_only_disk";
    }
  }

  /**
   * Kills processes; {@code restartAfterNanos} may be {@link Fault#UNBOUNDED}.
   *
   * @param isWitnessed whether their exit witnesses survive, as with {@code kill -9}. Otherwise the
   *     nodes fall silent, as with a power failure
   */
  record Crash(Selection nodes, long restartAfterNanos, DiskState disk, boolean isWitnessed)
      implements OnNodes {
    /** Creates a silent crash. */
    public Crash(Selection nodes, long restartAfterNanos, DiskState disk) {
      this(nodes, restartAfterNanos, disk, /* isWitnessed= */ false);
    }

    public Crash withRestart(long newRestartAfterNanos, DiskState newDisk) {
      return new Crash(nodes, newRestartAfterNanos, newDisk, isWitnessed);
    }

    public Crash withWitness(boolean newIsWitnessed) {
      return new Crash(nodes, restartAfterNanos, disk, newIsWitnessed);
    }

    @Override
    public Crash withNodes(Selection newNodes) {
      return new Crash(newNodes, restartAfterNanos, disk, isWitnessed);
    }

    @Override
    public String getType() {
      return "crash";
    }

    @Override
    public boolean isCondition() {
      return false;
    }
  }

  /**
   * Stops processes gracefully; {@code restartAfterNanos} may be {@link Fault#UNBOUNDED}.
   *
   * @param timeoutNanos the time after which a forced drain exits with its final states, or {@link
   *     Fault#UNBOUNDED}
   */
  record Leave(Selection nodes, long restartAfterNanos, boolean isForced, long timeoutNanos)
      implements OnNodes {
    /** Creates a drain without a timeout. */
    public Leave(Selection nodes, long restartAfterNanos, boolean isForced) {
      this(nodes, restartAfterNanos, isForced, Fault.UNBOUNDED);
    }

    public Leave withRestart(long newRestartAfterNanos) {
      return new Leave(nodes, newRestartAfterNanos, isForced, timeoutNanos);
    }

    /** Creates a commanded drain. */
    public Leave(Selection nodes, long restartAfterNanos) {
      this(nodes, restartAfterNanos, /* isForced= */ false);
    }

    @Override
    public Leave withNodes(Selection newNodes) {
      return new Leave(newNodes, restartAfterNanos, isForced, timeoutNanos);
    }

    @Override
    public String getType() {
      return "leave";
    }

    @Override
    public boolean isCondition() {
      return false;
    }
  }

  /**
   * An operator continues a cluster that waits for one: the selected nodes are asked in turn, and
   * one that waits gets {@code cluster recover}, or {@code cluster init} if no node knows a
   * cluster.
   */
  record Recover(Selection nodes, long tokenFloor) implements OnNodes {
    public static final String TYPE = "recover";

    /** The time after which restarted nodes know what their cluster lacks. */
    public static final long DIAGNOSIS_NANOS = 10_000_000_000L;

    /** The time that the operator takes to ask all selected nodes. */
    public static final long LENGTH_NANOS = 5_000_000_000L;

    @Override
    public Recover withNodes(Selection newNodes) {
      return new Recover(newNodes, tokenFloor);
    }

    @Override
    public String getType() {
      return TYPE;
    }

    @Override
    public boolean isCondition() {
      return false;
    }
  }

  /** Gives the nodes the command to change {@code cluster.max_pause}. */
  record MaxPause(Selection nodes, long valueNanos) implements OnNodes {
    @Override
    public MaxPause withNodes(Selection newNodes) {
      return new MaxPause(newNodes, valueNanos);
    }

    @Override
    public String getType() {
      return "max_pause";
    }

    @Override
    public boolean isCondition() {
      return false;
    }
  }

  /**
   * Deploys a build that supports wire versions up to {@code version} for the nodes' later starts,
   * or, with {@code isActivation}, gives them the command to activate it.
   */
  record Wire(Selection nodes, int version, boolean isActivation) implements OnNodes {
    @Override
    public Wire withNodes(Selection newNodes) {
      return new Wire(newNodes, version, isActivation);
    }

    @Override
    public String getType() {
      return "wire";
    }

    @Override
    public boolean isCondition() {
      return false;
    }
  }

  /** Steps the wall clock. */
  record ClockStep(Selection nodes, long stepNanos) implements OnNodes {
    @Override
    public ClockStep withNodes(Selection newNodes) {
      return new ClockStep(newNodes, stepNanos);
    }

    @Override
    public String getType() {
      return "clock";
    }

    @Override
    public boolean isCondition() {
      return false;
    }
  }

  /** Changes the rate of the monotonic and wall clocks. */
  record ClockDrift(Selection nodes, int driftPpm) implements OnNodes {
    @Override
    public ClockDrift withNodes(Selection newNodes) {
      return new ClockDrift(newNodes, driftPpm);
    }

    @Override
    public String getType() {
      return "clock";
    }
  }
}
