package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.store.CheckpointStore.WakeUp;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The wake-ups of one kind in an {@link InMemoryCheckpointStore}, as {@link WakeUpTable} keeps
 * them.
 */
final class InMemoryWakeUps {
  private record Row(String name, WakeUp wakeUp) {
    long getWakeMillis() {
      return wakeUp.wakeMillis();
    }
  }

  private final Map<String, Row> rowsByName = new TreeMap<>();
  private final NavigableSet<Row> rowsByTime =
      new TreeSet<>(Comparator.comparingLong(Row::getWakeMillis).thenComparing(Row::name));
  private final Map<String, Long> hostExpiries = new TreeMap<>();
  private long previousMillis;

  void put(String name, WakeUp wakeUp) {
    Row row = new Row(name, wakeUp);
    Row previous = rowsByName.put(name, row);
    if (previous != null) {
      rowsByTime.remove(previous);
    }
    rowsByTime.add(row);
    if (!wakeUp.host().isEmpty()) {
      hostExpiries.putIfAbsent(wakeUp.host(), 0L);
    }
  }

  List<String> take(Poll poll, Predicate<Poll.Running> hasClaim) {
    if (WakeUps.hasClockSteppedBack(previousMillis, poll.nowMillis())) {
      listRows(
              wakeUp ->
                  wakeUp.wakeMillis() > Math.max(wakeUp.dueMillis(), poll.getLeaseEndMillis()))
          .forEach(row -> setWakeMillis(row, row.wakeUp().dueMillis()));
    }
    previousMillis = poll.nowMillis();
    if (!poll.host().isEmpty()) {
      poll.runningActors().stream()
          .filter(hasClaim)
          .forEach(running -> postpone(running, poll.nowMillis()));
      wakeLostActors(poll);
    }
    List<Row> dueRows =
        rowsByTime.stream()
            .takeWhile(row -> row.getWakeMillis() <= poll.nowMillis())
            .limit(WakeUps.getMaxTakenCount(poll))
            .toList();
    dueRows.forEach(row -> setWakeMillis(row, poll.getLeaseEndMillis()));
    return dueRows.stream().map(Row::name).toList();
  }

  private void wakeLostActors(Poll poll) {
    for (String name : poll.stoppedNames()) {
      Row row = rowsByName.get(name);
      if (row != null && row.wakeUp().host().equals(poll.host())) {
        setWakeMillis(row, 0);
      }
    }
    for (Map.Entry<String, Long> expiry : hostExpiries.entrySet()) {
      boolean isPoller = expiry.getKey().equals(poll.host());
      boolean isExpired =
          expiry.getValue() < poll.nowMillis()
              || expiry.getValue() > WakeUps.getMaxExpiryMillis(poll.nowMillis());
      if (isPoller || isExpired) {
        expiry.setValue(poll.nowMillis() + WakeUps.HOST_TIMEOUT_MILLIS);
      }
      if (isPoller ? poll.isHostNew() : isExpired) {
        listRows(wakeUp -> wakeUp.host().equals(expiry.getKey()))
            .forEach(row -> setWakeMillis(row, 0));
      }
    }
  }

  private List<Row> listRows(Predicate<WakeUp> filter) {
    return rowsByTime.stream().filter(row -> filter.test(row.wakeUp())).toList();
  }

  private void postpone(Poll.Running running, long nowMillis) {
    Row row = rowsByName.get(running.name());
    if (row != null
        && row.wakeUp().host().equals(running.host())
        && row.getWakeMillis() == running.leaseEndMillis()
        && row.wakeUp().dueMillis() > row.getWakeMillis()) {
      setWakeMillis(
          row, Math.min(row.wakeUp().dueMillis(), nowMillis + WakeUps.CHECK_INTERVAL_MILLIS));
    }
  }

  private void setWakeMillis(Row row, long wakeMillis) {
    put(row.name(), new WakeUp(row.wakeUp().dueMillis(), wakeMillis, row.wakeUp().host()));
  }
}
