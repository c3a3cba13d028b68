package io.kinetra.verify.check;

import io.kinetra.trace.Records;
import io.kinetra.trace.RequestResult;
import java.util.Arrays;
import java.util.List;

/**
 * Handler invocations and request ends on their way to the sender stage. There are tens of millions
 * a second, so they are rows of one array, with a cursor instead of an object for each.
 */
final class DeliveryLog {
  /** The name of a handler invocation whose activation is unknown. */
  static final long UNKNOWN_NAME = -1;

  private static final List<RequestResult> RESULTS = List.of(RequestResult.values());
  private static final int HANDLED_CODE = 0xFF;
  private static final int ROW_LENGTH = 6;

  private long[] rows = new long[0];
  private int length;
  private int position = -ROW_LENGTH;

  void clear() {
    length = 0;
    position = -ROW_LENGTH;
  }

  void addHandled(long nowNanos, int host, Records.Handled handled, long nameId) {
    add(
        pack(HANDLED_CODE, handled.sender(), host),
        nowNanos,
        handled.sequence(),
        handled.fencingToken(),
        handled.counter(),
        nameId);
  }

  void addEnd(long nowNanos, int sender, Records.Request request) {
    add(
        pack(request.result().ordinal(), sender, request.host()),
        nowNanos,
        request.sequence(),
        request.fencingToken(),
        request.counter(),
        request.nameId());
  }

  /** Moves to the next row; returns false after the last. */
  boolean advance() {
    position += ROW_LENGTH;
    return position < length;
  }

  /** Returns whether the row is a handler invocation, and not the end of a request. */
  boolean isHandled() {
    return (rows[position] & 0xFF) == HANDLED_CODE;
  }

  RequestResult getResult() {
    return RESULTS.get((int) rows[position] & 0xFF);
  }

  int getSender() {
    return (int) rows[position] >>> Byte.SIZE;
  }

  int getHost() {
    return (int) (rows[position] >> Integer.SIZE);
  }

  long getTimeNanos() {
    return rows[position + 1];
  }

  long getSequence() {
    return rows[position + 2];
  }

  long getFencingToken() {
    return rows[position + 3];
  }

  long getCounter() {
    return rows[position + 4];
  }

  long getNameId() {
    return rows[position + 5];
  }

  private static long pack(int code, int sender, int host) {
    return (long) host << Integer.SIZE | (long) sender << Byte.SIZE | code;
  }

  private void add(
      long header, long timeNanos, long sequence, long fencingToken, long counter, long nameId) {
    if (length == rows.length) {
      rows = Arrays.copyOf(rows, Math.max(16 * ROW_LENGTH, 2 * length));
    }
    rows[length] = header;
    rows[length + 1] = timeNanos;
    rows[length + 2] = sequence;
    rows[length + 3] = fencingToken;
    rows[length + 4] = counter;
    rows[length + 5] = nameId;
    length += ROW_LENGTH;
  }
}
