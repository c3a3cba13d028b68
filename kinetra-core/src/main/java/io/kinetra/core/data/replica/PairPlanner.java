package io.kinetra.core.data.replica;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.model.AckLevel;
import io.kinetra.core.model.BackupPair;
import io.kinetra.core.model.CopySeparation;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which holders a host should have now. It repairs a pair at once, and makes one that
 * already keeps the promise more even or further separated only after a delay.
 */
final class PairPlanner extends DataComponent {
  /** How long a member that has refused or not answered is not chosen. */
  static final long EXCLUSION_NANOS = 10_000_000_000L;

  private static final long RETRY_NANOS = 500_000_000;
  private static final long MIN_IMPROVEMENT_DELAY_NANOS = 5_000_000_000L;

  /** Hosts improve their pairs at different times of this period, which spreads the copying. */
  private static final long IMPROVEMENT_PERIOD_NANOS = 20_000_000_000L;

  private static final long NEVER = Long.MAX_VALUE;

  private final Object2LongMap<MemberRef> exclusionEndNanos = new Object2LongLinkedOpenHashMap<>();
  private final List<String> kindNames;
  private @Nullable PairSelector selector;
  private long improvementNanos = NEVER;
  private long reviewNanos;
  private long levelExclusionEndNanos = Long.MIN_VALUE;
  private @Nullable CopySeparation separation;

  PairPlanner(DataContext context, List<String> kindNames) {
    super(context);
    this.kindNames = kindNames;
  }

  void handleView() {
    selector = null;
    separation = null;
    reviewNanos = 0;
  }

  /** Returns whether {@link #planHolders} may have another result than at its last call. */
  boolean isReviewDue() {
    return time.getNowNanos() >= reviewNanos;
  }

  void exclude(MemberRef member) {
    exclusionEndNanos.putIfAbsent(member, time.getNowNanos() + EXCLUSION_NANOS);
    reviewNanos = 0;
  }

  /** Avoids the holders for which a view would need disks that it has just lacked. */
  void excludeWorseLevels() {
    levelExclusionEndNanos = time.getNowNanos() + EXCLUSION_NANOS;
  }

  void raiseHostCount(int slot, int hostCount) {
    getSelector().raiseHostCount(slot, hostCount);
    reviewNanos = 0;
  }

  /** Returns the number of hosts up to which {@code slot} is the choice that it seems to be. */
  int getMaxHostCount(int slot) {
    return Math.max(PairSelector.FAIR_HOST_COUNT, getSelector().getHostCount(slot) + 1);
  }

  boolean isEligible(MemberRef member) {
    return getSelector().isEligible(member);
  }

  /** Returns the holders that should follow {@code pair}, which are its own if it should stay. */
  List<MemberRef> planHolders(BackupPair pair, boolean hasRecords) {
    long nowNanos = time.getNowNanos();
    exclusionEndNanos.values().removeIf(endNanos -> endNanos <= nowNanos);
    List<MemberRef> kept =
        pair.holders().stream()
            .filter(holder -> isEligible(holder) && !exclusionEndNanos.containsKey(holder))
            .toList();
    if (kept.size() == BackupPair.MAX_HOLDER_COUNT) {
      return planImprovement(pair.holders(), hasRecords);
    }
    improvementNanos = NEVER;
    reviewNanos = nowNanos + RETRY_NANOS;
    if (hasRecords && !kept.isEmpty() && !pair.isWholeIn(cluster.getView())) {
      return kept; // It needs no copying, and its heir keeps the states if this host fails next.
    }
    List<MemberRef> holders = getSelector().complete(kept, this::isAvailable);
    return holders.size() == kept.size() && shouldStay(pair, kept, hasRecords)
        ? pair.holders()
        : holders;
  }

  private List<MemberRef> planImprovement(List<MemberRef> holders, boolean hasRecords) {
    long nowNanos = time.getNowNanos();
    List<MemberRef> improved =
        cluster.isDraining() ? holders : getSelector().improve(holders, this::isAvailable);
    if (improved.equals(holders)) {
      improvementNanos = NEVER;
      reviewNanos = nowNanos + EXCLUSION_NANOS;
      return holders;
    }
    if (improvementNanos == NEVER) {
      long hash = HashCommon.murmurHash3(cluster.getSelfSlot() + 1L);
      long delayNanos = MIN_IMPROVEMENT_DELAY_NANOS + Math.floorMod(hash, IMPROVEMENT_PERIOD_NANOS);
      improvementNanos = nowNanos + (hasRecords ? delayNanos : 0);
    }
    reviewNanos = improvementNanos;
    return nowNanos < improvementNanos ? holders : improved;
  }

  /** Returns whether {@code pair} is better than {@code kept} alone, for want of a newcomer. */
  private boolean shouldStay(BackupPair pair, List<MemberRef> kept, boolean hasRecords) {
    View view = cluster.getView();
    if (!pair.isWholeIn(view)) {
      return false;
    }
    if (pair.holders().stream().anyMatch(holder -> view.isDraining(holder.slot()))) {
      // In a stop of the whole cluster, the holders serve until this host has closed its actors.
      return kept.isEmpty() && hasRecords && cluster.isDraining();
    }
    return kept.isEmpty() || pair.holders().stream().allMatch(this::isEligible);
  }

  private boolean isAvailable(int slot) {
    return !isLevelExcluded(slot)
        && !cluster.isUnresponsive(slot)
        && !exclusionEndNanos.containsKey(MemberRef.of(cluster.getView(), slot));
  }

  private boolean isLevelExcluded(int slot) {
    if (time.getNowNanos() >= levelExclusionEndNanos) {
      return false;
    }
    View view = cluster.getView();
    separation = separation == null ? new CopySeparation(view) : separation;
    return separation.exceeds(AckLevel.between(view, cluster.getSelfSlot(), slot));
  }

  private PairSelector getSelector() {
    if (selector == null) {
      selector = new PairSelector(cluster.getView(), cluster.getSelfSlot(), kindNames);
    }
    return Objects.requireNonNull(selector);
  }
}
