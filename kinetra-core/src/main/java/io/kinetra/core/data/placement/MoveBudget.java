package io.kinetra.core.data.placement;

/** A token bucket for the actors that leave one node. A group may overdraw it, to move whole. */
final class MoveBudget {
  private static final int ACTORS_PER_RATE = 5_000;

  private final int moveRate;
  private double tokens;
  private long refillNanos;

  /** Creates a full bucket, which holds one second of {@code moveRate}. */
  MoveBudget(int moveRate, long nowNanos) {
    this.moveRate = moveRate;
    tokens = moveRate;
    refillNanos = nowNanos;
  }

  void refill(long nowNanos, int actorCount) {
    double rate = moveRate * Math.max(1, (double) actorCount / ACTORS_PER_RATE);
    tokens = Math.min(rate, tokens + rate * (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
  }

  boolean isAvailable() {
    return tokens >= 1;
  }

  void spend() {
    tokens--;
  }
}
