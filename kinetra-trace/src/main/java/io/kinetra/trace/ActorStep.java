package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One input of an activation that a replay has re-executed, and what came of it, in decoded form.
 *
 * @param index the number of the activation's earlier inputs
 * @param changes the new value of each changed field, by its path; empty for a removed one
 * @param isWholeState whether {@code changes} holds every field
 * @param exception a stack trace, or empty
 * @param difference what the recording shows instead, or empty if the replay agrees with it
 */
public record ActorStep(
    ActorName actor,
    long fencingToken,
    long index,
    String input,
    List<String> outputs,
    Map<String, String> changes,
    boolean isWholeState,
    String exception,
    String difference) {
  public static ActorStep read(TraceEvent event) {
    WireReader body = event.openBody();
    return new ActorStep(
        ActorName.read(body),
        body.readLong(),
        body.readVarLong(),
        body.readString(),
        Stream.generate(body::readString).limit(body.readVarInt()).toList(),
        readChanges(body),
        body.readBoolean(),
        body.readString(),
        body.readString());
  }

  private static Map<String, String> readChanges(WireReader body) {
    Map<String, String> changes = new LinkedHashMap<>();
    for (int count = body.readVarInt(); count > 0; count--) {
      changes.put(body.readString(), body.readString());
    }
    return changes;
  }

  /** Returns the exported fields that describe the step itself. */
  public Map<String, Object> toFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("index", index);
    fields.put("input", input);
    fields.put("outputs", outputs);
    fields.put(isWholeState ? "state" : "changes", changes);
    fields.put("exception", exception);
    fields.put("difference", difference);
    fields.values().removeIf(""::equals);
    return fields;
  }

  /** Applies the changes to the state before this step. */
  public void applyTo(Map<String, String> state) {
    if (isWholeState) {
      state.clear();
    }
    state.putAll(changes);
    state.values().removeIf(String::isEmpty);
  }

  public void write(TraceWriter writer, long timeNanos, int node) {
    WireWriter body = actor.write(writer.begin(EventType.STEP, timeNanos, node));
    body.writeLong(fencingToken)
        .writeVarLong(index)
        .writeString(input)
        .writeVarLong(outputs.size());
    outputs.forEach(body::writeString);
    body.writeVarLong(changes.size());
    changes.forEach((path, value) -> body.writeString(path).writeString(value));
    body.writeBoolean(isWholeState).writeString(exception).writeString(difference);
    writer.commit();
  }
}
