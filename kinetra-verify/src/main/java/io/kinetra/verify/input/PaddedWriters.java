package io.kinetra.verify.input;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.trace.TraceWriter;

/**
 * Writers that end in a cache line of padding. The garbage collector places the writers of all
 * partitions side by side, and different threads update their positions for every byte.
 */
final class PaddedWriters {
  private PaddedWriters() {}

  static final class Wire extends WireWriter {
    long padding0;
    long padding1;
    long padding2;
    long padding3;
    long padding4;
    long padding5;
    long padding6;
    long padding7;
  }

  static final class Trace extends TraceWriter {
    long padding0;
    long padding1;
    long padding2;
    long padding3;
    long padding4;
    long padding5;
    long padding6;
    long padding7;
  }
}
