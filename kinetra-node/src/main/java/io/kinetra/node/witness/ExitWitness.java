package io.kinetra.node.witness;

import io.kinetra.core.control.PreparedExitNotice;
import io.kinetra.node.support.DaemonThreads;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the exit notices of this JVM's nodes at its one witness, a shell process that sends them
 * when the JVM has ended. The witness has no key, since it holds only encrypted datagrams.
 */
public final class ExitWitness {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExitWitness.class);

  /** A witness that has died is replaced, and a new key is used, after at most this long. */
  private static final long REFRESH_INTERVAL_SECONDS = 2;

  private static final String ROUND_SEPARATOR =
      " " + BigDecimal.valueOf(PreparedExitNotice.ROUND_INTERVAL_NANOS, 9).toPlainString() + " ";

  private static final ExitWitness INSTANCE = new ExitWitness();

  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("witness"));
  private final List<NoticeSource> sources = new CopyOnWriteArrayList<>();
  private final WitnessPipe pipe = new WitnessPipe();
  private String writtenLine = "";
  private boolean hasFailed;

  private ExitWitness() {
    var unused =
        writer.scheduleWithFixedDelay(
            this::refresh, REFRESH_INTERVAL_SECONDS, REFRESH_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /**
   * Kills the witnesses of the JVM {@code process}, and returns once they can send nothing. If that
   * JVM is killed next, its nodes fall silent as in a power failure.
   */
  public static void killWitnesses(ProcessHandle process) {
    process.children().forEach(ProcessHandle::destroyForcibly);
  }

  static void register(NoticeSource source) {
    INSTANCE.sources.add(source);
    requestRefresh();
  }

  static void requestRefresh() {
    INSTANCE.writer.execute(INSTANCE::refresh);
  }

  private void refresh() {
    sources.removeIf(NoticeSource::hasExpired);
    List<List<String>> rounds = new ArrayList<>();
    IntStream.range(0, PreparedExitNotice.ROUND_COUNT).forEach(i -> rounds.add(new ArrayList<>()));
    sources.forEach(source -> source.addWords(rounds));
    String line =
        rounds.stream()
            .filter(words -> !words.isEmpty())
            .map(words -> String.join(" ", words))
            .collect(Collectors.joining(ROUND_SEPARATOR));
    if (line.equals(writtenLine) && (sources.isEmpty() || !pipe.needsRepeat())) {
      return;
    }
    try {
      pipe.writeLine(line);
      writtenLine = line;
    } catch (IOException e) {
      if (!hasFailed) {
        LOGGER.warn(
            "This process has no exit witness; until it has, a failover after its end waits for its lease: {}",
            e.toString());
      }
      hasFailed = true;
    }
  }
}
