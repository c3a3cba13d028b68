package io.kinetra.core.model;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.config.Timeouts;

/**
 * The value of {@code cluster.max_pause} that a view holds, with the lease duration on which its
 * members must agree. Both are 0 while the defaults apply.
 *
 * @param longestLeaseNanos the longest such duration that the cluster has had, which a recovery
 *     waits for
 */
public record PauseSetting(long maxPauseNanos, long leaseNanos, long longestLeaseNanos) {
  public static final PauseSetting NONE = new PauseSetting(0, 0, 0);

  public PauseSetting {
    if (maxPauseNanos == 0 ? leaseNanos != 0 : !Timeouts.isValid(maxPauseNanos, leaseNanos)) {
      throw new MalformedMessageException(
          "maxPauseNanos=" + maxPauseNanos + " or leaseNanos=" + leaseNanos + " is out of range");
    }
    if (longestLeaseNanos < leaseNanos || longestLeaseNanos > Timeouts.MAX_LEASE_NANOS) {
      throw new MalformedMessageException(
          ("expected leaseNanos=" + leaseNanos + " <= longestLeaseNanos=" + longestLeaseNanos)
              + (" <= " + Timeouts.MAX_LEASE_NANOS));
    }
  }

  public static PauseSetting read(WireReader reader) {
    return new PauseSetting(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }

  public WireWriter write(WireWriter writer) {
    return writer
        .writeVarLong(maxPauseNanos)
        .writeVarLong(leaseNanos)
        .writeVarLong(longestLeaseNanos);
  }

  public boolean isSet() {
    return maxPauseNanos != 0;
  }

  public long getEffectivePauseNanos() {
    return isSet() ? maxPauseNanos : Timeouts.DEFAULT_MAX_PAUSE_NANOS;
  }

  /** Returns the setting that follows this one, with the lease that {@code config} gives it. */
  public PauseSetting createSuccessor(Config config, long newMaxPauseNanos) {
    long newLeaseNanos = Timeouts.derive(config, newMaxPauseNanos).leaseNanos();
    return new PauseSetting(
        newMaxPauseNanos, newLeaseNanos, Math.max(newLeaseNanos, longestLeaseNanos));
  }

  public PauseSetting withLongestLease(long nanos) {
    return new PauseSetting(maxPauseNanos, leaseNanos, Math.max(nanos, longestLeaseNanos));
  }

  /** Returns the timeouts of a member with {@code config}, in a view with this setting. */
  public Timeouts deriveTimeouts(Config config) {
    return isSet()
        ? Timeouts.derive(config, maxPauseNanos, leaseNanos)
        : Timeouts.derive(config, getEffectivePauseNanos());
  }
}
