package io.kinetra.recording.actor;

import io.kinetra.core.actor.Input;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the calls, timers, watches and unanswered requests of one activation, by which later
 * inputs and outputs name them. A replay that does the same as the recording gets the same numbers.
 */
public final class Handles {
  /**
   * Stands for the running input's own request, and for a timer or watch that has been cancelled.
   */
  public static final long NONE = 0;

  private final IdentityHashMap<Object, Long> numbers = new IdentityHashMap<>(2);
  private long count;
  private Input.@Nullable Message openRequest;

  /** Runs before each input. */
  public void beginInput(Input input) {
    openRequest = input instanceof Input.Message message && message.isRequest() ? message : null;
  }

  /** Runs after each input, and numbers its request if that has no answer yet. */
  public void endInput() {
    if (openRequest != null) {
      add(openRequest);
      openRequest = null;
    }
  }

  /** Returns the object with {@code number}, or null. */
  public @Nullable Object findObject(long number) {
    for (Map.Entry<Object, Long> entry : numbers.entrySet()) {
      if (entry.getValue() == number) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Returns the number of {@code object}, and forgets it. */
  public long remove(Object object) {
    if (object == openRequest) {
      openRequest = null;
      return NONE;
    }
    // The first identity hash of an object is a call into the JVM.
    return numbers.isEmpty() ? NONE : Objects.requireNonNullElse(numbers.remove(object), NONE);
  }

  /** Returns the objects in the order in which they were numbered. */
  public List<Object> listObjects() {
    return numbers.keySet().stream().sorted(Comparator.comparingLong(this::find)).toList();
  }

  /** Replaces all numbers by those of a snapshot. */
  public void restore(IdentityHashMap<Object, Long> restoredNumbers, long restoredCount) {
    numbers.clear();
    numbers.putAll(restoredNumbers);
    count = restoredCount;
  }

  long getCount() {
    return count;
  }

  long find(Object object) {
    return numbers.getOrDefault(object, NONE);
  }

  /** Returns the number of {@code object}, which is new unless it has one. */
  long add(Object object) {
    long number = find(object);
    if (number == NONE) {
      number = ++count;
      numbers.put(object, number);
    }
    return number;
  }
}
