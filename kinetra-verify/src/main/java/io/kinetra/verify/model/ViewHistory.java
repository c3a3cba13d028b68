package io.kinetra.verify.model;

import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The members of the views that any node has installed, and when each generation was removed. */
public final class ViewHistory {
  /**
   * The first view without a generation.
   *
   * @param isWitnessed whether the installer had the view just before it
   * @param wasParentKnown whether any running process had the view just before it
   */
  public record Removal(
      long timeNanos,
      int node,
      int generation,
      int viewNumber,
      int installer,
      boolean isWitnessed,
      boolean wasParentKnown) {}

  /** {@code clusterId} is 0 in the output of earlier releases. */
  private record Entry(long id, long clusterId, int number, Electorate electorate) {
    int[] generations() {
      return electorate.generations();
    }
  }

  private final Violations violations;
  private final boolean isExclusive;
  private final boolean isReplay;
  private final Long2ObjectOpenHashMap<Entry> viewsById = new Long2ObjectOpenHashMap<>();
  private final Int2LongOpenHashMap idsByNumber = new Int2LongOpenHashMap();
  private final Long2LongOpenHashMap removalTimes = new Long2LongOpenHashMap();
  private final List<Removal> newRemovals = new ArrayList<>();
  private final Entry[] installed;
  private final Entry empty;
  private Entry latest;
  private boolean hasForked;
  private final IntPredicate hasStoredView;
  private final IntPredicate hasEmptyDisk;
  private final ViewLineage lineage = new ViewLineage();
  private final BitSet installers = new BitSet();

  /**
   * The highest number among the views with which the nodes' recordings begin. A replay may lack
   * the earlier ones. A view that admits its installer may be a recovery, and does not count.
   */
  private int maxEntryNumber;

  /** {@code hasStoredView} accepts the nodes that have restarted with the disk of a member. */
  public ViewHistory(
      RunManifest manifest,
      Violations violations,
      IntPredicate hasStoredView,
      IntPredicate hasEmptyDisk) {
    this.hasStoredView = hasStoredView;
    this.hasEmptyDisk = hasEmptyDisk;
    this.violations = violations;
    isExclusive = manifest.isExclusive();
    isReplay = manifest.transport().equals(RunManifest.REPLAY);
    empty = new Entry(0, 0, 0, Electorate.createEmpty(manifest.nodeCount()));
    latest = empty;
    installed = new Entry[manifest.nodeCount()];
    Arrays.fill(installed, empty);
    removalTimes.defaultReturnValue(Limits.NEVER);
  }

  /** Returns one number for a generation of a node. */
  public static long toKey(int node, int generation) {
    return (long) node << Integer.SIZE | generation;
  }

  /** Notes an installation, and returns whether the view is the new latest one. */
  public boolean install(
      long nowNanos, int node, Records.ViewChange change, boolean isOnLargerSide) {
    Entry previous = change.isFirst() ? null : viewsById.get(change.previousId());
    Entry replaced = installed[node];
    boolean isEntry = noteInstaller(node, change);
    lineage.addInstallation(node, change);
    installed[node] = viewsById.getOrDefault(change.id(), empty);
    if (viewsById.containsKey(change.id()) || (previous == null && !change.isFirst())) {
      return false;
    }
    Entry view =
        new Entry(
            change.id(),
            change.origin().clusterId(),
            change.number(),
            (previous == null ? latest : previous)
                .electorate()
                .createSuccessor(change, applyChange(previous, change)));
    relateToLatest(nowNanos, node, change, view);
    viewsById.put(change.id(), view);
    installed[node] = view;
    hasForked |= view.number() <= latest.number() || (previous != null && previous != latest);
    if (isExclusive && idsByNumber.containsKey(view.number())) {
      violations.add(
          "S1",
          nowNanos,
          node,
          "node=%d installed view number=%d with id=%016x, but another node installed id=%016x",
          node,
          view.number(),
          change.id(),
          idsByNumber.get(view.number()));
    }
    idsByNumber.putIfAbsent(view.number(), change.id());
    // Under the available policy, a smaller side removes everyone else, and that binds nobody.
    if (isExclusive || isOnLargerSide) {
      noteRemovals(
          nowNanos,
          node,
          isExclusive || previous == null ? latest : previous,
          view,
          previous != null && previous.number() + 1 == view.number(),
          replaced == latest || Arrays.stream(installed).anyMatch(entry -> entry == latest));
    }
    if (view.number() <= latest.number()) {
      if (isEntry) {
        noteEarlierRemovals(nowNanos, view);
      }
      return false;
    }
    latest = view;
    return true;
  }

  /** Runs after the last installation. */
  public void finish() {
    lineage.checkAssumptions(violations);
  }

  /** Returns each node's generation in the view with the highest number; 0 for a non-member. */
  public int[] getLatestGenerations() {
    return latest.generations();
  }

  /** Returns each node's generation in a view, or null if the view is unknown. */
  public int @Nullable [] findGenerations(long viewId) {
    Entry view = viewsById.get(viewId);
    return view == null ? null : view.generations();
  }

  /** Returns when a node first installed a view without the generation, or {@link Limits#NEVER}. */
  public long getRemovalNanos(int node, int generation) {
    return removalTimes.get(toKey(node, generation));
  }

  /** Passes the removals since the last call to {@code consumer}. */
  public void drainRemovals(Consumer<Removal> consumer) {
    newRemovals.forEach(consumer);
    newRemovals.clear();
  }

  public void onStart(int node) {
    installed[node] = empty;
  }

  /** Returns the electorate of the highest view that any of {@code nodes} has installed. */
  Electorate findNewestElectorate(BitSet nodes) {
    return nodes.stream()
        .mapToObj(node -> installed[node])
        .max(Comparator.comparingInt(Entry::number))
        .orElse(empty)
        .electorate();
  }

  Electorate getLatestElectorate() {
    return latest.electorate();
  }

  /** Returns whether {@code node} has the role {@code host}, as the views have recorded it. */
  public boolean isHost(int node) {
    return !latest.electorate().nonHostNodes().get(node);
  }

  /** Returns the nodes that vote in the view with the highest number. */
  public int[] listLatestVoters() {
    return latest.electorate().listVoters();
  }

  /** Returns whether the views have ever branched, as the available policy allows. */
  public boolean hasForked() {
    return hasForked;
  }

  public int getViewCount() {
    return viewsById.size();
  }

  /** Notes what a replay cannot decide about a new view and the latest one. */
  private void relateToLatest(long nowNanos, int installer, Records.ViewChange change, Entry view) {
    boolean isLater = view.number() > latest.number();
    if (!isReplay
        || !isExclusive
        || latest == empty
        || (isLater && isRecordedFounding(change, view))) {
      return;
    }
    boolean isSameCluster = view.clusterId() != 0 && view.clusterId() == latest.clusterId();
    if (!isLater && isOtherCluster(installer, view) && hasClusterEnded(installer)) {
      beginNewCluster(nowNanos);
    } else if (!isSameCluster && view.clusterId() != 0 && latest.clusterId() != 0) {
      violations.addUndecidedCheck(
          String.format(
              Locale.ROOT,
              "the views belong to cluster_id=%016x and cluster_id=%016x, and neither evicts the other's members; replay each cluster separately",
              Math.min(view.clusterId(), latest.clusterId()),
              Math.max(view.clusterId(), latest.clusterId())));
    } else if (isLater && lacksMemberOf(view, latest)) {
      assumeDescent(view, latest);
    }
  }

  /** A founding or a recovery admits all members of its view, and declares all others dead. */
  private static boolean isRecordedFounding(Records.ViewChange change, Entry view) {
    return !change.wasInstalled()
        && change.origin().ancestorIds().isEmpty()
        && Arrays.stream(view.generations())
            .allMatch(generation -> generation == 0 || generation == view.number());
  }

  /**
   * Without recorded cluster ids, only view number 1 or empty disks show a founding, since a
   * recovery follows a stored view.
   */
  private boolean isOtherCluster(int founder, Entry view) {
    if (view.clusterId() != 0 && latest.clusterId() != 0) {
      return view.clusterId() != latest.clusterId();
    }
    return view.number() == 1
        || IntStream.range(0, installed.length)
            .filter(node -> node == founder || view.generations()[node] != 0)
            .allMatch(hasEmptyDisk);
  }

  /** Returns whether no process has a view, and neither founder nor half of the disks store one. */
  private boolean hasClusterEnded(int founder) {
    int[] members =
        IntStream.range(0, installed.length)
            .filter(node -> latest.generations()[node] != 0)
            .toArray();
    return Arrays.stream(installed).allMatch(entry -> entry == empty)
        && !hasStoredView.test(founder)
        && 2 * Arrays.stream(members).filter(hasStoredView).count() < members.length;
  }

  /** A cluster that is founded after every process has ended counts its views anew. */
  private void beginNewCluster(long nowNanos) {
    violations.addUndecidedCheck(
        "a cluster was founded anew at time_ns="
            + nowNanos
            + "; replay the periods before and after it separately");
    for (int node = 0; node < installed.length; node++) {
      if (latest.generations()[node] != 0) {
        removalTimes.putIfAbsent(toKey(node, latest.generations()[node]), nowNanos);
      }
    }
    idsByNumber.clear();
    latest = empty;
  }

  /**
   * Returns whether {@code later} lacks a generation of {@code earlier} that no view has removed.
   */
  private boolean lacksMemberOf(Entry later, Entry earlier) {
    return IntStream.range(0, installed.length)
        .anyMatch(node -> isNewlyMissing(node, later, earlier));
  }

  private boolean isNewlyMissing(int node, Entry later, Entry earlier) {
    int generation = earlier.generations()[node];
    return generation != 0
        && generation != later.generations()[node]
        && getRemovalNanos(node, generation) == Limits.NEVER;
  }

  private void assumeDescent(Entry later, Entry earlier) {
    lineage.assumeDescent(
        later.id(),
        earlier.id(),
        ("view number=" + later.number() + " lacks members of view number=" + earlier.number())
            + ", and the recordings do not show that it descends from it (P4, S2); replay from an earlier time");
  }

  /** A replay's nodes enter with different views, in any order. */
  private void noteEarlierRemovals(long nowNanos, Entry earlier) {
    if (isReplay
        && isExclusive
        && earlier.number() < Math.min(maxEntryNumber, latest.number())
        && lacksMemberOf(latest, earlier)) {
      assumeDescent(latest, earlier);
      for (int node = 0; node < installed.length; node++) {
        if (isNewlyMissing(node, latest, earlier)) {
          removalTimes.put(toKey(node, earlier.generations()[node]), nowNanos);
        }
      }
    }
  }

  /** Returns whether {@code change} is the node's first recorded view, and has no parent. */
  private boolean noteInstaller(int node, Records.ViewChange change) {
    if (installers.get(node)) {
      return false;
    }
    installers.set(node);
    if (!isAdmittedBy(node, change)) {
      maxEntryNumber = Math.max(maxEntryNumber, change.number());
    }
    return change.isFirst();
  }

  /** A generation is the number of the view that admits it. */
  private static boolean isAdmittedBy(int node, Records.ViewChange change) {
    return IntStream.range(0, change.added().size() / 2)
        .anyMatch(
            i ->
                change.added().getInt(2 * i) == node
                    && change.added().getInt(2 * i + 1) == change.number());
  }

  private int[] applyChange(@Nullable Entry previous, Records.ViewChange change) {
    int[] generations =
        previous == null ? new int[latest.generations().length] : previous.generations().clone();
    for (int i = 0; i < change.removed().size(); i += 2) {
      setGeneration(generations, change.removed().getInt(i), 0);
    }
    for (int i = 0; i < change.added().size(); i += 2) {
      setGeneration(generations, change.added().getInt(i), change.added().getInt(i + 1));
    }
    return generations;
  }

  private static void setGeneration(int[] generations, int node, int generation) {
    if (node != NodeAddresses.NO_NODE) {
      generations[node] = generation;
    }
  }

  private void noteRemovals(
      long nowNanos,
      int installer,
      Entry before,
      Entry after,
      boolean isWitnessed,
      boolean wasParentKnown) {
    for (int node = 0;
        after.number() > before.number() && node < before.generations().length;
        node++) {
      int generation = before.generations()[node];
      if (isNewlyMissing(node, after, before)) {
        removalTimes.put(toKey(node, generation), nowNanos);
        newRemovals.add(
            new Removal(
                nowNanos,
                node,
                generation,
                after.number(),
                installer,
                isWitnessed,
                wasParentKnown));
      }
    }
  }
}
