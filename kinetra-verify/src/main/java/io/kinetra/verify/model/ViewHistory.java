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

  private record Entry(int number, int[] generations) {}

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
    empty = new Entry(0, new int[manifest.nodeCount()]);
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
    installed[node] = viewsById.getOrDefault(change.id(), empty);
    if (viewsById.containsKey(change.id()) || (previous == null && !change.isFirst())) {
      return false;
    }
    Entry view = new Entry(change.number(), applyChange(previous, change));
    if (isReplay && isExclusive && isNewFounding(node, view)) {
      beginNewCluster(nowNanos);
    }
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
        noteEarlierRemovals(nowNanos, node, view);
      }
      return false;
    }
    latest = view;
    return true;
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

  /** Returns the generations in the highest view that any of {@code nodes} has installed. */
  int[] findNewestGenerations(BitSet nodes) {
    return nodes.stream()
        .mapToObj(node -> installed[node])
        .max(Comparator.comparingInt(Entry::number))
        .orElse(empty)
        .generations();
  }

  /** Returns whether the views have ever branched, as the available policy allows. */
  public boolean hasForked() {
    return hasForked;
  }

  public int getViewCount() {
    return viewsById.size();
  }

  /**
   * A trace has no cluster ids, but a recovery follows a stored view, so its number exceeds 1 and
   * one of its members has a disk. A founding with a token floor begins above 1. Neither the
   * founder nor half of the last view may have come back with their disks.
   */
  private boolean isNewFounding(int founder, Entry view) {
    int[] members =
        IntStream.range(0, installed.length)
            .filter(node -> latest.generations()[node] != 0)
            .toArray();
    boolean hasOnlyEmptyDisks =
        IntStream.range(0, installed.length)
            .filter(node -> node == founder || view.generations()[node] != 0)
            .allMatch(hasEmptyDisk);
    return (view.number() == 1 || hasOnlyEmptyDisks)
        && view.number() <= latest.number()
        && Arrays.stream(installed).allMatch(entry -> entry == empty)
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

  /** A fork begins with a recovery or a founding, and those give each member a new generation. */
  private boolean hasCommonMember(Entry older) {
    int[] generations = older.generations();
    return IntStream.range(0, generations.length)
        .anyMatch(
            node -> generations[node] != 0 && generations[node] == latest.generations()[node]);
  }

  /**
   * A replay's nodes enter with different views, in any order. A later view has removed what it
   * lacks, unless the two are a fork. The recordings cannot exclude that for an {@code installer}
   * that {@code older} admits, and whose removal they do not show.
   */
  private void noteEarlierRemovals(long nowNanos, int installer, Entry older) {
    for (int node = 0;
        isReplay
            && isExclusive
            && older.number() < Math.min(maxEntryNumber, latest.number())
            && node < installed.length;
        node++) {
      int generation = older.generations()[node];
      if (generation != 0
          && generation != latest.generations()[node]
          && getRemovalNanos(node, generation) == Limits.NEVER) {
        removalTimes.put(toKey(node, generation), nowNanos);
        if (node == installer && generation == older.number() && !hasCommonMember(older)) {
          violations.addUndecidedCheck(
              ("node=" + node + " was admitted by view number=" + generation)
                  + ", and the recordings do not show whether the later views descend from it;"
                  + " replay from an earlier time");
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
      if (generation != 0
          && generation != after.generations()[node]
          && getRemovalNanos(node, generation) == Limits.NEVER) {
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
