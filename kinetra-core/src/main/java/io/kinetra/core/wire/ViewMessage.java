package io.kinetra.core.wire;

import io.kinetra.core.model.ViewRef;

/** A message between members, which states the sender's view so that either side can catch up. */
public interface ViewMessage extends ControlMessage {
  ViewRef view();
}
