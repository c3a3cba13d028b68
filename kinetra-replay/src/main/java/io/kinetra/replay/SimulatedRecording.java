package io.kinetra.replay;

import io.kinetra.core.LoopObserver;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.transport.Channel;
import io.kinetra.recording.Recorder;
import io.kinetra.recording.SystemClock;
import io.kinetra.scenario.Scenario;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.sim.ViewObserver;
import io.kinetra.sim.fabric.ProcessObserver;
import io.kinetra.sim.fabric.SimulatedNode;
import io.kinetra.verify.report.Report;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Runs the real recorder in each process of a simulated run. That gives recordings of more nodes
 * and a longer time than real processes could, with faults that are known exactly.
 */
public final class SimulatedRecording {
  private SimulatedRecording() {}

  /**
   * Writes each node's recordings to a directory below {@code outputDirectory}.
   *
   * @param wallOrigins gives each node's wall clock at run time 0
   */
  public static Report record(
      Scenario scenario,
      SimulationOptions options,
      Path outputDirectory,
      IntFunction<Instant> wallOrigins) {
    Set<ProcessObserver> running = ConcurrentHashMap.newKeySet();
    try {
      return ScenarioRunner.run(
          scenario,
          options,
          ViewObserver.NONE,
          process -> {
            SimulatedNode node = process.getNode();
            long originMillis = wallOrigins.apply(node.getIndex()).toEpochMilli();
            Recorder recorder =
                new Recorder(
                    outputDirectory.resolve(
                        String.format(Locale.ROOT, "node-%04d", node.getIndex())),
                    scenario.config(),
                    () -> process.getClock().toLocalNanos(node.getNowNanos()),
                    () -> originMillis + TimeUnit.NANOSECONDS.toMillis(node.getNowNanos()),
                    SystemClock.UNKNOWN,
                    Runnable::run);
            ProcessObserver observer = new RecordingObserver(recorder, running);
            running.add(observer);
            return observer;
          });
    } finally {
      running.forEach(ProcessObserver::onExit);
    }
  }

  private static final class RecordingObserver implements ProcessObserver {
    private final Recorder recorder;
    private final Set<ProcessObserver> running;
    private final Map<Channel, Recorder.Listeners> listeners = new EnumMap<>(Channel.class);

    RecordingObserver(Recorder recorder, Set<ProcessObserver> running) {
      this.recorder = recorder;
      this.running = running;
    }

    @Override
    public LoopObserver getLoopObserver(Channel channel) {
      return getListeners(channel).observer();
    }

    @Override
    public List<EventSink> getEventSinks(Channel channel) {
      return List.of(getListeners(channel).events());
    }

    @Override
    public ActivationObserver.Factory getActivationObservers() {
      return recorder.getActivationObservers();
    }

    /** Like a killed process, it loses the entries that it has not flushed. */
    @Override
    public void onExit() {
      running.remove(this);
      recorder.close();
    }

    private Recorder.Listeners getListeners(Channel channel) {
      return listeners.computeIfAbsent(channel, recorder::attach);
    }
  }
}
