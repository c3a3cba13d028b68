package io.kinetra.testkit;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.CodecInterceptor;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongSupplier;

/** What application code received and produced, in order, for the comparison of two runs. */
final class CallLog {
  /** Later calls are not logged; the trace still shows where two longer runs differ. */
  private static final int MAX_CALL_COUNT = 1_000_000;

  private static final int MAX_TEXT_LENGTH = 200;

  /**
   * One call.
   *
   * @param text the value's {@code toString}, which may hold identity hash codes and is not
   *     compared
   */
  record Call(long timeNanos, int node, String action, int encodedHash, String text) {
    boolean isEquivalentTo(Call other) {
      return timeNanos == other.timeNanos
          && node == other.node
          && action.equals(other.action)
          && encodedHash == other.encodedHash;
    }

    @Override
    public String toString() {
      return "time_ns=" + timeNanos + " node=" + node + " " + action + " " + text;
    }
  }

  private final LongSupplier clock;
  private final List<Call> calls = new ArrayList<>();

  CallLog(LongSupplier clock) {
    this.clock = clock;
  }

  List<Call> getCalls() {
    return calls;
  }

  void add(int node, String action) {
    add(new Call(clock.getAsLong(), node, action, 0, ""));
  }

  /** Never throws for {@code value}, since a run that is not logged would not throw here. */
  <T> void add(int node, String action, Codec<T> codec, T value) {
    try {
      addValue(node, action, codec, value);
    } catch (RuntimeException | StackOverflowError e) {
      add(node, action + " a value that cannot be logged (" + e.getClass().getName() + ")");
    }
  }

  private void add(Call call) {
    if (calls.size() < MAX_CALL_COUNT) {
      calls.add(call);
    }
  }

  private <T> void addValue(int node, String action, Codec<T> codec, T value) {
    String bytes =
        HexFormat.of()
            .formatHex(CodecInterceptor.runUnobserved(() -> Codecs.toBytes(codec, value)));
    add(
        new Call(
            clock.getAsLong(),
            node,
            action,
            bytes.hashCode(),
            abbreviate(String.valueOf(value)) + " (encoded " + abbreviate(bytes) + ")"));
  }

  private static String abbreviate(String text) {
    return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
  }
}
