package io.kinetra.verify.check;

import io.kinetra.trace.StateChange;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * S5, for one shard of names. Each save of the workload has the version after the one that its
 * activation restored or last saved. So a checkpoint is lost exactly if an activation restores a
 * lower version than one that an earlier claimant saved, before that restore or after it.
 */
final class CheckpointChecker {
  /** A fenced activation's late save is compared with this many successors. */
  private static final int MAX_CLAIM_COUNT = 8;

  /** An activation's successful restore, and its latest durable save. */
  private static final class Claim {
    final NameEvent.Checkpoint restore;
    long savedVersion;

    Claim(NameEvent.Checkpoint restore) {
      this.restore = restore;
    }
  }

  private final Limits limits;
  private final Violations violations;
  private final Long2ObjectOpenHashMap<List<Claim>> claimsByName = new Long2ObjectOpenHashMap<>();
  private long restoreCount;

  CheckpointChecker(Limits limits, Violations violations) {
    this.limits = limits;
    this.violations = violations;
  }

  void onCheckpoint(NameEvent.Checkpoint event) {
    List<Claim> claims =
        claimsByName.computeIfAbsent(event.activation().nameId, unused -> new ArrayList<>(1));
    if (event.change().step() == StateChange.Step.RESTORED) {
      Claim claim = new Claim(event);
      restoreCount += claims.stream().anyMatch(other -> other.savedVersion > 0) ? 1 : 0;
      claims.forEach(other -> compare(other, claim, event));
      if (claims.size() == MAX_CLAIM_COUNT) {
        claims.remove(Collections.min(claims, Comparator.comparingLong(old -> old.savedVersion)));
      }
      claims.add(claim);
      return;
    }
    for (Claim claim : claims) {
      if (claim.restore.activation() == event.activation()) {
        claim.savedVersion = Math.max(claim.savedVersion, event.change().version());
        claims.forEach(other -> compare(claim, other, event));
      }
    }
  }

  long getRestoreCount() {
    return restoreCount;
  }

  private void compare(Claim saver, Claim restorer, NameEvent.Checkpoint event) {
    long restoredVersion = restorer.restore.change().version();
    if (saver.savedVersion > restoredVersion && isEarlier(saver.restore, restorer.restore)) {
      String name = event.activation().getName();
      violations.addForName(
          "S5",
          event.timeNanos(),
          event.node(),
          name,
          "version=%d of name=%s was reported as durable to activation=%s, but the later activation=%s restored version=%d",
          saver.savedVersion,
          name,
          saver.restore.activation(),
          restorer.restore.activation(),
          restoredVersion);
    }
  }

  /** Of two concurrent restores that both succeed, that with the lower token came first. */
  private boolean isEarlier(NameEvent.Checkpoint left, NameEvent.Checkpoint right) {
    return hasEndedBefore(left, right)
        || (!hasEndedBefore(right, left)
            && left.change().fencingToken() < right.change().fencingToken());
  }

  private boolean hasEndedBefore(NameEvent.Checkpoint left, NameEvent.Checkpoint right) {
    return left.timeNanos() + limits.getClockErrorNanos(left.node(), right.node())
        < right.change().startNanos();
  }
}
