package io.kinetra.replay.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorKind;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compares an actor's saved state with a recorded one, by restoring each into a new actor. */
record StateComparator(
    Function<Actor<?, ?>, byte @Nullable []> saver, BiConsumer<Actor<?, ?>, byte[]> restorer) {
  static final StateComparator SNAPSHOT =
      new StateComparator(Actor::saveSnapshot, Actor::restoreSnapshot);
  static final StateComparator MOVE = new StateComparator(Actor::saveState, Actor::restoreState);

  private static final String OTHER_LIBRARY_REASON =
      "Some saved states could not be compared in full, because another build of Kinetra recorded them.";
  private static final String HEADING = "the saved state differs (recorded -> replayed):\n";

  /**
   * Returns the difference or the empty string, and notes in {@code result} what it cannot compare.
   *
   * @param hasOtherLibrary whether another build of the store library wrote {@code recordedState}
   */
  String findDifference(
      ActorKind<?, ?> kind,
      @Nullable Actor<?, ?> actor,
      byte[] recordedState,
      boolean hasOtherLibrary,
      ActivationResult result) {
    try {
      byte[] state = actor == null ? null : saver.apply(actor);
      if (state == null && hasOtherLibrary) {
        result.addUncompared(OTHER_LIBRARY_REASON);
        return "";
      } else if (state == null) {
        return HEADING + recordedState.length + " bytes -> absent";
      }
      if (Arrays.equals(state, recordedState)) {
        return "";
      }
      Actor<?, ?> recorded = restoreActor(kind, recordedState);
      Actor<?, ?> replayed = restoreActor(kind, state);
      ValueComparison fields =
          ValueComparison.compare(recorded.getStateView(), replayed.getStateView());
      if (fields.getDifferences().isEmpty() && ValueText.listAllChildren(recorded) != null) {
        // A view may leave out some of the actor's fields.
        fields = ValueComparison.compare(recorded, replayed);
        if (hasOtherLibrary && !fields.getDifferences().isEmpty() && fields.isInByteArraysOnly()) {
          result.addUncompared(OTHER_LIBRARY_REASON);
          return "";
        }
      }
      if (!fields.getDifferences().isEmpty()) {
        return HEADING + String.join("\n", fields.getDifferences());
      }
      // The same fields in another encoding are the same state.
      if (!fields.isComplete() && !ValueComparison.isPermutation(recordedState, state)) {
        result.addUncompared(
            "A saved state has other bytes than the recorded one, and fields whose content cannot be read.");
      }
      return "";
    } catch (RuntimeException e) {
      return "the saved state cannot be compared: " + e;
    }
  }

  private Actor<?, ?> restoreActor(ActorKind<?, ?> kind, byte[] state) {
    Actor<?, ?> actor = kind.factory().get();
    restorer.accept(actor, state);
    return actor;
  }
}
