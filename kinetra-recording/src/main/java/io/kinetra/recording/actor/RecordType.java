package io.kinetra.recording.actor;

import java.util.List;

/** The kinds of record. A file stores a type's index, so new types are only ever appended. */
public enum RecordType {
  /** An {@link ActivationHeader}, which precedes an activation's other records in each segment. */
  HEADER,
  /** An {@link ActivationSnapshot}, from which the activation replays without earlier records. */
  SNAPSHOT,
  /** A {@link RecordedInput}. */
  INPUT,
  /** A {@link RecordedOutput} of the latest input. */
  OUTPUT;

  static final List<RecordType> ALL = List.of(values());
}
