package io.kinetra.core;

import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.membership.MembershipConfig;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.core.data.link.LinkConfig;
import io.kinetra.core.data.placement.PlacementConfig;
import java.util.List;

/** Lists the configuration keys of every core package. */
public final class CoreConfigKeys {
  /** Every key that the control loop or the data loop reads. */
  public static final List<ConfigKey<?>> ALL =
      ConfigKey.listConstants(
          MembershipConfig.class,
          ControlConfig.class,
          TimeoutConfig.class,
          LinkConfig.class,
          DataConfig.class,
          ExecutorConfig.class,
          PlacementConfig.class);

  private CoreConfigKeys() {}
}
