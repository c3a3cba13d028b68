package io.kinetra.core;

import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.membership.MembershipConfig;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.core.data.link.LinkConfig;
import io.kinetra.core.data.placement.PlacementConfig;
import java.util.ArrayList;
import java.util.List;

/** Lists the configuration keys of every core package. */
public final class CoreConfigKeys {
  /** Every key that the control loop or the data loop reads. */
  public static final List<ConfigKey<?>> ALL = collectKeys();

  private CoreConfigKeys() {}

  private static List<ConfigKey<?>> collectKeys() {
    List<ConfigKey<?>> keys = new ArrayList<>();
    keys.addAll(MembershipConfig.KEYS);
    keys.addAll(ControlConfig.KEYS);
    keys.addAll(LinkConfig.KEYS);
    keys.addAll(DataConfig.KEYS);
    keys.addAll(ExecutorConfig.KEYS);
    keys.addAll(PlacementConfig.KEYS);
    return List.copyOf(keys);
  }
}
