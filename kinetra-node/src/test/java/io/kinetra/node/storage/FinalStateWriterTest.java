package io.kinetra.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.FinalView;
import io.kinetra.core.data.ledger.LastStore;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.ledger.Remnant.Source;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each state has a little less than 1 MiB, and sizes of disks are in MiB. */
class FinalStateWriterTest {
  private static final int MIB = 1 << 20;
  private static final byte[] STATE = new byte[MIB - 1024];
  private static final FinalView VIEW = new FinalView(View.EMPTY, NodeAddress.parse("127.0.0.1:1"));

  @TempDir Path path;

  /** Runs no handler of an {@link IOException}, like a SIGKILL. */
  private static final class KillError extends Error {
    private static final long serialVersionUID = 1;
  }

  private final class LimitedDisk implements FinalStateWriter.Disk {
    private final long capacity;
    private long bytesUntilKill = Long.MAX_VALUE;

    LimitedDisk(double capacityMib) {
      capacity = (long) (capacityMib * MIB);
    }

    @Override
    public long getUsableBytes(Path unused) {
      return capacity - computeUsedBytes();
    }

    @Override
    public OutputStream openForAppend(Path file) throws IOException {
      return new FileOutputStream(file.toFile(), /* append= */ true) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          int count = (int) Math.min(length, Math.min(bytesUntilKill, getUsableBytes(file)));
          super.write(bytes, offset, Math.max(0, count));
          bytesUntilKill -= count;
          if (bytesUntilKill == 0) {
            throw new KillError();
          } else if (count < length) {
            throw new IOException("No space left on device");
          }
        }
      };
    }
  }

  private long computeUsedBytes() {
    try (Stream<Path> files = Files.walk(path)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<FinalState> createStates(String name, int count, long token, Source source) {
    byte[] metadata = new CopyHeader(CopyHeader.Use.ASK_STORE, 0).encode();
    byte[] state = STATE.clone();
    state[0] = (byte) token;
    ReplicaRecord record = new ReplicaRecord(token, 1, metadata, state);
    return IntStream.range(0, count)
        .mapToObj(index -> new Remnant(ActorKey.of("counter", name + index), record, source))
        .map(
            remnant ->
                new FinalState(
                    1, new LastStore(1, false), VIEW, remnant, source == Source.KEEPER, 0))
        .toList();
  }

  private static List<FinalState> createOwnStates(long token) {
    return createStates("own", 4, token, Source.PROVEN);
  }

  private static List<FinalState> createCopies(long token) {
    return createStates("copy", 8, token, Source.KEEPER);
  }

  private static List<FinalState> concat(List<FinalState> first, List<FinalState> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static List<FinalState> createAll(long token) {
    return concat(createCopies(token), createOwnStates(token));
  }

  private static List<String> describe(List<FinalState> states) {
    return states.stream()
        .map(state -> state.remnant().key().getName() + "@" + state.remnant().record().token())
        .toList();
  }

  /** Starts a process, and stops it with {@code states}. */
  private void runProcess(LimitedDisk disk, List<FinalState> states) throws IOException {
    FinalStateFile files = new FinalStateFile(path, new HintFile(path));
    files.read();
    FinalStateWriter writer = new FinalStateWriter(disk);
    writer.add(files, states);
    writer.write();
  }

  private static List<FinalState> readStates(Path directory) {
    return new FinalStateFile(directory, new HintFile(directory)).read();
  }

  /** Returns the tokens of the entries that release 0.4.0 reads. */
  private List<Long> listTokensOfRelease040() throws IOException {
    Path file = path.resolve("final_states");
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    List<Long> tokens = new ArrayList<>();
    int[] startOffset = {0};
    FinalStateFile.scanStates(
        file,
        (state, endOffset) -> {
          if (content.get(startOffset[0] + 8) == 1) {
            tokens.add(state.remnant().record().token());
            startOffset[0] = (int) endOffset;
          }
        });
    return tokens;
  }

  @Test
  void needsNoRoomForTheUsedFileOfAnEarlierStop() throws IOException {
    runProcess(new LimitedDisk(12.5), createAll(1));

    runProcess(new LimitedDisk(12.5), createAll(2));

    List<FinalState> states = readStates(path);
    assertThat(describe(states)).containsExactlyInAnyOrderElementsOf(describe(createAll(2)));
    assertThat(states).allMatch(state -> state.view() != null);
    assertThat(path.toFile().list()).containsExactly("final_states");
  }

  @ParameterizedTest
  @ValueSource(doubles = {4.5, 6.5, 8.5, 11.5})
  void keepsTheOwnStatesOfEachStopIfTheCopiesDoNotFit(double capacityMib) throws IOException {
    LimitedDisk disk = new LimitedDisk(capacityMib);
    // A repeated token is that of a second stop in the same outage.
    for (long token : new long[] {1, 1, 1, 2, 2, 3}) {
      assertThatThrownBy(() -> runProcess(disk, createAll(token)))
          .hasMessageContaining("No space left on device");

      List<FinalState> states = readStates(path);
      assertThat(describe(states))
          .containsAll(describe(createOwnStates(token)))
          .doesNotHaveDuplicates()
          .hasSize(Math.max(4, (int) capacityMib - 1));
      assertThat(states).allMatch(state -> state.view() == null);
      assertThat(listTokensOfRelease040()).containsExactly(token, token, token, token);
    }
    runProcess(disk, List.of());
    assertThat(path).isEmptyDirectory();
  }

  @Test
  void writesAllStatesAgainOnADiskThatHasRoomForThemOnce() throws IOException {
    runProcess(new LimitedDisk(12.5), createAll(1));

    runProcess(new LimitedDisk(12.5), createAll(1));

    assertThat(readStates(path)).hasSize(12).allMatch(state -> state.view() != null);
  }

  @Test
  void prefersNewOwnStatesToTheCopiesOfAnEarlierStop() throws IOException {
    LimitedDisk disk = new LimitedDisk(12.5);
    runProcess(disk, createAll(1));
    List<FinalState> newStates = createStates("new", 4, 2, Source.HOST);

    assertThatThrownBy(() -> runProcess(disk, concat(createAll(1), newStates)))
        .isInstanceOf(IOException.class);

    assertThat(describe(readStates(path)))
        .containsAll(describe(concat(createOwnStates(1), newStates)));
  }

  @Test
  void keepsTheOwnStatesThatFit() {
    assertThatThrownBy(() -> runProcess(new LimitedDisk(2.5), createAll(1)))
        .hasMessageContaining("has written 2 of its 4 own states and 8 copies");

    assertThat(describe(readStates(path))).containsExactly("own0@1", "own1@1");
  }

  @Test
  void writesTheOwnStatesOfAllCoresBeforeAnyCopy() throws IOException {
    List<Path> directories = List.of(path, Files.createDirectory(path.resolve("core-1")));
    FinalStateWriter writer = new FinalStateWriter(new LimitedDisk(8.5));
    for (Path directory : directories) {
      writer.add(new FinalStateFile(directory, new HintFile(directory)), createAll(1));
    }

    assertThatThrownBy(writer::write).isInstanceOf(IOException.class);

    for (Path directory : directories) {
      assertThat(describe(readStates(directory))).isEqualTo(describe(createOwnStates(1)));
    }
  }

  /** The stop has the states of the earlier one, and two new ones. */
  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1.5, 2.5, 5.5, 6.5, 13.5})
  void keepsTheEarlierAndTheWrittenStatesAtAKill(double writtenMib) throws IOException {
    runProcess(new LimitedDisk(100), createAll(1));
    LimitedDisk disk = new LimitedDisk(100);
    disk.bytesUntilKill = (long) (writtenMib * MIB);
    List<FinalState> newStates = createStates("new", 2, 2, Source.PROVEN);

    Throwable kill = catchThrowable(() -> runProcess(disk, concat(createAll(1), newStates)));

    assertThat(kill).isInstanceOf(KillError.class);
    List<FinalState> written = newStates.subList(0, Math.min(2, (int) writtenMib));
    assertThat(describe(readStates(path)))
        .containsExactlyInAnyOrderElementsOf(describe(concat(createAll(1), written)));
    assertThat(listTokensOfRelease040()).hasSize(writtenMib > 6 ? 6 : 4).contains(1L);
    runProcess(new LimitedDisk(100), List.of());
    assertThat(path).isEmptyDirectory();
  }

  @Test
  void keepsAnEarlierStateThatAnActivationHasUnderItsOwnTokenAtAKill() throws IOException {
    List<FinalState> earlier = createOwnStates(1);
    runProcess(new LimitedDisk(100), earlier);
    LimitedDisk disk = new LimitedDisk(100);
    disk.bytesUntilKill = 1;
    List<FinalState> started = createOwnStates(2);
    started.get(0).remnant().record().state()[0] = 1;

    assertThatThrownBy(() -> runProcess(disk, started)).isInstanceOf(KillError.class);

    assertThat(describe(readStates(path))).isEqualTo(describe(earlier));
  }

  @ParameterizedTest
  @ValueSource(strings = {"final_states", "final_states.unread"})
  void deletesAUsedFileThatEndsWithAPartialEntryOrZeros(String name) throws IOException {
    for (int lengthChange : new int[] {-100, 3, 100}) {
      runProcess(new LimitedDisk(100), createOwnStates(1));
      byte[] content = Files.readAllBytes(path.resolve("final_states"));
      Files.delete(path.resolve("final_states"));
      Files.write(path.resolve(name), Arrays.copyOf(content, content.length + lengthChange));
      assertThat(readStates(path)).hasSize(lengthChange < 0 ? 3 : 4);

      runProcess(new LimitedDisk(100), List.of());

      assertThat(path).isEmptyDirectory();
    }
  }

  @Test
  void deletesTheTemporaryFileOfAKilledProcessAtTheStart() throws IOException {
    Files.write(path.resolve("final_states.tmp"), STATE);

    readStates(path);

    assertThat(path).isEmptyDirectory();
  }
}
