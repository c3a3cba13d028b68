/**
 * Re-executes recorded activations in the application's own code, and decodes what they did.
 *
 * <p>The order of a map's entries is no difference. If the jar has another version than the
 * activation, outputs are compared by their decoded fields alone, since a checkpoint's bytes
 * include its schema. The outputs of the {@code onStart} that follows a snapshot are discarded.
 * With {@code --from}, an activation with a timer that cannot be restored is first tried again from
 * the earlier segments.
 *
 * <p>A part of the period is missing if any node's actor ring has a gap or a torn file in it, if
 * {@code --from} precedes what that ring retains, or if the data ring has a start or an end of a
 * selected activation that the actor ring lacks. Without {@code --from}, a wrapped ring that has
 * lost only the earlier steps of its activations gives just a warning. In recordings of 0.2.0, a
 * gap shows only if the same activation runs again after it.
 */
package io.kinetra.replay.actor;
