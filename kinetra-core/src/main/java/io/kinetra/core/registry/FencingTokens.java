package io.kinetra.core.registry;

/** Issues tokens: the view number in the upper 27 bits, and a counter per view in the lower 36. */
final class FencingTokens {
  private static final int COUNTER_BITS = 36;

  private long lastToken;

  /** Returns a token above every token of an earlier view and every token issued here before. */
  long issue(int viewNumber) {
    long token = Math.max(lastToken + 1, ((long) viewNumber << COUNTER_BITS) + 1);
    if (token >>> COUNTER_BITS != viewNumber) {
      throw new IllegalStateException(
          "token=" + token + " is outside the range of viewNumber=" + viewNumber);
    }
    lastToken = token;
    return token;
  }

  void reset() {
    lastToken = 0;
  }
}
