package io.kinetra.replay.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorKind;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.FencedStores;
import io.kinetra.core.actor.Input;
import io.kinetra.core.codec.WireReader;
import io.kinetra.recording.SegmentHeader;
import io.kinetra.recording.actor.ActivationHeader;
import io.kinetra.recording.actor.ActivationSnapshot;
import io.kinetra.recording.actor.Handles;
import io.kinetra.recording.actor.RecordType;
import io.kinetra.recording.actor.RecordedInput;
import io.kinetra.recording.actor.RecordedOutput;
import io.kinetra.recording.actor.StackTraces;
import io.kinetra.replay.merge.Interval;
import io.kinetra.trace.ActorStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the records of one activation to its code and compares the outputs. It begins at the
 * activation's start or at a snapshot, and ends at the first difference.
 */
final class ActivationReplayer {
  /** A reader finds the whole state within this many steps before any other. */
  private static final int WHOLE_STATE_INTERVAL = 100;

  private static final String SAVE_EFFECT_NAME = "kinetra.checkpoint.save";
  private static final String LIBRARY_PACKAGE = "io.kinetra.store";

  /**
   * What all activations of one process share.
   *
   * @param period on that process's monotonic clock; earlier inputs run, but are not reported
   * @param isDetailed whether every step is decoded
   * @param isSameBuild whether this build of Kinetra is known to have written the recording
   * @param replayedVersion the version of the applications that run now, or empty
   */
  record Context(
      SegmentHeader segment,
      Interval period,
      StepText text,
      FencedStores stores,
      boolean isDetailed,
      boolean isSameBuild,
      String replayedVersion) {
    boolean isOtherVersion() {
      return !segment.applicationVersion().equals(replayedVersion);
    }
  }

  private final Context context;
  private final @Nullable ActorKind<?, ?> kind;
  private final ActivationResult result;
  private final List<RecordedOutput> recordedOutputs = new ArrayList<>();
  private ActivationHeader header;
  private @Nullable ActivationRunner runner;
  private @Nullable ActivationSnapshot snapshot;
  private @Nullable RecordedInput pendingInput;
  private Map<String, String> shownState = Map.of();
  private String skipReason =
      "the activation's start is not in the recording, and no snapshot precedes them";
  private long inputCount;
  private long recordCount;
  private long nowNanos;
  private long wallOffsetNanos;
  private long shownCount;
  private boolean hasBuildDifference;
  private boolean hasExceptionDifference;
  private boolean hasLibraryCall;

  ActivationReplayer(Context context, @Nullable ActorKind<?, ?> kind, ActivationHeader header) {
    this.context = context;
    this.kind = kind;
    this.header = header;
    result = new ActivationResult(context.segment(), header);
    recordCount = header.recordCount();
    if (context.isOtherVersion()) {
      result.notes.add(
          "The --app jars have "
              + (context.replayedVersion().isEmpty()
                  ? "no version"
                  : "version " + context.replayedVersion())
              + (result.getVersion().isEmpty()
                  ? ", and the recording names none."
                  : "; an exact replay needs those of version " + result.getVersion() + "."));
    }
    noteLostInputs(header, "the recordings begin later, as when their ring has wrapped");
  }

  void handleHeader(ActivationHeader next) {
    if (next.recordCount() != recordCount) {
      runPendingInput(true);
      noteLostInputs(next, "the recording has a gap");
      interrupt("they follow a gap in the recording");
    }
    header = next;
    inputCount = next.inputCount();
    recordCount = next.recordCount();
    nowNanos = next.nowNanos();
    wallOffsetNanos = next.wallOffsetNanos();
  }

  /** Notes the inputs between the last one that was read and the segment of {@code next}. */
  private void noteLostInputs(ActivationHeader next, String cause) {
    if (next.inputCount() > inputCount && next.nowNanos() >= context.period().startNanos()) {
      result.addMissingSteps(inputCount, next.inputCount() - 1, cause);
    }
  }

  void handleRecord(RecordType type, WireReader body) {
    if (type == RecordType.OUTPUT) {
      recordCount++;
      RecordedOutput output = RecordedOutput.read(body);
      recordedOutputs.add(output);
      hasLibraryCall |= isLibraryCall(output);
      result.hasRecordedEnd |= output.type() == RecordedOutput.Type.STOP;
      return;
    }
    runPendingInput(false);
    if (type == RecordType.SNAPSHOT) {
      snapshot = ActivationSnapshot.read(body);
    } else {
      RecordedInput input =
          RecordedInput.read(
              new WireReader().wrap(body.getBuffer(), body.getPosition(), body.getRemaining()));
      pendingInput = input;
      nowNanos += input.elapsedNanos();
      wallOffsetNanos += input.wallStepNanos();
      inputCount++;
      recordCount++;
    }
  }

  ActivationResult finish() {
    runPendingInput(true);
    return result;
  }

  /**
   * Runs the latest input, now that its outputs are known; a recording's last ones may be cut off.
   */
  private void runPendingInput(boolean mayBeCutOff) {
    RecordedInput input = pendingInput;
    if (input != null && nowNanos < context.period().endNanos()) {
      String stateDifference =
          kind == null || result.hasDifference ? "" : prepareRunner(kind, input);
      boolean hasRun =
          kind != null
              && runner != null
              && runInput(kind, runner, input, stateDifference, mayBeCutOff);
      if (isInPeriod() && hasRun) {
        result.replayedCount++;
      } else if (isInPeriod()) {
        result.skippedCount++;
        result.addMissingSteps(
            inputCount - 1,
            inputCount - 1,
            kind == null ? "no --app jar has the kind " + header.kindName() : skipReason);
      }
      snapshot = null;
    }
    pendingInput = null;
    recordedOutputs.clear();
  }

  /**
   * Starts the actor if this input allows it, or else returns how its state differs from a
   * snapshot.
   */
  private String prepareRunner(ActorKind<?, ?> knownKind, RecordedInput input) {
    ActivationSnapshot available = snapshot;
    if (runner != null) {
      return available == null
          ? ""
          : StateComparator.SNAPSHOT.findDifference(
              knownKind,
              runner.getActivation().getActor(),
              available.state(),
              hasOtherLibrary(),
              result);
    } else if (input.type() == RecordedInput.Type.START) {
      runner = createRunner(knownKind);
    } else if (available != null) {
      ActivationRunner resumed = createRunner(knownKind);
      resumed.setNodeState(nowNanos, wallOffsetNanos, input.isReady());
      if (tryResume(resumed, available)) {
        runner = resumed;
        result.hasSnapshotStart = true;
        result.notes.add("It is restored from a snapshot before input " + (inputCount - 1) + ".");
        shownCount = 0;
      }
    }
    return "";
  }

  private boolean tryResume(ActivationRunner resumed, ActivationSnapshot available) {
    skipReason = "restoreState and onStart do not bring back the state of the snapshot";
    try {
      return resumed.resume(available);
    } catch (RuntimeException e) {
      skipReason += " (" + e + ")";
      return false;
    }
  }

  private boolean runInput(
      ActorKind<?, ?> knownKind,
      ActivationRunner current,
      RecordedInput recorded,
      String stateDifference,
      boolean mayBeCutOff) {
    long handle = recorded.peekHandle();
    Input input =
        recorded.toInput(current.handles, current.getActivation().getRandom(), context.stores());
    if (input == null && handle != Handles.NONE) {
      interrupt(
          "they begin with the callback of a timer or watch that onStart does not create again, which no snapshot can hold");
      return false;
    }
    current.setNodeState(nowNanos, wallOffsetNanos, recorded.isReady());
    Actor<?, ?> actor = current.getActivation().getActor();
    current.noteCallback(handle);
    Debugger.enterStep(header.fencingToken(), inputCount - 1);
    List<RecordedOutput> outputs =
        new ArrayList<>(input == null ? List.of() : current.run(input, recordedOutputs));
    String moveDifference = completeMove(knownKind, current, outputs);
    String difference =
        Stream.of(stateDifference, compareOutputs(knownKind, outputs, mayBeCutOff), moveDifference)
            .filter(text -> !text.isEmpty())
            .findFirst()
            .orElse("");
    if (!difference.isEmpty() && tryExplainByAssumption(current)) {
      return false;
    }
    String exception =
        outputs.stream()
            .filter(output -> output.type() == RecordedOutput.Type.EXCEPTION)
            .map(RecordedOutput::detail)
            .findFirst()
            .orElse("");
    if (!difference.isEmpty() || (isInPeriod() && (context.isDetailed() || !exception.isEmpty()))) {
      addStep(
          context.text().describeInput(knownKind, recorded.type(), input, handle),
          describeOutputs(knownKind, outputs, mayBeCutOff),
          actor != null ? actor : current.getActivation().getActor(),
          exception,
          difference);
    }
    if (!difference.isEmpty()) {
      result.hasDifference = true;
      interrupt("they follow the first difference");
    }
    return true;
  }

  /** The step is not shown, because it may never have happened. */
  private boolean tryExplainByAssumption(ActivationRunner current) {
    String assumption = current.getAssumption(context.isSameBuild());
    if (assumption.isEmpty()) {
      return false;
    }
    if (isInPeriod()) {
      result.addUncompared("A step differs, but " + assumption + ".");
      result.notes.add("The first one that differs is step #" + (inputCount - 1) + ".");
    }
    interrupt("they follow a difference, and " + assumption);
    return true;
  }

  /** The node decides when a move stops the actor, so the recorded stop is applied as an input. */
  private String completeMove(
      ActorKind<?, ?> knownKind, ActivationRunner current, List<RecordedOutput> outputs) {
    RecordedOutput last =
        recordedOutputs.isEmpty() ? null : recordedOutputs.get(recordedOutputs.size() - 1);
    StopReason reason =
        last != null
                && (last.type() == RecordedOutput.Type.STOP
                    || last.type() == RecordedOutput.Type.STOPPING)
            ? StopReason.valueOf(last.label())
            : null;
    if (last == null
        || current.getActivation().getActor() == null
        || (reason != StopReason.MIGRATED && reason != StopReason.SHUTDOWN)) {
      return "";
    }
    String difference =
        reason == StopReason.MIGRATED
            ? StateComparator.MOVE.findDifference(
                knownKind,
                current.getActivation().getActor(),
                last.payload(),
                hasOtherLibrary(),
                result)
            : "";
    int doneCount = Math.min(outputs.size(), recordedOutputs.size());
    outputs.addAll(
        current.run(
            new Input.Stop(reason, null),
            recordedOutputs.subList(doneCount, recordedOutputs.size())));
    outputs.set(outputs.size() - 1, last);
    return difference;
  }

  private String compareOutputs(
      ActorKind<?, ?> knownKind, List<RecordedOutput> outputs, boolean mayBeCutOff) {
    if (hasOtherLibrary()) {
      recordedOutputs.removeIf(ActivationReplayer::isRedundantCancellation);
      outputs.removeIf(ActivationReplayer::isRedundantCancellation);
    }
    if (mayBeCutOff && outputs.size() > recordedOutputs.size() && isInPeriod()) {
      result.addUncompared(
          "A recording ends inside a step, as when its handler hung or its node was killed, so the step's last outputs could not be compared.");
    }
    int count =
        mayBeCutOff ? recordedOutputs.size() : Math.max(outputs.size(), recordedOutputs.size());
    for (int index = 0; index < count && runner != null; index++) {
      RecordedOutput recorded = index < recordedOutputs.size() ? recordedOutputs.get(index) : null;
      RecordedOutput replayed = index < outputs.size() ? outputs.get(index) : null;
      if (recorded == null
          || replayed == null
          || !(recorded.matches(replayed)
              || isRepeatedWakeUp(recorded, replayed)
              || lacksKey(recorded, replayed))) {
        OutputDifference difference =
            OutputDifference.describe(context.text(), knownKind, recorded, replayed, nowNanos);
        if (!tryExplain(difference.extent())
            && !tryExplainByBuild(recorded, replayed, difference)) {
          return difference.text();
        }
      } else if (recorded.type() == RecordedOutput.Type.EXCEPTION && isInPeriod()) {
        compareExceptions(recorded.detail(), replayed.detail());
      }
    }
    return "";
  }

  /** Exceptions of one class have the same effect on the node, but may have different causes. */
  private void compareExceptions(String recordedTrace, String replayedTrace) {
    String recorded = StackTraces.findOrigin(recordedTrace);
    String replayed = StackTraces.findOrigin(replayedTrace);
    if (recorded != null && replayed != null && !sortWords(recorded).equals(sortWords(replayed))) {
      result.addUncompared(
          "An exception has the recorded class, but another message or method, so it may not be the recorded one.");
      if (!hasExceptionDifference) {
        hasExceptionDifference = true;
        result.notes.add("Step #" + (inputCount - 1) + ", the recorded exception: " + recorded);
      }
    }
  }

  /** A message may print a set, whose order differs between JVMs. */
  private static List<String> sortWords(String text) {
    return Stream.of(text.split("[\\s,\\[\\]{}]+", -1)).sorted().toList();
  }

  /** The store library runs inside the actor, so that another build of it may make other calls. */
  private boolean tryExplainByBuild(
      @Nullable RecordedOutput recorded,
      @Nullable RecordedOutput replayed,
      OutputDifference difference) {
    if (!hasOtherLibrary() || !(mayBeFromLibrary(recorded) || mayBeFromLibrary(replayed))) {
      return false;
    }
    result.addUncompared(
        "Some timers or calls to the store differ, which the other build of Kinetra that recorded them may explain; replay with that build to compare them.");
    if (!hasBuildDifference) {
      hasBuildDifference = true;
      difference
          .text()
          .lines()
          .forEach(line -> result.notes.add("Step #" + (inputCount - 1) + ", " + line));
    }
    if (recorded == null || replayed == null || !recorded.matchesExceptPayload(replayed)) {
      interrupt("they follow a difference that another build of Kinetra may explain");
    }
    return true;
  }

  /** Returns whether the actor uses the store library, and another build of it was recorded. */
  private boolean hasOtherLibrary() {
    Actor<?, ?> actor = runner == null ? null : runner.getActivation().getActor();
    return !context.isSameBuild()
        && (hasLibraryCall
            || (actor != null && actor.getClass().getPackageName().equals(LIBRARY_PACKAGE)));
  }

  /**
   * Returns whether two saves differ only in that the recorded one omits the wake-up, its last
   * component, as releases up to 0.2.0 do while that is unchanged.
   */
  private boolean isRepeatedWakeUp(RecordedOutput recorded, RecordedOutput replayed) {
    if (context.isSameBuild()
        || !recorded.label().equals(SAVE_EFFECT_NAME)
        || !recorded.matchesExceptPayload(replayed)) {
      return false;
    }
    byte[] expected = recorded.payload();
    byte[] actual = replayed.payload();
    int lastIndex = expected.length - 1;
    // Each begins with its own length.
    boolean isRepeated =
        Integer.BYTES <= lastIndex
            && lastIndex < actual.length
            && expected[lastIndex] == 0
            && Arrays.equals(expected, Integer.BYTES, lastIndex, actual, Integer.BYTES, lastIndex);
    if (isRepeated) {
      result.notes.add("Some saves repeat a wake-up that the recorded build of Kinetra omitted.");
    }
    return isRepeated;
  }

  /** Returns whether two calls differ only in a key, which releases up to 0.4.0 do not record. */
  private boolean lacksKey(RecordedOutput recorded, RecordedOutput replayed) {
    boolean lacksKey = !context.isSameBuild() && recorded.matches(replayed.withoutKey());
    if (lacksKey && isInPeriod()) {
      result.addUncompared(
          "Some calls have an idempotency key that the recording of another build of Kinetra lacks.");
    }
    return lacksKey;
  }

  private static boolean isRedundantCancellation(RecordedOutput output) {
    return output.type() == RecordedOutput.Type.CANCEL && output.handle() == Handles.NONE;
  }

  private static boolean mayBeFromLibrary(@Nullable RecordedOutput output) {
    return output != null
        && switch (output.type()) {
          case REPLY, PUBLISH, TELL, ASK, CREATE, CREATE_LOCALLY, LOOKUP, WATCH, EXCEPTION -> false;
          case EFFECT -> isLibraryCall(output);
          default -> true;
        };
  }

  private static boolean isLibraryCall(RecordedOutput output) {
    return output.type() == RecordedOutput.Type.EFFECT && output.label().startsWith("kinetra.");
  }

  /** Notes a difference that the same code can produce, and returns false for any other. */
  private boolean tryExplain(OutputDifference.Extent extent) {
    Actor<?, ?> actor = runner == null ? null : runner.getActivation().getActor();
    if (extent == OutputDifference.Extent.MAP_ORDER) {
      result.notes.add(
          "Some outputs have the recorded map entries in another order, which is no difference.");
    } else if (extent != OutputDifference.Extent.CONTENT && context.isOtherVersion()) {
      result.addUncompared(
          "Some outputs could be compared only by their decoded fields, because another version wrote them.");
    } else if (extent == OutputDifference.Extent.BYTE_ORDER
        && actor != null
        && ValueComparison.containsMap(actor.getStateView())) {
      result.addUncompared(
          "Some outputs could not be compared: they have the recorded bytes in another order, which a map in the state may explain.");
    } else {
      return false;
    }
    return true;
  }

  /** Marks the outputs that follow the end of the recording, which may never have happened. */
  private List<String> describeOutputs(
      ActorKind<?, ?> knownKind, List<RecordedOutput> outputs, boolean mayBeCutOff) {
    return IntStream.range(0, outputs.size())
        .mapToObj(
            index ->
                context.text().describeOutput(knownKind, outputs.get(index), nowNanos)
                    + (mayBeCutOff && index >= recordedOutputs.size()
                        ? " [not in the recording]"
                        : ""))
        .toList();
  }

  private void addStep(
      String input,
      List<String> outputs,
      @Nullable Actor<?, ?> actor,
      String exception,
      String difference) {
    Map<String, String> state = actor == null ? Map.of() : ValueText.flatten(actor.getStateView());
    boolean isWholeState = !context.isDetailed() || shownCount++ % WHOLE_STATE_INTERVAL == 0;
    ActorStep step =
        new ActorStep(
            result.getActor(),
            header.fencingToken(),
            inputCount - 1,
            input,
            outputs,
            isWholeState ? state : StepText.findChanges(shownState, state),
            isWholeState,
            exception,
            difference);
    result.steps.add(new ActivationResult.TimedStep(nowNanos, nowNanos + wallOffsetNanos, step));
    shownState = state;
  }

  private void interrupt(String reason) {
    result.isInterrupted |= runner != null && isInPeriod();
    runner = null;
    skipReason = reason;
  }

  private boolean isInPeriod() {
    return nowNanos >= context.period().startNanos();
  }

  private ActivationRunner createRunner(ActorKind<?, ?> knownKind) {
    return new ActivationRunner(
        knownKind, header, result.getProcess(), context.text(), context.stores().hasWakeUps());
  }
}
