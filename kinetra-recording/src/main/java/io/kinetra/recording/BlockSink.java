package io.kinetra.recording;

import java.io.Closeable;
import java.io.IOException;

/** An open segment file. */
interface BlockSink extends Closeable {
  /** Appends one block and passes it to the operating system. */
  void writeBlock(byte[] block) throws IOException;
}
