package io.kinetra.core.codec;

import java.util.Map;

/** Supplies maps whose keys are compared by identity. Their order varies, so none is iterated. */
public interface IdentityMaps {
  <V> Map<Object, V> createIdentityMap();
}
