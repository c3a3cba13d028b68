package io.kinetra.node.socket;

import io.kinetra.core.model.NodeAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The seeds of a node and their latest addresses. A name keeps its addresses while DNS fails. */
public final class SeedList {
  /** Looks up the addresses of one seed. */
  @FunctionalInterface
  public interface Resolver {
    /** Returns at least one address. */
    List<NodeAddress> resolveAll(HostPort seed) throws UnknownHostException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(SeedList.class);

  private static final int DEFAULT_CACHE_SECONDS = 30;

  private final List<HostPort> seeds;
  private final Resolver resolver;
  private final Map<HostPort, List<NodeAddress>> addressesBySeed = new HashMap<>();
  private volatile List<NodeAddress> addresses = List.of();
  private volatile List<HostPort> unresolvedSeeds;

  /** Creates a list that has no addresses before the first {@link #refresh}. */
  public SeedList(List<HostPort> seeds, Resolver resolver) {
    this.seeds = List.copyOf(seeds);
    this.resolver = resolver;
    unresolvedSeeds = this.seeds;
  }

  /** Resolves every seed, which may block, and returns whether the addresses have changed. */
  public synchronized boolean refresh() {
    for (HostPort seed : seeds) {
      try {
        addressesBySeed.put(seed, resolver.resolveAll(seed).stream().sorted().toList());
      } catch (UnknownHostException e) {
        if (addressesBySeed.putIfAbsent(seed, List.of()) == null) {
          LOGGER.warn("Cannot resolve seed {} yet: {}", seed, e.getMessage());
        }
      }
    }
    List<NodeAddress> previous = addresses;
    addresses = seeds.stream().flatMap(seed -> findAddresses(seed).stream()).distinct().toList();
    unresolvedSeeds = seeds.stream().filter(seed -> findAddresses(seed).isEmpty()).toList();
    return !addresses.equals(previous);
  }

  private List<NodeAddress> findAddresses(HostPort seed) {
    return addressesBySeed.getOrDefault(seed, List.of());
  }

  public List<NodeAddress> getAddresses() {
    return addresses;
  }

  /** Returns the seeds that have never had an address. */
  public List<HostPort> getUnresolvedSeeds() {
    return unresolvedSeeds;
  }

  public boolean containsNames() {
    return !seeds.stream().allMatch(HostPort::isNumeric);
  }

  /**
   * Returns for how long a node with these seeds and this JVM's DNS cache may keep an outdated
   * address.
   */
  public long getPropagationNanos(long refreshIntervalNanos) {
    if (seeds.stream().allMatch(seed -> seed.isNumeric() || seed.host().equals("localhost"))) {
      return 0;
    }
    String ttl =
        Objects.requireNonNullElse(
            Security.getProperty("networkaddress.cache.ttl"),
            System.getProperty("sun.net.inetaddr.ttl", ""));
    return refreshIntervalNanos
        + TimeUnit.SECONDS.toNanos(
            ttl.matches("[0-9]{1,9}") ? Integer.parseInt(ttl) : DEFAULT_CACHE_SECONDS);
  }
}
