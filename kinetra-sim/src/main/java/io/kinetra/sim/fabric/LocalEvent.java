package io.kinetra.sim.fabric;

import io.kinetra.sim.engine.Event;

/** An event that arises on its own node. At equal times it follows the node's datagrams. */
abstract class LocalEvent extends Event {
  LocalEvent(SimulatedNode node) {
    super(node.getIndex(), MAX_ENDPOINT_COUNT - 1, node.takeEventCounter());
  }
}
