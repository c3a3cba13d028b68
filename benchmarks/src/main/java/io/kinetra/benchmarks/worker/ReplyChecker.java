package io.kinetra.benchmarks.worker;

/** Checks that each reply on one lane comes from the addressed actor, once and in order. */
final class ReplyChecker {
  private final int payloadChecksum;

  /** For each tracked name, the host and the counter of its last reply. */
  private final long[] lastReplies = new long[Load.TRACKED_NAME_COUNT];

  ReplyChecker(byte[] payload) {
    payloadChecksum = Session.computeChecksum(payload);
  }

  boolean hasDigest(Response response) {
    return response.digest()
        == Session.computeDigest(response.nameIndex(), response.tag(), payloadChecksum);
  }

  boolean isCorrect(Response response) {
    int nameIndex = response.nameIndex();
    if (!hasDigest(response)) {
      return false;
    }
    if (nameIndex >= lastReplies.length) {
      return response.counter() == 1; // An untracked name gets one request.
    }
    long lastReply = lastReplies[nameIndex];
    lastReplies[nameIndex] = (long) response.host() << Integer.SIZE | response.counter();
    return lastReply >>> Integer.SIZE != response.host() || response.counter() > (int) lastReply;
  }
}
