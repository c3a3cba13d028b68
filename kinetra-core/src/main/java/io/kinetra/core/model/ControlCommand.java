package io.kinetra.core.model;

import java.util.List;

/** An input of the control loop that comes from the operator or the data loop. */
public sealed interface ControlCommand {
  /**
   * Founds a cluster with a random id once every seed has reported that it knows none.
   *
   * @param tokenFloor a value that later fencing tokens exceed, also in an existing cluster
   * @param isFirstStart whether the caller has started every node itself, for the first time.
   *     Otherwise a new process first listens for the nodes of an existing cluster
   * @param seedDelayNanos how long those nodes may take to learn the new address of a seed
   */
  record Initialize(long tokenFloor, boolean isFirstStart, long seedDelayNanos)
      implements ControlCommand {
    public Initialize {
      int unused = ViewNumbers.toViewFloor(tokenFloor);
    }

    /** Creates an operator's command. */
    public Initialize(long tokenFloor) {
      this(tokenFloor, /* isFirstStart= */ false, 0);
    }

    /** Creates the command of a simulation or a test that has just started all nodes. */
    public Initialize() {
      this(0, /* isFirstStart= */ true, 0);
    }
  }

  /** States, for the next {@link Recover} only, that the nodes at {@code addresses} are down. */
  record DeclareDead(List<NodeAddress> addresses) implements ControlCommand {
    public DeclareDead {
      addresses = List.copyOf(addresses);
    }
  }

  /**
   * Continues a cluster without a quorum, unless a member is missing that was not declared dead.
   * Other builds read this layout in recordings.
   *
   * @param tokenFloor a value that the recovered cluster's fencing tokens exceed
   */
  record Recover(long tokenFloor) implements ControlCommand {
    public Recover {
      int unused = ViewNumbers.toViewFloor(tokenFloor);
    }

    public Recover() {
      this(0);
    }
  }

  /** Asks for a view whose fencing tokens all exceed {@code tokenFloor}. */
  record RaiseTokenFloor(long tokenFloor) implements ControlCommand {
    public RaiseTokenFloor {
      int unused = ViewNumbers.toViewFloor(tokenFloor);
    }
  }

  /**
   * From the data loop or an effect: proposes a {@link View#getStoreId}, above the floors raised
   * until now, unless it is 0; and a {@link View#getStoreEpoch}, unless it is {@code NONE}.
   */
  record SetStoreId(int generation, long storeId, StoreEpoch epoch) implements ControlCommand {}

  /** Asks for a view with another {@code cluster.max_pause}. It needs wire version 6. */
  record SetMaxPause(long maxPauseNanos) implements ControlCommand {}

  /** Asks for a view in which {@code version} is active; every member must support it. */
  record RaiseWireVersion(int version) implements ControlCommand {}

  /**
   * Records that a release may discard the components that it cannot keep from the states of the
   * present members and of all earlier ones. It needs wire version 6.
   */
  record DiscardNewComponents() implements ControlCommand {}

  /** From the driver: the first {@code count} hints of this process, or a later one, are synced. */
  record ConfirmHints(long count) implements ControlCommand {}

  /** Replaces the seed list, for example after a DNS name resolved to other addresses. */
  record UpdateSeeds(List<NodeAddress> seeds) implements ControlCommand {}

  /** Starts a graceful stop: a view marks this node as draining. */
  record Drain() implements ControlCommand {}

  /** From the data loop: like {@link Drain}, for a commanded drain, which may fail. */
  record TryDrain() implements ControlCommand {}

  /** From the data loop: a commanded drain has failed, so the node stays a member. */
  record CancelDrain() implements ControlCommand {}

  /** The process will end, so a stopping core that is no member need not wait for the others. */
  record AllowExit() implements ControlCommand {}

  /** From the data loop: no actor runs here any more, so a view may remove it without a fence. */
  record Leave() implements ControlCommand {}

  /** From the data loop: {@code generation} has ended, and left no suspended actor to reclaim. */
  record ReportNoActors(int generation) implements ControlCommand {}

  /**
   * From the data loop: it has all states and copies with which the member at {@code address}
   * stopped in {@code view}.
   */
  record ReportFinalView(NodeAddress address, View view) implements ControlCommand {}

  /** From the data loop: how far its registry entries have reached their primaries. */
  record CompleteView(int generation, ViewCompletion completion) implements ControlCommand {}

  /**
   * From the data loop of a starting member: it can take the shards of {@code shardStep}, or none
   * if that is 0.
   */
  record RequestShards(int generation, int shardStep) implements ControlCommand {}

  /** From the data loop: the holders of its next pair have caught up, so a view may record it. */
  record RequestPair(PairChange change) implements ControlCommand {}

  /** From the data loop: a link to {@code address} has stalled, so the peer should be probed. */
  record ProbePeer(NodeAddress address) implements ControlCommand {}

  /** From the data loop, every second: a node that stops sending it leaves the cluster. */
  record ReportProgress() implements ControlCommand {}

  /**
   * On behalf of the data loop: a handler blocks it, for an interval that counts as progress.
   * Meanwhile it neither tests its data port nor answers there.
   */
  record ReportBlockedLoop() implements ControlCommand {}

  /**
   * From the data loop: it has made progress if the whole process was paused for over {@code
   * excessNanos} since its last report.
   */
  record ReportLongTurns(long excessNanos) implements ControlCommand {}

  /**
   * From the data loop: a round of probes on the data port has ended without the answers of a
   * quorum, or those have arrived after such a round.
   *
   * @param reachedSlot with {@link DataReach#MINORITY}, a member that still answers, or -1
   */
  record ReportDataPaths(DataReach reach, int reachedSlot) implements ControlCommand {
    /** How long a round waits for its answers. */
    public static final long ROUND_NANOS = 250_000_000;
  }

  /** From the data loop: whether it can start no actor, for lack of memory or of its store. */
  record ReportCapacity(boolean isFull) implements ControlCommand {}
}
