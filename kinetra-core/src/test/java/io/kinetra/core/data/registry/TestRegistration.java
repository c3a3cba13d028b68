package io.kinetra.core.data.registry;

import io.kinetra.api.Owner;
import io.kinetra.core.codec.ActorKey;

/** A record without an actor. */
final class TestRegistration extends Registration {
  TestRegistration(ActorKey key) {
    super(key);
  }

  @Override
  protected void onGranted() {}

  @Override
  protected void onDenied(Owner winner) {}
}
