package io.kinetra.verify.check;

import static io.kinetra.verify.check.ScriptedHistory.toNanos;

import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.View;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.PairRecord;
import io.kinetra.trace.PairRecord.Incarnation;
import java.util.List;
import java.util.stream.IntStream;

/** Adds pairs, recoveries and stalls of the store to a {@link ScriptedHistory}. */
final class ReplicationSteps {
  private final ScriptedHistory history;
  private int pairRevision;

  ReplicationSteps(ScriptedHistory history) {
    this.history = history;
  }

  /** Gives the present generation of {@code host} the present ones of {@code holders}. */
  void setPair(double seconds, int host, int... holders) {
    PairRecord pair =
        new PairRecord(
            getIncarnation(host),
            ++pairRevision,
            IntStream.of(holders).mapToObj(this::getIncarnation).toList());
    history.atNode(seconds, 0, trace -> trace.recordPairs(toNanos(seconds), List.of(pair)));
  }

  void stallStore(double startSeconds, double endSeconds) {
    for (double seconds : List.of(startSeconds, endSeconds)) {
      history.add(
          seconds,
          NodeAddresses.NO_NODE,
          writer ->
              writer.recordFault(
                  toNanos(seconds), 0, seconds == startSeconds, FaultEffect.StoreStall.TYPE));
    }
  }

  /** Like {@link #stallStore}, for the calls of {@code node} alone. */
  void failStore(double startSeconds, double endSeconds, int node) {
    TimelineEvent.OnNode step =
        new TimelineEvent.SetStoreFailure(0, node, FaultEffect.StoreFailure.Mode.CALLS);
    for (double seconds : List.of(startSeconds, endSeconds)) {
      history.add(
          seconds,
          NodeAddresses.NO_NODE,
          writer -> {
            boolean isStart = seconds == startSeconds;
            writer.recordFault(toNanos(seconds), 0, isStart, FaultEffect.StoreFailure.TYPE);
            if (isStart) {
              FaultRecorder.recordStep(writer, toNanos(seconds), step);
            }
          });
    }
  }

  /** Installs a last view of {@code members}, each with a new generation. */
  void recoverMembers(double seconds, List<Integer> members) {
    View previous = history.getView();
    int number = previous.getNumber() + 4_096;
    List<Member> entries =
        members.stream()
            .map(
                node ->
                    new Member(
                        node,
                        ScriptedHistory.getAddress(node),
                        number,
                        node,
                        false,
                        MemberProfile.EMPTY_HOST))
            .toList();
    View next = new View(number, 1_000 + number, ScriptedHistory.NODE_COUNT, entries);
    members.forEach(
        node -> history.installView(seconds, node, previous, next, ScriptedHistory.CLUSTER_ID));
  }

  private Incarnation getIncarnation(int node) {
    return new Incarnation(node, history.getView().getGeneration(node));
  }
}
