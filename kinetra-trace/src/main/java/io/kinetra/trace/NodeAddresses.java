package io.kinetra.trace;

import io.kinetra.core.model.NodeAddress;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/** The immutable map from addresses to node indexes; one instance serves all nodes of a run. */
public final class NodeAddresses {
  /** The index of an address outside the run, and of events that belong to no node. */
  public static final int NO_NODE = -1;

  private final Object2IntOpenHashMap<NodeAddress> indexesByAddress = new Object2IntOpenHashMap<>();
  private final Object2IntOpenHashMap<String> indexesByText = new Object2IntOpenHashMap<>();

  /** Creates the map in which node {@code i} has {@code addresses[i]}. */
  public NodeAddresses(NodeAddress[] addresses) {
    indexesByAddress.defaultReturnValue(NO_NODE);
    indexesByText.defaultReturnValue(NO_NODE);
    for (int i = 0; i < addresses.length; i++) {
      indexesByAddress.put(addresses[i], i);
      indexesByText.put(addresses[i].toString(), i);
    }
  }

  public int findIndex(NodeAddress address) {
    return indexesByAddress.getInt(address);
  }

  /** Returns the index of an address in the form {@code host:port}, or {@link #NO_NODE}. */
  public int findIndex(String address) {
    return indexesByText.getInt(address);
  }
}
