package io.kinetra.sim.replica;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.replica.Copies;
import io.kinetra.core.data.replica.CopyListener;
import io.kinetra.core.data.replica.CopyRefusal;
import io.kinetra.core.data.replica.FrozenCopies;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.model.BackupPair;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.MemberRef;
import io.kinetra.sim.fabric.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Writes records on one generation of a node, as its replicated actors would. */
final class CopyingHost implements CopyListener {
  final SimulatedProcess process;
  final MemberRef member;
  final Copies copies;
  final Map<ActorKey, Long> confirmedSequences = new LinkedHashMap<>();
  final List<CopyRefusal> refusals = new ArrayList<>();

  /** What each heir froze at this host's removal. */
  final List<FrozenCopies> inheritances = new ArrayList<>();

  long maxConfirmationNanos;

  private record Write(ReplicaRecord record, long timeNanos) {}

  private final Map<ActorKey, List<Write>> writes = new LinkedHashMap<>();
  private final Random random = new Random(1);

  CopyingHost(SimulatedProcess process) {
    this.process = process;
    ClusterState state = process.getClusterState();
    member = MemberRef.of(state.view(), state.selfSlot());
    copies = process.getDataLoop().getCopies();
  }

  static ActorKey getKey(int index) {
    return ActorKey.of(CopyingCluster.KIND_NAME, "name-" + index);
  }

  boolean isCurrent() {
    return process.equals(process.getNode().getProcess())
        && process.getClusterState().generation() == member.generation();
  }

  BackupPair getPair() {
    return process.getClusterState().view().getPair(member.slot());
  }

  ReplicaRecord getRecord(ActorKey key, long sequence) {
    return writes.get(key).get((int) sequence).record();
  }

  boolean isEverythingConfirmed() {
    return writes.entrySet().stream()
        .allMatch(
            entry ->
                confirmedSequences.getOrDefault(entry.getKey(), -1L)
                    == entry.getValue().size() - 1);
  }

  /** Changes a twentieth of each of the first {@code nameCount} states, or creates them. */
  void write(int nameCount, int stateLength) {
    writeRange(0, nameCount, stateLength);
  }

  void writeRange(int firstIndex, int nameCount, int stateLength) {
    process.execute(
        system -> {
          for (int index = 0; index < nameCount && isCurrent(); index++) {
            writeNext(getKey(firstIndex + index), stateLength);
          }
        });
  }

  private void writeNext(ActorKey key, int stateLength) {
    List<Write> history = writes.computeIfAbsent(key, unused -> new ArrayList<>());
    byte[] last = history.isEmpty() ? new byte[0] : getRecord(key, history.size() - 1).state();
    byte[] state = last.length == stateLength ? last.clone() : new byte[stateLength];
    if (last.length != stateLength) {
      random.nextBytes(state);
    }
    for (int count = 0; count < stateLength / 80; count++) {
      int offset = random.nextInt(stateLength / 4) * 4;
      ByteBuffer.wrap(state).putInt(offset, random.nextInt());
    }
    byte[] metadata = {(byte) (history.size() / 4)};
    ReplicaRecord record = new ReplicaRecord(1, history.size(), metadata, state);
    history.add(new Write(record, process.getNode().getNowNanos()));
    copies.sender.write(key, record, this);
  }

  @Override
  public void onConfirmed(ActorKey key, long token, long sequence) {
    long firstSequence = confirmedSequences.getOrDefault(key, -1L) + 1;
    if (sequence < firstSequence) {
      throw new AssertionError("name=" + key + " confirmed sequence=" + sequence + " again");
    }
    long startNanos = writes.get(key).get((int) firstSequence).timeNanos();
    maxConfirmationNanos =
        Math.max(maxConfirmationNanos, process.getNode().getNowNanos() - startNanos);
    confirmedSequences.put(key, sequence);
  }

  @Override
  public void onRefused(ActorKey key, ReplicaRecord record, CopyRefusal reason) {
    refusals.add(reason);
  }
}
