package io.kinetra.sim.engine;

/** Loads the state of a partition's next events into the cache. It must not change that state. */
public interface Prefetcher {
  /** Adds a pending event to the batch, without reading it, because it may not be cached. */
  void add(Event event);

  /** Loads and empties the batch. */
  void prefetchAll();

  /** Empties the batch without loading it. */
  void clear();
}
