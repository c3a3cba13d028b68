package io.kinetra.trace;

/** The names of workload actors, which traces store as numbers. */
public final class WorkloadNames {
  public static final String KIND_NAME = "session";

  /** The prefix of the kinds whose actor a {@code slow_handler} fault calls. */
  public static final String SLOW_KIND_PREFIX = "workload-slow-";

  /** The kind among them whose handler runs on its node's loop. */
  public static final String SLOW_SERIAL_KIND_NAME = SLOW_KIND_PREFIX + "serial";

  /** The result of {@link #parse} for a name that no id produces. */
  public static final long NO_ID = -1;

  private static final String PREFIX = "session-";
  private static final String INPUT_PREFIX = "workload-input-";
  private static final int MAX_DIGIT_COUNT = 18;

  private WorkloadNames() {}

  /** Returns the name of {@code nameId}, which must be at least 0 and below 10^18. */
  public static String format(long nameId) {
    return PREFIX + nameId;
  }

  /** Returns the id that a {@link ReplicaStep} has for an actor that gets numbered inputs. */
  public static long getInputActorId(int actorIndex) {
    return Long.MIN_VALUE + actorIndex;
  }

  /** Like {@link #format}, also for a result of {@link #getInputActorId}. */
  public static String formatReplicated(long nameId) {
    return nameId < 0 ? INPUT_PREFIX + (nameId - Long.MIN_VALUE) : format(nameId);
  }

  /** Returns the {@link #getInputActorId} of {@code name}, or {@link #NO_ID} for another actor. */
  public static long parseInputActor(String name) {
    long index = parse(name, INPUT_PREFIX);
    return index == NO_ID ? NO_ID : Long.MIN_VALUE + index;
  }

  /** Reverses {@link #format}, or returns {@link #NO_ID}. */
  public static long parse(String name) {
    return parse(name, PREFIX);
  }

  private static long parse(String name, String prefix) {
    int digitCount = name.length() - prefix.length();
    if (!name.startsWith(prefix) || digitCount < 1 || digitCount > MAX_DIGIT_COUNT) {
      return NO_ID;
    }
    if (digitCount > 1 && name.charAt(prefix.length()) == '0') {
      return NO_ID;
    }
    long nameId = 0;
    for (int i = prefix.length(); i < name.length(); i++) {
      int digit = name.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return NO_ID;
      }
      nameId = nameId * 10 + digit;
    }
    return nameId;
  }
}
