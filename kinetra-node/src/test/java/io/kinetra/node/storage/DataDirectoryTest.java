package io.kinetra.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.control.recovery.StoredState;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.FinalView;
import io.kinetra.core.data.ledger.LastStore;
import io.kinetra.core.data.ledger.PendingProof;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.View;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.process.JvmLauncher;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDirectoryTest {
  @TempDir Path path;

  @Test
  void keepsTheLatestHintAndIgnoresADamagedOne() throws IOException {
    AtomicInteger syncedValue = new AtomicInteger();
    try (DataDirectory directory = new DataDirectory(path)) {
      assertThat(directory.readHint()).isEmpty();
      for (byte value = 0; value <= 100; value++) {
        int written = value;
        directory.storeHint(new byte[] {value, 7}, () -> syncedValue.set(written));
      }
    }
    assertThat(syncedValue).hasValue(100);
    try (DataDirectory directory = new DataDirectory(path)) {
      assertThat(directory.readHint()).containsExactly(100, 7);
      byte[] content = Files.readAllBytes(path.resolve("hint"));
      content[content.length - 1]++;
      Files.write(path.resolve("hint"), content);
      assertThat(directory.readHint()).isEmpty();
    }
  }

  private static void writeFinalStates(DataDirectory directory, List<FinalState> states)
      throws IOException {
    FinalStateWriter writer = new FinalStateWriter();
    directory.addFinalStatesTo(writer, states);
    writer.write();
  }

  private static FinalState createFinalState(String name, Remnant.Source source) {
    byte[] metadata = new CopyHeader(CopyHeader.Use.CONTINUE, 7).encode();
    return new FinalState(
        1,
        new LastStore(4, /* isRefused= */ true),
        null,
        new Remnant(
            ActorKey.of("counter", name),
            new ReplicaRecord(2, 3, metadata, new byte[8]),
            source,
            /* isResumable= */ false,
            source == Remnant.Source.PROVEN ? new Remnant.LastWrite(5, 6, new byte[2]) : null,
            /* otherHeirSlot= */ 8,
            /* hostSlot= */ 9));
  }

  @Test
  void readsTheFinalStatesAfterADamagedOneAndKeepsTheFile() throws IOException {
    FinalState proven = createFinalState("c1", Remnant.Source.PROVEN);
    FinalState doubtful = createFinalState("c2", Remnant.Source.DOUBTFUL);
    Path file = path.resolve("final_states");
    try (DataDirectory directory = new DataDirectory(path)) {
      writeFinalStates(
          directory, List.of(doubtful, createFinalState("c0", Remnant.Source.PROVEN), proven));
      byte[] content = Files.readAllBytes(file);
      content[10]++;
      Files.write(file, content);

      assertThat(directory.readFinalStates(List.of()))
          .usingRecursiveComparison()
          .isEqualTo(List.of(proven, doubtful));
      writeFinalStates(directory, List.of());

      assertThat(file).doesNotExist();
      assertThat(path.resolve("final_states.unread")).hasBinaryContent(content);
    }
  }

  @Test
  void readsFinalStatesThatAnEarlierProcessCouldNot() throws IOException {
    try (DataDirectory directory = new DataDirectory(path)) {
      writeFinalStates(directory, List.of(createFinalState("c0", Remnant.Source.PROVEN)));
      Files.move(path.resolve("final_states"), path.resolve("final_states.unread"));

      assertThat(directory.readFinalStates(List.of())).hasSize(1);
      writeFinalStates(directory, List.of());

      assertThat(directory.readFinalStates(List.of())).isEmpty();
    }
  }

  @Test
  void givesTheFinalViewOnlyToTheNextProcessAndOnlyWithAllStates() throws IOException {
    FinalView view = new FinalView(View.EMPTY, NodeAddress.parse("127.0.0.1:1"));
    FinalState state = createFinalState("c0", Remnant.Source.HOST).withView(view);
    try (DataDirectory directory = new DataDirectory(path)) {
      writeFinalStates(directory, List.of(state, state));
      FinalState first = directory.readFinalStates(List.of()).get(0);
      assertThat(first.view().address()).isEqualTo(view.address());
      assertThat(first.remnant().source()).isEqualTo(Remnant.Source.HOST);
      assertThat(directory.readFinalStates(List.of()))
          .extracting(FinalState::view)
          .containsOnlyNulls();

      writeFinalStates(directory, List.of(state, state));
      byte[] content = Files.readAllBytes(path.resolve("final_states"));
      Files.write(path.resolve("final_states"), Arrays.copyOf(content, content.length / 2));

      assertThat(directory.readFinalStates(List.of()))
          .extracting(FinalState::view)
          .containsOnlyNulls();
    }
  }

  @Test
  void keepsTheFinalViewUntilAProcessHasJoined() throws IOException {
    FinalView view = new FinalView(View.EMPTY, NodeAddress.parse("127.0.0.1:1"));
    try (DataDirectory stopped = new DataDirectory(path)) {
      writeFinalStates(
          stopped, List.of(createFinalState("c0", Remnant.Source.HOST).withView(view)));
    }
    try (DataDirectory failed = new DataDirectory(path)) {
      assertThat(failed.readFinalStates(List.of())).hasSize(1);
    }

    try (DataDirectory joined = new DataDirectory(path)) {
      assertThat(joined.readFinalStates(List.of()).get(0).view()).isNotNull();
      joined.discardFinalView();
    }

    assertThat(path.resolve("final_view")).doesNotExist();
  }

  @Test
  void keepsTheFinalViewOfAMemberWithoutStates() throws IOException {
    FinalView view = new FinalView(View.EMPTY, NodeAddress.parse("127.0.0.1:1"));
    try (DataDirectory directory = new DataDirectory(path)) {
      writeFinalStates(directory, List.of(FinalState.ofView(view)));

      assertThat(path.resolve("final_states")).doesNotExist();
      assertThat(directory.readFinalStates(List.of()))
          .singleElement()
          .matches(state -> !state.hasState() && state.view().address().equals(view.address()));
      assertThat(directory.readFinalStates(List.of())).isEmpty();
    }
  }

  /** Release 0.4.0 would take such a record in {@code final_states} for an empty state. */
  @Test
  void keepsARecordWithoutAStateOnlyWithTheView() throws IOException {
    FinalView view = new FinalView(View.EMPTY, NodeAddress.parse("127.0.0.1:1"));
    FinalState state = createFinalState("c0", Remnant.Source.KEEPER).withView(view);
    byte[] metadata = new CopyHeader(CopyHeader.Use.DISCARD, 0).encode();
    ReplicaRecord record = new ReplicaRecord(2, 4, metadata, new byte[0]);
    Remnant moved = new Remnant(ActorKey.of("counter", "moved"), record, Remnant.Source.TAKER);
    try (DataDirectory directory = new DataDirectory(path)) {
      writeFinalStates(directory, List.of(state, new FinalState(1, LastStore.NONE, view, moved)));

      assertThat(directory.readFinalStates(List.of()))
          .allMatch(entry -> entry.view() != null)
          .map(entry -> entry.remnant().getUse() + " " + entry.remnant().otherHeirSlot())
          .containsExactly("CONTINUE 8", "DISCARD -1");
      assertThat(directory.readFinalStates(List.of()))
          .singleElement()
          .matches(FinalState::hasState);
    }
  }

  @Test
  void keepsTheProofOfAnEarlierRecoveryWithTheView() throws IOException {
    PendingProof proof = new PendingProof(View.EMPTY, IntList.of(1, 4), IntList.of(2));
    FinalView view = new FinalView(View.EMPTY, NodeAddress.parse("127.0.0.1:1"), List.of(proof));
    Remnant copy = createFinalState("c0", Remnant.Source.KEEPER).remnant();
    try (DataDirectory directory = new DataDirectory(path)) {
      writeFinalStates(directory, List.of(new FinalState(1, LastStore.NONE, view, copy, false, 1)));

      FinalState state = directory.readFinalStates(List.of()).get(0);

      assertThat(state.proofIndex()).isEqualTo(1);
      assertThat(state.remnant().hostSlot()).isEqualTo(9);
      assertThat(state.view().pendingProofs())
          .map(read -> read.survivingSlots() + " " + read.leftSlots())
          .containsExactly("[1, 4] [2]");
    }
  }

  private List<Integer> listEntryFormats() throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path.resolve("final_states")));
    List<Integer> formats = new ArrayList<>();
    for (int offset = 0; offset < content.limit(); offset += 8 + content.getInt(offset)) {
      formats.add((int) content.get(offset + 8));
    }
    return formats;
  }

  /** Release 0.4.0 starts the final state with the highest token. */
  @ParameterizedTest(name = "source={0} isDraining={1}")
  @CsvSource({"HOST,false,3", "HOST,true,2", "KEEPER,false,2", "PROVEN,false,2"})
  void ranksAHostsStateAboveItsCopiesOnlyForRelease040(
      Remnant.Source source, boolean isDraining, long expectedToken) throws IOException {
    NodeAddress address = NodeAddress.parse("127.0.0.1:1");
    View view = new View(1, 0, 1, List.of(new Member(0, address, 1, 0, isDraining)));
    FinalState state = createFinalState("c0", source).withView(new FinalView(view, address));
    try (DataDirectory directory = new DataDirectory(path)) {
      writeFinalStates(directory, List.of(state));

      // The length, the checksum, the format and the cluster id precede the key.
      WireReader reader = new WireReader().wrap(Files.readAllBytes(path.resolve("final_states")));
      reader.readRawBytes(2 * Integer.BYTES + 1 + Long.BYTES);
      ActorKey.read(reader);
      assertThat(reader.readVarLong()).isEqualTo(expectedToken);
      assertThat(directory.readFinalStates(List.of()).get(0).remnant().record().token())
          .isEqualTo(2);
    }
  }

  /** Release 0.4.0 reads the entries before the first one whose format is not 1. */
  @Test
  void writesSupplementaryStatesLastInAFormatThatRelease040DoesNotRead() throws IOException {
    FinalState proven = createFinalState("c0", Remnant.Source.PROVEN);
    FinalState hosted = createFinalState("c1", Remnant.Source.HOST);
    Remnant copy = createFinalState("c2", Remnant.Source.KEEPER).remnant();
    FinalState held = new FinalState(1, LastStore.NONE, null, copy, /* isSupplementary= */ true, 0);
    try (DataDirectory directory = new DataDirectory(path)) {
      // The first write creates the file, and the second one replaces it.
      for (int writeCount = 0; writeCount < 2; writeCount++) {
        writeFinalStates(directory, List.of(held, proven, hosted));

        assertThat(listEntryFormats()).containsExactly(1, 1, 2);
        assertThat(directory.readFinalStates(List.of()))
            .usingRecursiveComparison()
            .isEqualTo(List.of(proven, hosted, held));
      }
    }
  }

  @Test
  void readsTheFinalStatesOfRelease040() throws IOException {
    Files.copy(Path.of("src/test/resources/final-states-0.4.0"), path.resolve("final_states"));
    try (DataDirectory directory = new DataDirectory(path)) {
      List<FinalState> states = directory.readFinalStates(List.of());

      assertThat(states).extracting(FinalState::isProven).containsExactly(true, false);
      assertThat(states.get(0).clusterId()).isEqualTo(1);
      Remnant remnant = states.get(0).remnant();
      assertThat(remnant.key()).isEqualTo(ActorKey.of("counter", "c0"));
      assertThat(remnant.record())
          .extracting(ReplicaRecord::token, ReplicaRecord::sequence, ReplicaRecord::state)
          .containsExactly(2L, 3L, new byte[] {4, 5});
      assertThat(remnant.hasState()).isTrue();
    }
  }

  /** The second process has joined after an acceptance, which began the epoch 6. */
  @Test
  void givesEachReaderOfTheFinalStatesOfRelease040TheEpochOfTheirStop() throws IOException {
    Files.copy(Path.of("src/test/resources/final-states-0.4.0"), path.resolve("final_states"));
    for (long epochNumber : new long[] {5, 6}) {
      StoreEpoch epoch = new StoreEpoch(9, epochNumber, 8, 0, 7, /* isCommanded= */ false);
      new HintFile(path)
          .write(
              new StoredState(
                      7,
                      90,
                      11,
                      0,
                      0,
                      90,
                      6,
                      List.of(),
                      List.of(),
                      new byte[0],
                      List.of(),
                      0,
                      epoch,
                      List.of(),
                      PauseSetting.NONE,
                      0)
                  .encode());
      try (DataDirectory directory = new DataDirectory(path)) {
        assertThat(directory.readFinalStates(List.of()))
            .map(state -> state.isProven() + " " + state.store().epochNumber())
            .containsExactly("true 5", "false 5");
      }
    }
    assertThat(listEntryFormats()).containsExactly(1, 1);
  }

  @Test
  void writesFinalStatesAfterADamagedFileWasRemoved() throws IOException {
    FinalState state = createFinalState("c0", Remnant.Source.PROVEN);
    Path file = path.resolve("final_states");
    try (DataDirectory directory = new DataDirectory(path)) {
      Files.write(file, new byte[3]);
      assertThat(directory.readFinalStates(List.of())).isEmpty();
      Files.delete(file);

      writeFinalStates(directory, List.of(state));

      assertThat(directory.readFinalStates(List.of())).hasSize(1);
    }
  }

  @Test
  void refusesASecondNodeAndAnotherFormat() throws IOException {
    DataDirectory first = new DataDirectory(path);
    assertThatThrownBy(() -> new DataDirectory(path))
        .hasMessageContaining("in use by another node");
    first.close();
    Files.writeString(path.resolve("version"), "4\n");
    assertThatThrownBy(() -> new DataDirectory(path))
        .hasMessageContaining("must contain 1 or 2 or 3");
  }

  @Test
  void continuesWhenTheHintCannotBeWritten() throws IOException {
    Files.createDirectories(path.resolve("hint/blocked"));
    AtomicInteger syncCount = new AtomicInteger();
    try (DataDirectory directory = new DataDirectory(path)) {
      directory.storeHint(new byte[] {1}, syncCount::incrementAndGet);
      assertThat(directory.readHint()).isEmpty();
    }
    assertThat(syncCount).hasValue(1);
    assertThat(path.toFile().list()).containsExactlyInAnyOrder("hint", "lock", "version");
  }

  @Test
  void repeatsAFailedWriteUntilItSucceeds() throws Exception {
    Path obstacle = Files.createDirectories(path.resolve("hint/blocked"));
    CountDownLatch attempt = new CountDownLatch(1);
    try (DataDirectory directory = new DataDirectory(path)) {
      directory.storeHint(new byte[] {1}, attempt::countDown);
      attempt.await();

      Files.move(obstacle.getParent(), path.resolve("moved"));

      EmbeddedCluster.waitUntil(() -> Files.isRegularFile(path.resolve("hint")));
      assertThat(directory.readHint()).containsExactly(1);
    }
  }

  @Test
  void keepsTheClusterButNotTheMemberIdOfAHintThatMissedAWrite() throws IOException {
    try (DataDirectory directory = new DataDirectory(path)) {
      directory.storeHint(
          new StoredState(
                  7,
                  90,
                  11,
                  0,
                  0,
                  90,
                  2,
                  List.of(),
                  List.of(),
                  new byte[0],
                  List.of(),
                  0,
                  StoreEpoch.NONE,
                  List.of(),
                  PauseSetting.NONE,
                  0)
              .encode(),
          () -> {});
    }
    Files.move(path.resolve("hint"), path.resolve("hint.outdated"));

    assertThat(DataDirectory.readState(path))
        .extracting(StoredState::clusterId, StoredState::highestViewNumber, StoredState::memberId)
        .containsExactly(7L, 90, 0L);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void hasThePreviousLockIdOnlyOnTheSameFileAfterItsProcessHasEnded() throws IOException {
    Path original = Files.createDirectories(path.resolve("original"));
    Path copy = Files.createDirectories(path.resolve("copy"));
    String leftByACrash = "4242 0123456789abcdef\n";
    Files.writeString(original.resolve("lock"), leftByACrash);
    Files.writeString(copy.resolve("lock"), leftByACrash);
    long lockId = readLockId(original);

    assertThat(readLockId(copy)).as("a copy").isNotEqualTo(lockId);
    assertThat(readLockId(original)).as("after close").isNotEqualTo(lockId);
    Files.writeString(original.resolve("lock"), leftByACrash);
    assertThat(readLockId(original)).as("after a crash").isEqualTo(lockId);
  }

  private static long readLockId(Path directoryPath) throws IOException {
    try (DataDirectory directory = new DataDirectory(directoryPath)) {
      return directory.getLockId();
    }
  }

  @Test
  void staysLockedAfterItsProcessHasReadTheLockFile() throws Exception {
    try (DataDirectory unused = new DataDirectory(path);
        JvmLauncher launcher = new JvmLauncher()) {
      Files.readAllBytes(path.resolve("lock"));

      launcher
          .start(Opener.class, List.of(), List.of(path.toString()), path.resolve("log"))
          .waitFor();

      assertThat(path.resolve("log")).content().contains("in use by another node");
    }
  }

  static final class Opener {
    public static void main(String[] arguments) throws IOException {
      new DataDirectory(Path.of(arguments[0])).close();
    }
  }
}
