package io.kinetra.replay.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.FencedStores;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.recording.ActorSegment;
import io.kinetra.recording.BuildId;
import io.kinetra.recording.SegmentHeader;
import io.kinetra.recording.SegmentReader;
import io.kinetra.recording.SegmentWriter;
import io.kinetra.recording.actor.ActivationHeader;
import io.kinetra.recording.actor.RecordType;
import io.kinetra.recording.actor.Stripe;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.replay.source.RecordingSet;
import io.kinetra.replay.source.Warnings;
import io.kinetra.trace.ActorSelector;
import io.kinetra.trace.Period;
import io.kinetra.trace.WallClock;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Re-executes one actor, or all recorded ones. It finds an actor's segments through their indexes
 * and reads only that actor's stripe of them. The application's code runs on the calling thread
 * alone, since kinds may share state.
 */
public final class ActorReplay {
  private static final int FIRST_REPLAYABLE_FORMAT_VERSION = 3;

  private record ProcessKey(NodeAddress address, long id) {
    static ProcessKey of(SegmentHeader header) {
      return new ProcessKey(header.process().address(), header.process().id());
    }
  }

  private record ActivationKey(String kindName, String name, long fencingToken) {}

  private final @Nullable ActorSelector selector;
  private final Map<String, ActorKind<?, ?>> kindsByName = new HashMap<>();
  private final StepText text;
  private final FencedStores stores;
  private final String version;
  private final IntSet nameHashes = new IntOpenHashSet();
  private final Warnings warnings = new Warnings();
  private final ActorGapFinder gaps = new ActorGapFinder(warnings);

  /** Prepares the replay of {@code selector}'s actor, or of all if it is null. */
  public ActorReplay(List<Application> applications, @Nullable ActorSelector selector) {
    this.selector = selector;
    ApplicationCatalog catalog = ApplicationCatalog.of(applications);
    catalog.getKinds().forEach(kind -> kindsByName.put(kind.name(), kind));
    text = new StepText(catalog);
    stores = catalog.fencedStores;
    version = catalog.createProfile(List.of()).applicationVersion();
    if (selector != null) {
      selector.listNames().forEach(name -> nameHashes.add(Stripe.hashName(name)));
    }
  }

  /** Replays {@code period} by each node's own wall clock, which needs no other recordings. */
  public ActorReport run(List<Path> directories, Period period) throws IOException {
    boolean hasDuration =
        Stream.of(period.from(), period.to())
            .anyMatch(time -> time != null && !Period.isClockTime(time));
    long originNanos =
        hasDuration
            ? RecordingSet.scanOldest(directories)
                .findOriginNanos(RecordedProcess::computeWallOffsetNanos)
            : System.currentTimeMillis() * 1_000_000;
    WallClock clock = new WallClock(WallClock.toInstant(originNanos), 0);
    long fromNanos = period.resolveFrom(clock);
    long toNanos = period.resolveTo(clock);
    Function<SegmentHeader, Interval> periods =
        header -> {
          long offsetNanos = header.getWallOffsetNanos() - originNanos;
          return new Interval(
              fromNanos == Long.MIN_VALUE ? fromNanos : fromNanos - offsetNanos,
              toNanos == Long.MAX_VALUE ? toNanos : toNanos - offsetNanos);
        };
    List<RecordedProcess> dataRings = RecordingSet.scanDataRings(directories).processes();
    return replayRecordings(
        directories,
        dataRings,
        periods,
        EarlyEndFinder.reportEarlyEnds(directories, dataRings, periods, warnings));
  }

  /** Replays what {@code periods} selects on the monotonic clock of each segment's process. */
  public ActorReport run(List<Path> directories, Function<SegmentHeader, Interval> periods)
      throws IOException {
    return replayRecordings(
        directories, RecordingSet.scanDataRings(directories).processes(), periods, false);
  }

  private ActorReport replayRecordings(
      List<Path> directories,
      List<RecordedProcess> dataRings,
      Function<SegmentHeader, Interval> periods,
      boolean hasEarlyEnd)
      throws IOException {
    List<ActivationResult> results = new ArrayList<>();
    boolean hasGap = hasEarlyEnd;
    Map<ProcessKey, RecordedProcess> processesByKey = new LinkedHashMap<>();
    dataRings.forEach(process -> processesByKey.put(ProcessKey.of(process.getHeader()), process));
    List<BooleanSupplier> dataRingChecks = new ArrayList<>();
    for (List<ActorSegment> segments : findSegments(directories)) {
      SegmentHeader first = segments.get(0).header();
      Interval period = periods.apply(first);
      RecordedProcess process = processesByKey.remove(ProcessKey.of(first));
      List<ActorSegment> needed = segments.parallelStream().filter(this::isNeeded).toList();
      // Only the segments of a process's loops name its build.
      boolean isSameBuild = process != null && process.getBuildId().equals(BuildId.CURRENT);
      List<ActivationResult> found = replayPeriod(needed, period, isSameBuild);
      results.addAll(found);
      hasGap |= gaps.reportGaps(segments, period);
      hasGap |= gaps.reportLateStart(first, process, period);
      if (process != null) {
        dataRingChecks.add(() -> reportMissingActivations(process, segments, period, found));
      }
    }
    for (RecordedProcess process : processesByKey.values()) {
      Interval period = periods.apply(process.getHeader());
      dataRingChecks.add(() -> reportMissingActivations(process, List.of(), period, List.of()));
    }
    hasGap |=
        dataRingChecks.parallelStream()
            .map(BooleanSupplier::getAsBoolean)
            .reduce(false, Boolean::logicalOr);
    results.removeIf(
        result -> result.replayedCount + result.skippedCount == 0 && !result.hasDifference);
    results.sort(
        Comparator.comparing((ActivationResult result) -> result.getActor().toString())
            .thenComparingLong(ActivationResult::getFencingToken));
    return new ActorReport(
        selector,
        results,
        results.isEmpty() && hasOnlyOldFormats(directories),
        hasGap,
        warnings.toList());
  }

  private boolean reportMissingActivations(
      RecordedProcess process,
      List<ActorSegment> segments,
      Interval period,
      List<ActivationResult> results) {
    return new MissingActivationFinder(process, selector, period, results)
        .reportMissingEvents(segments, warnings);
  }

  private List<ActivationResult> replayPeriod(
      List<ActorSegment> segments, Interval period, boolean isSameBuild) throws IOException {
    List<ActorSegment> begun =
        segments.stream()
            .filter(segment -> segment.header().startNanos() < period.endNanos())
            .toList();
    int first =
        (int)
            Math.max(
                0,
                begun.stream()
                        .filter(segment -> segment.header().startNanos() <= period.startNanos())
                        .count()
                    - 1);
    List<ActivationResult> found =
        replayProcess(begun.subList(first, begun.size()), period, isSameBuild);
    // A snapshot holds less than the earlier inputs do, so they decide wherever it falls short.
    if (first > 0
        && found.stream()
            .anyMatch(
                result ->
                    result.skippedCount > 0 || (result.hasDifference && result.hasSnapshotStart))) {
      found = replayProcess(begun, period, isSameBuild);
    }
    return found;
  }

  private static boolean hasOnlyOldFormats(List<Path> directories) throws IOException {
    boolean hasOldFormat = false;
    for (Path file : RecordingSet.listFiles(directories, SegmentWriter.EXTENSION)) {
      try (SegmentReader reader = SegmentReader.open(file)) {
        if (reader.getFormatVersion() >= FIRST_REPLAYABLE_FORMAT_VERSION) {
          return false;
        }
        hasOldFormat = true;
      } catch (IOException e) {
        // A file without a readable header has no version.
      }
    }
    return hasOldFormat;
  }

  /** Returns each process's segments in order; of two copies of one, the longer. */
  private Collection<List<ActorSegment>> findSegments(List<Path> directories) throws IOException {
    Map<ProcessKey, Map<Long, ActorSegment>> segmentsByProcess = new LinkedHashMap<>();
    RecordingSet.listFiles(directories, ActorSegment.EXTENSION).parallelStream()
        .flatMap(file -> Stream.ofNullable(tryOpen(file)))
        .forEachOrdered(
            segment ->
                segmentsByProcess
                    .computeIfAbsent(ProcessKey.of(segment.header()), unused -> new TreeMap<>())
                    .merge(
                        segment.header().startNanos(),
                        segment,
                        BinaryOperator.maxBy(
                            Comparator.comparingLong(copy -> copy.file().toFile().length()))));
    return segmentsByProcess.values().stream()
        .map(segments -> List.copyOf(segments.values()))
        .toList();
  }

  private boolean isNeeded(ActorSegment segment) {
    try {
      return selector == null || ActorSegment.mayContain(segment.file(), nameHashes);
    } catch (IOException e) {
      return true; // The index only saves time.
    }
  }

  private @Nullable ActorSegment tryOpen(Path file) {
    try {
      return ActorSegment.open(file);
    } catch (IOException e) {
      warnings.add("unreadable file " + file + ": " + e.getMessage());
      return null;
    }
  }

  private List<ActivationResult> replayProcess(
      List<ActorSegment> segments, Interval period, boolean isSameBuild) throws IOException {
    List<ActivationResult> results = new ArrayList<>();
    IntStream stripes =
        selector == null
            ? IntStream.range(0, Stripe.COUNT)
            : nameHashes.intStream().map(Stripe::findIndex).distinct();
    for (int stripe : stripes.toArray()) {
      Map<ActivationKey, ActivationReplayer> replayers = new LinkedHashMap<>();
      for (ActorSegment segment : segments) {
        readStripe(
            segment,
            stripe,
            new ActivationReplayer.Context(
                segment.header(), period, text, stores, selector != null, isSameBuild, version),
            replayers);
      }
      replayers.values().forEach(replayer -> results.add(replayer.finish()));
    }
    return results;
  }

  private void readStripe(
      ActorSegment segment,
      int stripe,
      ActivationReplayer.Context context,
      Map<ActivationKey, ActivationReplayer> replayers)
      throws IOException {
    Int2ObjectOpenHashMap<ActivationReplayer> replayersById = new Int2ObjectOpenHashMap<>();
    boolean isIntact =
        segment.readStripe(
            stripe,
            (type, id, body) -> {
              if (type != RecordType.HEADER) {
                ActivationReplayer replayer = replayersById.get(id);
                if (replayer != null) {
                  replayer.handleRecord(type, body);
                }
                return;
              }
              ActivationHeader header = ActivationHeader.read(body);
              if (selector == null || selector.matches(header.kindName(), header.name())) {
                ActivationReplayer replayer =
                    replayers.computeIfAbsent(
                        new ActivationKey(header.kindName(), header.name(), header.fencingToken()),
                        unused ->
                            new ActivationReplayer(
                                context, kindsByName.get(header.kindName()), header));
                replayer.handleHeader(header);
                replayersById.put(id, replayer);
              }
            });
    if (!isIntact) {
      gaps.addTornFile(segment.file());
    }
  }
}
