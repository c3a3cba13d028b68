package io.kinetra.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A store for simulated clusters: give one instance to all nodes, and it survives their crashes.
 */
public final class InMemoryCheckpointStore implements CheckpointStore {
  private final Map<List<String>, Write> writes = new HashMap<>();
  private final Map<String, InMemoryWakeUps> wakeUpsByKind = new HashMap<>();
  private long highestToken;

  @Override
  public synchronized Loaded load(Writer writer) {
    boolean isNew = !writes.containsKey(getKey(writer));
    Write stored = claim(writer);
    boolean isOwner = stored.writer().equals(writer);
    return new Loaded(
        isOwner, isOwner ? stored.state() : null, stored.writer().fencingToken(), isNew);
  }

  @Override
  public synchronized void releaseAll(List<Writer> writers) {
    writers.forEach(writer -> writes.remove(getKey(writer), new Write(writer, 0, null)));
  }

  @Override
  public synchronized boolean save(Write write) {
    Write stored = claim(write.writer());
    boolean isAccepted =
        stored.writer().equals(write.writer()) && stored.sequence() <= write.sequence();
    if (isAccepted) {
      writes.put(getKey(write.writer()), write);
      if (write.wakeUp() != null) {
        getWakeUps(write.writer().kind()).put(write.writer().name(), write.wakeUp());
      }
    }
    return isAccepted;
  }

  @Override
  public synchronized List<Boolean> transferAll(List<Transfer> transfers) {
    return transfers.stream().map(this::transferClaim).toList();
  }

  private boolean transferClaim(Transfer transfer) {
    Writer writer = transfer.writer();
    Write stored = writes.get(getKey(writer));
    long token = stored == null ? 0 : stored.writer().fencingToken();
    return (token == 0 || token == transfer.sourceToken() || token == writer.fencingToken())
        && load(writer).isOwner();
  }

  @Override
  public synchronized List<String> takeWakeUps(Poll poll) {
    return getWakeUps(poll.kind())
        .take(
            poll,
            running -> {
              Write stored = writes.get(List.of(poll.kind(), running.name()));
              return stored != null && stored.writer().fencingToken() == running.fencingToken();
            });
  }

  @Override
  public synchronized long getHighestToken() {
    return highestToken;
  }

  /** Gives the row to {@code writer} if its token is higher, and returns the row. */
  private Write claim(Writer writer) {
    highestToken = Math.max(highestToken, writer.fencingToken());
    return writes.merge(
        getKey(writer),
        new Write(writer, 0, null),
        (stored, claim) ->
            stored.writer().fencingToken() < writer.fencingToken()
                ? new Write(writer, 0, stored.state())
                : stored);
  }

  private InMemoryWakeUps getWakeUps(String kind) {
    return wakeUpsByKind.computeIfAbsent(kind, unused -> new InMemoryWakeUps());
  }

  private static List<String> getKey(Writer writer) {
    return List.of(writer.kind(), writer.name());
  }
}
