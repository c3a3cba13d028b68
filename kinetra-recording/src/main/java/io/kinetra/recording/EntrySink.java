package io.kinetra.recording;

import io.kinetra.core.codec.WireWriter;

/** Receives encoded entries: a recorder stores them, and a replay compares them. */
@FunctionalInterface
public interface EntrySink {
  /** Takes one entry at the loop's current time; {@code payload} is valid only during the call. */
  void append(EntryType type, WireWriter payload);
}
