package io.kinetra.benchmarks.fleet;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/**
 * Adds to a socket run nodes that each send 40,000 requests a second to uniform names. The system
 * property {@code senders} lists {@code host:port=SECONDS} pairs: each node and the delay after its
 * first lease at which it begins. A sender logs what it got back every ten seconds.
 */
public final class PeakSenders implements Application {
  private static final int REQUESTS_PER_MILLISECOND = 40;
  private static final int NAME_COUNT = 100_000;
  private static final long MILLISECOND = 1_000_000;
  private static final long REPORT_SECONDS = 10;
  private static final byte[] PAYLOAD = new byte[100];
  private static final ActorKind<byte[], Long> KIND =
      ActorKind.<byte[], Long>of(
              "peak",
              Codecs.BYTES,
              Codecs.LONG,
              () -> (context, message, reply) -> reply.send((long) message.length))
          .withActivationOnDemand();

  private final Histogram latencyMicros = new Histogram(2);

  @Override
  public void configure(ApplicationBuilder builder) {
    builder
        .addKind(KIND)
        .addStartTask(
            system -> {
              for (String sender : System.getProperty("senders", "").split(",", -1)) {
                if (sender.startsWith(system.getNodeAddress() + "=")) {
                  long delaySeconds = Long.parseLong(sender.substring(sender.indexOf('=') + 1));
                  system.schedule(delaySeconds * 1_000 * MILLISECOND, () -> startSending(system));
                }
              }
            });
  }

  private void startSending(ActorSystem system) {
    system.scheduleAtFixedRate(
        MILLISECOND,
        (skippedCount, latenessNanos) -> {
          long dueNanos = system.getNanoTime() - latenessNanos;
          for (long i = Math.min(skippedCount + 1, 20) * REQUESTS_PER_MILLISECOND; i > 0; i--) {
            system.ask(
                KIND.getRef("name-" + system.getRandom().nextInt(NAME_COUNT)),
                PAYLOAD,
                outcome -> {
                  if (outcome instanceof Outcome.Ok<Long> ok && ok.value() == PAYLOAD.length) {
                    latencyMicros.recordValue((system.getNanoTime() - dueNanos) / 1_000);
                  }
                });
          }
        });
    system.scheduleAtFixedRate(
        REPORT_SECONDS * 1_000 * MILLISECOND,
        (skippedCount, latenessNanos) -> {
          System.err.printf(
              Locale.ROOT,
              "peak replies_per_s=%d p99_ms=%d%n",
              latencyMicros.getTotalCount() / REPORT_SECONDS,
              latencyMicros.getValueAtPercentile(99) / 1_000);
          latencyMicros.reset();
        });
  }
}
