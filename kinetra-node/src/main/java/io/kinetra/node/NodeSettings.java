package io.kinetra.node;

import io.kinetra.core.cluster.NodeIdentity;
import io.kinetra.core.transport.Addresses;
import io.kinetra.core.view.View;
import io.kinetra.node.security.KeyFileWatcher;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.socket.HostPort;
import io.kinetra.node.socket.SeedList;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.function.Supplier;

/** A builder's addresses, keys and labels, resolved and checked against each other. */
record NodeSettings(
    long bindAddress,
    NodeIdentity identity,
    SeedList seeds,
    Supplier<KeyRing> keyRing,
    String machine,
    String zone) {

  static NodeSettings resolve(NodeBuilder builder) throws IOException {
    long bindAddress = builder.bindAddress.resolve();
    long address =
        builder.advertisedAddress == null ? bindAddress : builder.advertisedAddress.resolve();
    KeyRing fixedKeys = builder.keyRing;
    Supplier<KeyRing> keyRing =
        builder.keyFile == null ? () -> fixedKeys : new KeyFileWatcher(builder.keyFile);
    checkAddresses(bindAddress, address, keyRing.get());
    SeedList seeds = resolveSeeds(builder, address);
    String machine =
        builder.machine.isEmpty() ? Addresses.format(address).split(":", 2)[0] : builder.machine;
    NodeIdentity identity =
        new NodeIdentity(
            address,
            machine.hashCode(),
            seeds.getAddresses(),
            builder.isSeedListComplete,
            new SecureRandom().nextLong());
    return new NodeSettings(bindAddress, identity, seeds, keyRing, machine, builder.zone);
  }

  private static void checkAddresses(long bindAddress, long address, KeyRing keyRing) {
    for (long candidate : new long[] {bindAddress, address}) {
      if (keyRing.containsBuiltInKey() && !HostPort.isLoopback(candidate)) {
        throw new IllegalArgumentException(
            "address "
                + Addresses.format(candidate)
                + " is beyond loopback, so key_file is required; create one with `kinetra key generate FILE`");
      }
    }
    if (Addresses.getIpv4(address) == 0) {
      throw new IllegalArgumentException(
          "other nodes cannot reach "
              + Addresses.format(address)
              + "; set advertise to this node's own HOST:PORT");
    }
  }

  private static SeedList resolveSeeds(NodeBuilder builder, long address) {
    if (builder.seeds.isEmpty() || builder.seeds.size() > View.MAX_SLOT_COUNT) {
      throw new IllegalArgumentException(
          "seeds must list 1 to "
              + View.MAX_SLOT_COUNT
              + " addresses, but has "
              + builder.seeds.size()
              + "; the first node of a cluster lists itself and waits for `kinetra cluster init`");
    }
    SeedList seeds = new SeedList(builder.seeds, HostPort::resolveAll);
    if (builder.isSeedListComplete && seeds.containsNames()) {
      throw new IllegalArgumentException(
          "seeds_complete=true requires IP addresses as seeds, because a name's addresses can change");
    }
    seeds.refresh();
    if (builder.isSeedListComplete && !seeds.getAddresses().contains(address)) {
      throw new IllegalArgumentException(
          "seeds_complete=true requires seeds to contain this node's"
              + " address "
              + Addresses.format(address));
    }
    return seeds;
  }
}
