package io.kinetra.gateway.auth;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.github.bucket4j.Bucket;
import io.github.bucket4j.local.SynchronizationStrategy;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.RefusedException;
import java.time.Duration;

/** Limits the request rate of each client id, across all its connections. */
public final class RateLimiter {
  private static final int BURST_SECONDS = 2;
  private static final int MAX_RESERVATION_SIZE = 8;
  private static final int MAX_CLIENT_COUNT = 100_000;

  private final int ratePerSecond;
  private final LoadingCache<String, Bucket> buckets;

  /** Allows each client {@code ratePerSecond} requests. */
  public RateLimiter(int ratePerSecond) {
    this.ratePerSecond = ratePerSecond;
    buckets =
        Caffeine.newBuilder()
            .maximumSize(MAX_CLIENT_COUNT)
            .executor(Runnable::run)
            .build(clientId -> createBucket(ratePerSecond));
  }

  private static Bucket createBucket(int ratePerSecond) {
    return Bucket.builder()
        .addLimit(
            limit ->
                limit
                    .capacity((long) BURST_SECONDS * ratePerSecond)
                    .refillGreedy(ratePerSecond, Duration.ofSeconds(1)))
        .withNanosecondPrecision()
        .withSynchronizationStrategy(SynchronizationStrategy.SYNCHRONIZED)
        .build();
  }

  /**
   * Like {@link #getAdmission}, for one thread's series of requests. It reserves a few at a time,
   * at most a 25th of the rate, because a bucket is spread over several cache lines.
   */
  public Runnable getSeriesAdmission(String clientId) {
    Bucket bucket = buckets.get(clientId);
    int reservationSize = Math.max(1, Math.min(MAX_RESERVATION_SIZE, ratePerSecond / 25));
    return new Runnable() {
      private long reservedCount;

      @Override
      public void run() {
        if (reservedCount == 0) {
          reservedCount = bucket.tryConsumeAsMuchAsPossible(reservationSize);
        }
        if (reservedCount == 0) {
          throw createRefusal();
        }
        reservedCount--;
      }
    };
  }

  /** Returns a task that counts one request of the client, or throws a {@link RefusedException}. */
  public Runnable getAdmission(String clientId) {
    Bucket bucket = buckets.get(clientId);
    return () -> {
      if (!bucket.tryConsume(1)) {
        throw createRefusal();
      }
    };
  }

  private RefusedException createRefusal() {
    return new RefusedException(
        Reason.RATE_LIMITED, "the limit is " + ratePerSecond + " requests per second");
  }
}
