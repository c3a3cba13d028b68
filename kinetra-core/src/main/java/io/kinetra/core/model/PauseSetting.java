package io.kinetra.core.model;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.config.Timeouts;

/**
 * The value of {@code cluster.max_pause} that a view holds, with the lease duration on which its
 * members must agree. Both are 0 while the defaults apply. No lease is longer than the default one,
 * so a recovery need not know of a change.
 *
 * @param hasSlowPaths whether the default's timeouts apply instead, because some member's round
 *     trip is too long for the leases of {@code maxPauseNanos}
 */
public record PauseSetting(long maxPauseNanos, long leaseNanos, boolean hasSlowPaths) {
  public static final PauseSetting NONE = new PauseSetting(0, 0, false);

  public PauseSetting {
    if (maxPauseNanos == 0
        ? leaseNanos != 0 || hasSlowPaths
        : !Timeouts.isValid(maxPauseNanos, leaseNanos)) {
      throw new MalformedMessageException(
          "maxPauseNanos=" + maxPauseNanos + " or leaseNanos=" + leaseNanos + " is out of range");
    }
  }

  /** Returns the setting with the lease that {@code config} gives it. */
  public static PauseSetting create(Config config, long maxPauseNanos, boolean hasSlowPaths) {
    long pauseNanos = hasSlowPaths ? Timeouts.DEFAULT_MAX_PAUSE_NANOS : maxPauseNanos;
    return new PauseSetting(
        maxPauseNanos,
        Timeouts.derive(config, pauseNanos).leaseNanos(),
        pauseNanos != maxPauseNanos);
  }

  public static PauseSetting read(WireReader reader) {
    return new PauseSetting(reader.readVarLong(), reader.readVarLong(), reader.readBoolean());
  }

  public WireWriter write(WireWriter writer) {
    return writer.writeVarLong(maxPauseNanos).writeVarLong(leaseNanos).writeBoolean(hasSlowPaths);
  }

  public boolean isSet() {
    return maxPauseNanos != 0;
  }

  public long getEffectivePauseNanos() {
    return isSet() ? maxPauseNanos : Timeouts.DEFAULT_MAX_PAUSE_NANOS;
  }

  /** Returns the timeouts of a member with {@code config}, in a view with this setting. */
  public Timeouts deriveTimeouts(Config config) {
    long pauseNanos = hasSlowPaths ? Timeouts.DEFAULT_MAX_PAUSE_NANOS : getEffectivePauseNanos();
    return isSet()
        ? Timeouts.derive(config, pauseNanos, leaseNanos)
        : Timeouts.derive(config, pauseNanos);
  }
}
