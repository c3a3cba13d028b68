package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An actor's kind and name. */
public record ActorName(String kindName, String name) {
  /** The events that hold their actor's kind and name, by which the index lists them. */
  public static final Set<EventType> EVENT_TYPES =
      Collections.unmodifiableSet(
          EnumSet.of(
              EventType.ACTOR,
              EventType.CALLER,
              EventType.STEP,
              EventType.MOVE,
              EventType.EXCEPTION));

  /** Returns the actor of an event of the {@link #EVENT_TYPES}, and otherwise null. */
  public static @Nullable ActorName find(TraceEvent event) {
    if (event.getType() == EventType.ACTOR) {
      Records.ActorChange change = Records.ActorChange.read(event);
      return new ActorName(change.kindName(), change.name().format());
    }
    return EVENT_TYPES.contains(event.getType()) ? read(event.openBody()) : null;
  }

  /** Splits {@code KIND/NAME}; a text without a slash is a name without a kind. */
  public static ActorName parse(String text) {
    int slash = text.indexOf('/');
    return new ActorName(text.substring(0, Math.max(0, slash)), text.substring(slash + 1));
  }

  static ActorName read(WireReader body) {
    return new ActorName(body.readString(), body.readString());
  }

  WireWriter write(WireWriter body) {
    return body.writeString(kindName).writeString(name);
  }

  /** Returns {@code KIND/NAME}, as logs print it. */
  @Override
  public String toString() {
    return kindName.isEmpty() ? name : kindName + "/" + name;
  }
}
