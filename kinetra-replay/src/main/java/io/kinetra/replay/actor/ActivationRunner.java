package io.kinetra.replay.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorLocal;
import io.kinetra.api.StartReason;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActivationObserver;
import io.kinetra.core.actor.ActivationRecord;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.ActorFields;
import io.kinetra.core.actor.DirectPort;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.NodeClock;
import io.kinetra.core.actor.Output;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.actor.ThreadSupport;
import io.kinetra.core.actor.Timer;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.data.DataConfig;
import io.kinetra.recording.ProcessHeader;
import io.kinetra.recording.actor.ActivationHeader;
import io.kinetra.recording.actor.ActivationSnapshot;
import io.kinetra.recording.actor.Handles;
import io.kinetra.recording.actor.RecordedOutput;
import io.kinetra.replay.source.RecordedProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one activation in a real executor, with this class in the role of its node. */
final class ActivationRunner
    implements ActivationObserver, DirectPort, NodeClock, ActivationRecord {
  final Handles handles = new Handles();
  private final ActivationHeader header;
  private final ActorKey key;
  private final StepText text;
  private final ActorExecutor executor;
  private final Activation<?, ?> activation;
  private final Turn turn = new Turn(Long.MAX_VALUE);
  private final List<RecordedOutput> outputs = new ArrayList<>();
  private final List<ActorLocal> locals = new ArrayList<>();
  private final Set<String> restoredFieldNames = new HashSet<>();

  /** The handles of a snapshot whose callbacks are paired by their order or captured types. */
  private final Set<Long> assumedHandles = new HashSet<>();

  private String assumption = "";
  private Map<String, byte[]> localStates = Map.of();
  private Iterator<RecordedOutput> recordedTells = Collections.emptyIterator();
  private byte @Nullable [] initialSnapshot;
  private long nowNanos;
  private long wallOffsetNanos;
  private boolean isReady = true;

  ActivationRunner(
      ActorKind<?, ?> kind,
      ActivationHeader header,
      ProcessHeader process,
      StepText text,
      boolean hasWakeUps) {
    this.header = header;
    this.text = text;
    key = ActorKey.of(header.kindName(), header.name());
    Config config = RecordedProcess.readConfig(process, ConfigKey.listConstants(DataConfig.class));
    executor =
        new ActorExecutor(
            new ExecutorEnvironment(
                process.address().toString(),
                config.get(DataConfig.REQUEST_TIMEOUT),
                config.get(DataConfig.MAX_MESSAGE_SIZE),
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                process.id(),
                this,
                unused -> this,
                ThreadSupport.NONE,
                hasWakeUps),
            this);
    activation = createActivation(kind);
  }

  private <M, R> Activation<M, R> createActivation(ActorKind<M, R> kind) {
    Supplier<Actor<M, R>> factory =
        () -> {
          Actor<M, R> actor = kind.factory().get();
          if (initialSnapshot != null) {
            Map<String, Map<String, String>> initialValues = OmittedFields.readValues(actor);
            actor.restoreSnapshot(initialSnapshot);
            OmittedFields.readValues(actor)
                .forEach(
                    (name, value) -> {
                      if (initialValues.containsKey(name)
                          && !value.equals(initialValues.get(name))) {
                        restoredFieldNames.add(name);
                      }
                    });
          }
          return actor;
        };
    // A kind without parallel execution asks this port whether each tell is accepted.
    ActorKind<M, R> replayed =
        new ActorKind<>(
            kind.name(),
            kind.messageCodec(),
            kind.replyCodec(),
            factory,
            kind.isActivatedOnDemand(),
            false,
            kind.stateCodec());
    return new Activation<>(replayed, this, executor);
  }

  @Override
  public DiscardDecision getDiscardDecision() {
    return header.discardDecision();
  }

  Activation<?, ?> getActivation() {
    return activation;
  }

  /** Sets what the actor learns of its node during the next inputs. */
  void setNodeState(long newNowNanos, long newWallOffsetNanos, boolean newIsReady) {
    nowNanos = newNowNanos;
    wallOffsetNanos = newWallOffsetNanos;
    isReady = newIsReady;
  }

  /**
   * Returns the outputs of {@code input}; each {@code tell} returns what it did in {@code
   * recorded}.
   */
  List<RecordedOutput> run(Input input, List<RecordedOutput> recorded) {
    recordedTells =
        recorded.stream().filter(output -> output.type() == RecordedOutput.Type.TELL).iterator();
    outputs.clear();
    turn.setActivation(activation);
    turn.setNodeState(header.clusterId(), Long.MAX_VALUE, !isReady, wallOffsetNanos);
    turn.addInput(input);
    executor.run(turn, nowNanos);
    turn.clearOutputs();
    turn.clear();
    return List.copyOf(outputs);
  }

  /**
   * Starts the actor as a move would, which recreates the callbacks of its timers and watches, and
   * then takes back what that start has changed. Returns false if the start fails.
   */
  boolean resume(ActivationSnapshot snapshot) {
    initialSnapshot = snapshot.state();
    run(new Input.Start(StartReason.MIGRATED, null, null), List.of());
    Actor<?, ?> actor = activation.getActor();
    if (actor == null) {
      return false;
    }
    ActorFields.restoreFields(actor, snapshot.fields());
    if (!Arrays.equals(actor.saveSnapshot(), snapshot.state())) {
      actor.restoreSnapshot(snapshot.state());
    }
    localStates = snapshot.locals();
    locals.forEach(this::restoreLocal);
    activation.getRandom().setState(snapshot.randomState());
    List<Object> recreated = new ArrayList<>(handles.listObjects());
    IdentityHashMap<Object, Long> numbers = new IdentityHashMap<>();
    for (ActivationSnapshot.Source source : snapshot.sources()) {
      recreated.stream()
          .filter(
              candidate ->
                  !numbers.containsKey(candidate)
                      && source.signature().equals(ActivationSnapshot.findSignature(candidate)))
          .findFirst()
          .ifPresent(
              match -> {
                numbers.put(match, source.handle());
                if (isAmbiguous(match, source.signature(), recreated, snapshot)) {
                  assumedHandles.add(source.handle());
                }
                if (match instanceof Timer timer) {
                  timer.dueNanos = source.dueNanos();
                }
              });
    }
    handles.restore(numbers, snapshot.handleCount());
    Set<String> omittedNames = OmittedFields.readValues(actor).keySet();
    omittedNames.removeAll(restoredFieldNames);
    if (!omittedNames.isEmpty()) {
      assumption = "the snapshot may lack the values of the fields " + omittedNames;
    }
    return Arrays.equals(actor.saveSnapshot(), snapshot.state());
  }

  /**
   * A signature does not name a lambda's method. A one-shot timer may have been started by any
   * handler, except that the store library recreates exactly those of its own that were pending.
   */
  private static boolean isAmbiguous(
      Object match, String signature, List<Object> recreated, ActivationSnapshot snapshot) {
    return (match instanceof Timer timer
            && timer.periodNanos == 0
            && timer.getCallbackClass().isHidden()
            && !StoreClaim.Task.class.isAssignableFrom(timer.getCallbackClass()))
        || recreated.stream()
                .map(ActivationSnapshot::findSignature)
                .filter(signature::equals)
                .count()
            > 1
        || snapshot.sources().stream().filter(other -> other.signature().equals(signature)).count()
            > 1;
  }

  /** Notes that the next input runs the callback with {@code handle}. */
  void noteCallback(long handle) {
    if (assumedHandles.remove(handle)) {
      assumption =
          "the snapshot does not show which callback of onStart belongs to timer or watch "
              + handle;
    }
  }

  /**
   * Returns why the actor may differ from the recorded one with equal code, or the empty string.
   */
  String getAssumption(boolean isSameBuild) {
    return !isSameBuild && activation.getRandom().hasDrawnGaussian()
        ? "nextGaussian has other values in Kinetra 0.4.0 and earlier"
        : assumption;
  }

  private void restoreLocal(ActorLocal local) {
    byte[] state = localStates.get(local.getClass().getName());
    if (state != null) {
      local.restoreSnapshot(state);
    }
  }

  /**
   * A local that the snapshot has was created before it, so its creation must draw no random number
   * now.
   */
  @Override
  public <T extends ActorLocal> T createLocal(Supplier<T> factory) {
    long randomState = activation.getRandom().getState();
    T local = factory.get();
    locals.add(local);
    if (localStates.containsKey(local.getClass().getName())) {
      restoreLocal(local);
      activation.getRandom().setState(randomState);
    }
    return local;
  }

  @Override
  public void onInput(Input input, long inputNanos, long wallNanos, boolean isNodeReady) {
    handles.beginInput(input);
  }

  @Override
  public void onOutput(Output output, boolean isAccepted) {
    text.learnCodecs(output);
    RecordedOutput recorded = RecordedOutput.of(output, isAccepted, handles);
    if (recorded != null) {
      outputs.add(recorded);
    }
  }

  @Override
  public void onInputHandled() {
    handles.endInput();
  }

  @Override
  public boolean releaseNow(@Nullable ActivationRecord source, Output output) {
    return !(output instanceof Output.Tell)
        || !recordedTells.hasNext()
        || recordedTells.next().isAccepted();
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public long getClusterId() {
    return header.clusterId();
  }

  @Override
  public long getWallOffsetNanos() {
    return wallOffsetNanos;
  }

  @Override
  public long readNanos() {
    return nowNanos;
  }

  @Override
  public long readWallMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos + wallOffsetNanos);
  }

  @Override
  public ActorKey getKey() {
    return key;
  }

  @Override
  public long getFencingToken() {
    return header.fencingToken();
  }
}
