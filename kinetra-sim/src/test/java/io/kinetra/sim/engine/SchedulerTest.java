package io.kinetra.sim.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchedulerTest {
  private static final int PARTITION_COUNT = 7;
  private static final long LOOKAHEAD_NANOS = 10;
  private static final long END_NANOS = 5_000;

  /** Passes tokens between partitions; each hop depends on the order of all earlier ones there. */
  private static final class TokenModel {
    final Scheduler scheduler;
    final long[] hashes = new long[PARTITION_COUNT];
    final long[] counters = new long[PARTITION_COUNT];
    final List<Long> times = new ArrayList<>();
    boolean isRecordingTimes;

    TokenModel(Scheduler scheduler) {
      this(scheduler, 50);
    }

    TokenModel(Scheduler scheduler, int tokenCount) {
      this.scheduler = scheduler;
      for (int token = 0; token < tokenCount; token++) {
        send(token % PARTITION_COUNT, 0, token);
      }
    }

    private void send(int source, long nowNanos, int token) {
      hashes[source] = SeededRandom.mix(hashes[source] + nowNanos * 64 + token + 1);
      SeededRandom random = new SeededRandom(hashes[source]);
      int destination = random.nextInt(PARTITION_COUNT);
      Event hop =
          new Event(destination, source, counters[source]++) {
            @Override
            protected void fire(long arrivalNanos) {
              if (isRecordingTimes) {
                times.add(arrivalNanos);
              }
              send(destination, arrivalNanos, token);
            }
          };
      scheduler
          .getPartition(source)
          .send(destination, hop, nowNanos + LOOKAHEAD_NANOS + random.nextInt(4));
    }
  }

  @ParameterizedTest(name = "threadCount={0}")
  @ValueSource(ints = {1, 2, 3, 7, 20})
  void everyThreadCountAndSlicingMatchesTheSequentialRun(int threadCount) {
    try (Scheduler sequential = Scheduler.createSequential(PARTITION_COUNT, LOOKAHEAD_NANOS);
        Scheduler parallel =
            Scheduler.createParallel(PARTITION_COUNT, LOOKAHEAD_NANOS, threadCount)) {
      TokenModel expected = new TokenModel(sequential);
      TokenModel actual = new TokenModel(parallel);

      sequential.runUntil(END_NANOS);
      for (long timeNanos = 0; timeNanos < END_NANOS; timeNanos += 333) {
        parallel.runUntil(timeNanos);
      }
      parallel.runUntil(END_NANOS);

      assertThat(actual.hashes).isEqualTo(expected.hashes);
      assertThat(parallel.getEventCount())
          .isEqualTo(sequential.getEventCount())
          .isGreaterThan(20_000);
    }
  }

  @Test
  void sequentialSchedulerFiresInTimeOrderAcrossPartitions() {
    try (Scheduler scheduler = Scheduler.createSequential(PARTITION_COUNT, LOOKAHEAD_NANOS)) {
      TokenModel model = new TokenModel(scheduler);
      model.isRecordingTimes = true;

      scheduler.runUntil(END_NANOS);

      assertThat(model.times).isSorted().last().isEqualTo(END_NANOS - 1);
    }
  }

  @Test
  void sendInsideTheLookaheadFailsTheRunFromAnyThread() {
    try (Scheduler scheduler = Scheduler.createParallel(2, LOOKAHEAD_NANOS, 2)) {
      Partition partition = scheduler.getPartition(1);
      Event event =
          new Event(1, 1, 0) {
            @Override
            protected void fire(long nowNanos) {
              partition.send(0, this, nowNanos + LOOKAHEAD_NANOS - 1);
            }
          };
      partition.schedule(event, 100);

      assertThatThrownBy(() -> scheduler.runUntil(END_NANOS))
          .hasMessageContaining("lookaheadNanos=10");
    }
  }
}
