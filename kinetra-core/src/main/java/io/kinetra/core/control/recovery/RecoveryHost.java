package io.kinetra.core.control.recovery;

import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.MemberRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.RecoveryMessages.StateReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The process whose membership a founding or recovery inspects, ends and begins. */
public interface RecoveryHost {
  ClusterState getState();

  /** Returns whether this process takes part in the protocol: it is a member or is joining. */
  boolean isActive();

  /** Returns null unless this process is joining. */
  @Nullable Joiner getJoiner();

  /** Ends the present generation or join attempt for good, and begins a new attempt. */
  void restartJoining(long nowNanos);

  /** Sets whether a recovery needs this process. If it is stopping, it exits only afterwards. */
  void setSealing(boolean isSealing);

  /** Describes this process's view to {@code destination}, if it is a member. */
  void sendNotice(long nowNanos, NodeAddress destination);

  /**
   * Installs the first view of a new or recovered cluster. The other founders join it as usual.
   *
   * @param founders this node, then others that {@code reports} describe
   * @param needsFence whether members of earlier views may still hold leases
   * @param isCommanded whether an operator asked for it, so that no disk need know the highest
   *     token
   */
  void foundView(
      long nowNanos,
      List<MemberRecord> founders,
      Map<NodeAddress, StateReport> reports,
      boolean needsFence,
      boolean isCommanded);
}
