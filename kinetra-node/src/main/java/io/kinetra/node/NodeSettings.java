package io.kinetra.node;

import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.View;
import io.kinetra.node.security.KeyFileWatcher;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.SeedList;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.function.Supplier;

/** A builder's addresses, keys and labels, resolved and checked against each other. */
record NodeSettings(
    NodeAddress bindAddress,
    NodeIdentity identity,
    SeedList seeds,
    Supplier<KeyRing> keyRing,
    String machine,
    String zone) {

  static NodeSettings resolve(NodeBuilder builder) throws IOException {
    NodeAddress bindAddress = builder.bindAddress.resolve();
    NodeAddress address =
        builder.advertisedAddress == null ? bindAddress : builder.advertisedAddress.resolve();
    KeyRing fixedKeys = builder.keyRing;
    Supplier<KeyRing> keyRing =
        builder.keyFile == null ? () -> fixedKeys : new KeyFileWatcher(builder.keyFile);
    checkAddresses(bindAddress, address, keyRing.get());
    checkPorts(Math.max(bindAddress.port(), address.port()), builder.config.get(NodeConfig.CORES));
    SeedList seeds = resolveSeeds(builder, address);
    String machine = builder.machine.isEmpty() ? address.formatHost() : builder.machine;
    NodeIdentity identity =
        new NodeIdentity(
            address,
            machine.hashCode(),
            seeds.getAddresses(),
            builder.isSeedListComplete,
            new SecureRandom().nextLong());
    return new NodeSettings(bindAddress, identity, seeds, keyRing, machine, builder.zone);
  }

  /** The first core has {@link #identity}, and each other one its own address and randomness. */
  NodeIdentity createIdentity(Core core) {
    return core.index() == 0
        ? identity
        : new NodeIdentity(
            core.getMemberAddress(identity.address()),
            identity.machineId(),
            identity.seeds(),
            identity.isSeedListComplete(),
            new SecureRandom().nextLong());
  }

  private static void checkPorts(int firstPort, int coreCount) {
    int lastPort = firstPort + Core.PORT_COUNT * coreCount - 1;
    if (lastPort > 0xFFFF) {
      throw new IllegalArgumentException(
          "node.cores="
              + coreCount
              + " needs the ports "
              + firstPort
              + " to "
              + lastPort
              + "; the highest is 65535");
    }
  }

  private static void checkAddresses(
      NodeAddress bindAddress, NodeAddress address, KeyRing keyRing) {
    for (NodeAddress candidate : new NodeAddress[] {bindAddress, address}) {
      if (keyRing.containsBuiltInKey() && !candidate.isLoopback()) {
        throw new IllegalArgumentException(
            "address "
                + candidate
                + " is beyond loopback, so key_file is required; create one with `kinetra key generate FILE`");
      }
    }
    if (address.isWildcard()) {
      throw new IllegalArgumentException(
          "other nodes cannot reach " + address + "; set advertise to this node's own HOST:PORT");
    }
  }

  private static SeedList resolveSeeds(NodeBuilder builder, NodeAddress address) {
    if (builder.seeds.isEmpty() || builder.seeds.size() > View.MAX_SLOT_COUNT) {
      throw new IllegalArgumentException(
          "seeds must list 1 to "
              + View.MAX_SLOT_COUNT
              + " addresses, but has "
              + builder.seeds.size()
              + "; the first node of a cluster lists itself and waits for `kinetra cluster init`");
    }
    SeedList seeds = new SeedList(builder.seeds, seed -> seed.resolveAll(address.isIpv4()));
    if (builder.isSeedListComplete && seeds.containsNames()) {
      throw new IllegalArgumentException(
          "seeds_complete=true requires IP addresses as seeds, because a name's addresses can change");
    }
    seeds.refresh();
    if (builder.isSeedListComplete && !seeds.getAddresses().contains(address)) {
      throw new IllegalArgumentException(
          "seeds_complete=true requires seeds to contain this node's"
              + " address "
              + address.toString());
    }
    return seeds;
  }
}
