package io.kinetra.sim.fabric;

import io.kinetra.core.DataLoop;
import io.kinetra.core.DataPrefetcher;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.sim.engine.Event;
import io.kinetra.sim.engine.Prefetcher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Loads the datagrams, loops, links and actors of one partition's next events into the cache. */
final class EventPrefetcher implements Prefetcher {
  private static final int CAPACITY = 96;
  private static final int CACHE_LINE_BYTES = 64;

  private final NodeSoftware software;
  private final DataPrefetcher data = new DataPrefetcher();
  private final @Nullable Event[] events = new Event[CAPACITY];
  private int count;

  /** The sum of all values read, which keeps the compiler from removing the reads. */
  @SuppressWarnings("UnusedVariable")
  private int checksum;

  EventPrefetcher(NodeSoftware software) {
    this.software = software;
  }

  @Override
  public void add(Event event) {
    events[count++] = event;
    if (count == CAPACITY) {
      prefetchAll();
    }
  }

  @Override
  public void prefetchAll() {
    if (count == 0) {
      return;
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += events[i] instanceof Datagram datagram ? datagram.bytes.length : 0;
    }
    for (int i = 0; i < count; i++) {
      sum += events[i] instanceof Datagram datagram ? prefetchBytes(datagram.bytes) : 0;
    }
    for (int i = 0; i < count; i++) {
      if (events[i] instanceof Datagram datagram) {
        sum += addDelivery(datagram);
      } else if (events[i] instanceof LoopDriver<?> driver) {
        sum += addPass(driver);
      }
    }
    checksum += sum + data.prefetchAll();
    clear();
  }

  @Override
  public void clear() {
    Arrays.fill(events, 0, count, null);
    count = 0;
  }

  private int addDelivery(Datagram datagram) {
    LoopDriver<?> driver = datagram.destination.getBoundLoop();
    if (driver == null) {
      return 0;
    }
    int sum = driver.getObjectGraph().prefetchObjects(datagram.getScheduledNanos());
    sum += datagram.destination.prefetchConditions();
    if (driver.getLoop() instanceof DataLoop loop) {
      NodeAddress source = FabricAddresses.getAddress(datagram.sourceNode);
      data.addDatagram(loop, source, datagram.bytes, 0, datagram.bytes.length);
    }
    return sum;
  }

  private int addPass(LoopDriver<?> driver) {
    int sum = driver.getObjectGraph().prefetchObjects(driver.getScheduledNanos());
    if (driver.getLoop() instanceof DataLoop loop) {
      long localNanos = driver.getScheduledLocalNanos();
      data.addPoll(loop, localNanos);
      software.predictSends(driver.getNode(), localNanos, key -> data.addSend(loop, key));
    }
    return sum;
  }

  private static int prefetchBytes(byte[] bytes) {
    int sum = 0;
    for (int index = bytes.length - 1; index >= 0; index -= CACHE_LINE_BYTES) {
      sum += bytes[index];
    }
    return sum;
  }
}
