package io.kinetra.trace;

import java.util.List;

/**
 * The actor whose every step a replay was asked to write, and the steps that it could not.
 *
 * @param actor the text of its {@link ActorSelector}
 * @param activations those of which the recordings hold any input
 */
public record ReplayedActor(String actor, List<Activation> activations) {
  /**
   * One activation.
   *
   * @param version the application version that it ran, or empty
   */
  public record Activation(
      int node, long fencingToken, String version, List<MissingSteps> missingSteps) {}

  /** The steps with an {@link ActorStep#index} from {@code firstIndex} to {@code lastIndex}. */
  public record MissingSteps(long firstIndex, long lastIndex, String cause) {
    public String describe() {
      return (firstIndex == lastIndex
              ? "Step #" + firstIndex + " is"
              : "Steps #" + firstIndex + " to #" + lastIndex + " are")
          + " missing: "
          + cause
          + ".";
    }
  }
}
