package io.kinetra.replay.verify;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.transport.Channel;
import io.kinetra.recording.Entry;
import io.kinetra.recording.EntrySink;
import io.kinetra.recording.EntryType;
import io.kinetra.replay.source.EntryStream;
import io.kinetra.replay.source.RecordedProcess;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Walks a loop's entries in step with its re-execution. After a difference, a gap or the end of the
 * recording it is out of step, and ignores outputs until {@link #synchronize}.
 */
final class OutputComparator implements EntrySink {
  private static final Set<EntryType> NON_OUTPUTS =
      EnumSet.range(EntryType.START, EntryType.RETURN);

  private final RecordedProcess process;
  private final Channel channel;
  private final EntryStream entries;
  private final List<Divergence> divergences = new ArrayList<>();
  private @Nullable Entry input;
  private boolean isInStep;
  private long replayedCount;

  OutputComparator(RecordedProcess process, Channel channel, EntryStream entries) {
    this.process = process;
    this.channel = channel;
    this.entries = entries;
  }

  List<Divergence> getDivergences() {
    return divergences;
  }

  /** Returns the number of entries that were executed or compared. */
  long getReplayedCount() {
    return replayedCount;
  }

  void synchronize() {
    isInStep = true;
  }

  /** Returns the next entry, or null if the re-execution is out of step. */
  @Nullable Entry peekInStep() {
    Entry entry = entries.peek();
    isInStep &= entry != null && !entries.isAfterGap();
    return isInStep ? entry : null;
  }

  /** Consumes {@code entry}, which is about to be executed. */
  void acceptInput(Entry entry) {
    input = entry;
    entries.advance();
    replayedCount++;
  }

  @Override
  public void append(EntryType type, WireWriter payload) {
    Entry expected = peekInStep();
    if (expected != null && expected.matches(type, payload)) {
      entries.advance();
      replayedCount++;
    } else if (expected != null) {
      reportDivergence(EntryText.describe(channel, new Entry(type, 0, payload.toByteArray())));
    }
  }

  /** Records that the loop did {@code actual} in place of the next recorded entry. */
  void reportDivergence(String actual) {
    Entry expected = entries.peek();
    if (isInStep) {
      boolean isOutput = expected != null && !NON_OUTPUTS.contains(expected.getType());
      divergences.add(
          new Divergence(
              process,
              channel,
              input == null ? 0 : input.getTimeNanos(),
              entries.getNextIndex(),
              EntryText.describe(channel, input),
              isOutput ? EntryText.describe(channel, expected) : "no further output",
              actual));
    }
    isInStep = false;
  }
}
