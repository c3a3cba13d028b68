package io.kinetra.core.data.link;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;

/** The end positions of the streams that held data at one moment; polled in amortized O(1). */
final class SnapshotFence implements AckFence {
  private final ObjectArrayList<Link> links = new ObjectArrayList<>();
  private final LongArrayList endPositions = new LongArrayList();
  private final Loopback loopback;
  private final long loopbackEndCount;

  SnapshotFence(Loopback loopback) {
    this.loopback = loopback;
    loopbackEndCount = loopback.getSentCount();
  }

  void addLink(Link link) {
    links.push(link);
    endPositions.push(link.ackedBytes + link.getQueuedBytes());
  }

  @Override
  public boolean isComplete() {
    while (!links.isEmpty()
        && (links.top().isDropped || links.top().ackedBytes >= endPositions.topLong())) {
      links.pop();
      endPositions.popLong();
    }
    return links.isEmpty() && loopback.getFinishedCount() >= loopbackEndCount;
  }
}
