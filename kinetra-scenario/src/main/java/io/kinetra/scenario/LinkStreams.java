package io.kinetra.scenario;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Channel;
import java.util.BitSet;

/** The random streams of one fault on the links of one node, with one counter for each peer. */
final class LinkStreams {
  private final NetworkFault fault;
  private final long seed;
  private final int node;
  private final boolean isSender;
  private final int[] drawCounts;
  private final BitSet linksInBurst = new BitSet();

  LinkStreams(NetworkFault fault, int node, boolean isSender, Channel channel, int nodeCount) {
    this.fault = fault;
    this.seed = SeededRandom.deriveSeed(fault.getStreamSeed(), channel.ordinal());
    this.node = node;
    this.isSender = isSender;
    this.drawCounts =
        new int[fault.getFault().effect() instanceof FaultEffect.Directed ? nodeCount : 0];
  }

  NetworkFault getFault() {
    return fault;
  }

  /** Returns the link's next uniform number in [0, 1). */
  double drawFraction(int peer) {
    long link = isSender ? (long) node << 16 | peer : (long) peer << 16 | node;
    long label = link << 32 | Integer.toUnsignedLong(drawCounts[peer]++);
    return (SeededRandom.deriveSeed(seed, label) >>> 11) * 0x1.0p-53;
  }

  /**
   * Advances the link's two-state (Gilbert) chain, whose stationary loss is {@code loss.rate()}.
   */
  boolean drawLoss(int peer, FaultEffect.Loss loss) {
    if (loss.meanBurstLength() <= 1 || loss.rate() >= 1) {
      return drawFraction(peer) < loss.rate();
    }
    // A high rate needs longer bursts than requested, since a gap holds at least one datagram.
    double exitProbability = Math.min(1 / loss.meanBurstLength(), (1 - loss.rate()) / loss.rate());
    double lossProbability;
    if (drawCounts[peer] == 0) {
      lossProbability = loss.rate();
    } else if (linksInBurst.get(peer)) {
      lossProbability = 1 - exitProbability;
    } else {
      lossProbability = exitProbability * loss.rate() / (1 - loss.rate());
    }
    boolean isLost = drawFraction(peer) < lossProbability;
    linksInBurst.set(peer, isLost);
    return isLost;
  }
}
