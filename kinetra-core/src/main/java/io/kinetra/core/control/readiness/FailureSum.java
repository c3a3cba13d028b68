package io.kinetra.core.control.readiness;

/**
 * A cumulative sum that tests a success rate: attempts add to it, and successes take more off. The
 * test fails from when the sum reaches its limit until it is 0 again, so an occasional success
 * neither prevents nor ends a failure.
 */
final class FailureSum {
  private final long limit;
  private long value;
  private boolean isFailing;

  /** Creates a test that fails from the start if {@code initialValue} is positive. */
  FailureSum(long limit, long initialValue) {
    this.limit = limit;
    value = initialValue;
    isFailing = value > 0;
  }

  void add(long amount) {
    value = Math.max(0, Math.min(limit, value + amount));
    isFailing = isAtLimit() || (isFailing && value > 0);
  }

  long getValue() {
    return value;
  }

  boolean isAtLimit() {
    return value == limit;
  }

  boolean isFailing() {
    return isFailing;
  }
}
