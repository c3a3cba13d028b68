package io.kinetra.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A store for simulated clusters: give one instance to all nodes, and it survives their crashes.
 */
public final class InMemoryCheckpointStore implements CheckpointStore {
  private final Map<List<String>, Write> writes = new HashMap<>();

  @Override
  public synchronized Loaded load(Writer writer) {
    Write stored = writes.get(getKey(writer));
    if (stored != null && stored.writer().fencingToken() > writer.fencingToken()) {
      return new Loaded(false, null);
    }
    byte[] state = stored == null ? null : stored.state();
    save(new Write(writer, 0, state));
    return new Loaded(true, state);
  }

  @Override
  public synchronized boolean save(Write write) {
    Write stored = writes.get(getKey(write.writer()));
    long storedToken = stored == null ? 0 : stored.writer().fencingToken();
    long token = write.writer().fencingToken();
    if (stored == null
        || storedToken < token
        || (storedToken == token && stored.sequence() < write.sequence())) {
      writes.put(getKey(write.writer()), write);
    }
    return storedToken <= token;
  }

  private static List<String> getKey(Writer writer) {
    return List.of(writer.kind(), writer.name());
  }
}
