package io.kinetra.benchmarks.worker;

import java.util.zip.CRC32C;

/** The actor logic that both systems run; an instance holds what the actors of one worker share. */
final class Session {
  /** Begins a suffix that only places the name. */
  static final char SUFFIX_MARK = '/';

  private static final String NAME_PREFIX = "session-";

  private final int host;
  private volatile long handlerNanos;
  private volatile long hotHandlerNanos;

  Session(int host) {
    this.host = host;
  }

  static String formatName(int nameIndex) {
    return NAME_PREFIX + nameIndex;
  }

  static int parseNameIndex(String name) {
    int markIndex = name.indexOf(SUFFIX_MARK);
    return Integer.parseInt(
        name, NAME_PREFIX.length(), markIndex < 0 ? name.length() : markIndex, 10);
  }

  static int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload, 0, payload.length);
    return (int) checksum.getValue();
  }

  static int computeDigest(int nameIndex, long tag, int payloadChecksum) {
    return nameIndex * 0x9E37_79B9 + Long.hashCode(tag) + payloadChecksum;
  }

  /** Sets the CPU time that handlers spend under {@code load}. */
  void applyLoad(Load load) {
    boolean isHot = load.names() == Load.Names.HOT;
    hotHandlerNanos = isHot ? load.handlerNanos() : 0;
    handlerNanos = !isHot && load.impairedHost() == host ? load.handlerNanos() : 0;
  }

  Response handleRequest(int ownNameIndex, int counter, Request request) {
    long busyNanos = handlerNanos + (ownNameIndex == Load.HOT_NAME_INDEX ? hotHandlerNanos : 0);
    if (busyNanos > 0) {
      long endNanos = System.nanoTime() + busyNanos;
      while (System.nanoTime() < endNanos) {
        Thread.onSpinWait();
      }
    }
    int digest = computeDigest(ownNameIndex, request.tag(), computeChecksum(request.payload()));
    return new Response(request.nameIndex(), request.tag(), digest, counter, host);
  }
}
