package io.kinetra.node.log;

import io.kinetra.node.support.DaemonThreads;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.util.concurrent.TimeUnit;

/**
 * Passes output to another thread, so that a stalled reader blocks no writer. Unlike {@link
 * LogQueue}, it also covers libraries and the application. Whole lines are dropped and counted
 * while the buffer is full.
 */
public final class NonBlockingOutput extends OutputStream {
  static final int CAPACITY_BYTES = 2 << 20;
  private static final long FLUSH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PrintStream target;
  private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private long droppedLineCount;
  private boolean isDroppingLine;
  private boolean isWriting;

  private NonBlockingOutput(PrintStream target) {
    this.target = target;
  }

  static NonBlockingOutput start(PrintStream target) {
    NonBlockingOutput output = new NonBlockingOutput(target);
    DaemonThreads.createFactory("output").newThread(output::copyForever).start();
    return output;
  }

  /** Replaces stdout and stderr of this JVM, whose exit then waits up to a second for them. */
  public static void replaceStandardStreams() {
    System.setOut(wrapStream(System.out, "stdout.encoding"));
    System.setErr(wrapStream(System.err, "stderr.encoding"));
  }

  private static PrintStream wrapStream(PrintStream target, String encodingProperty) {
    NonBlockingOutput output = start(target);
    Runtime.getRuntime().addShutdownHook(new Thread(output::awaitWritten, "kinetra-flush"));
    return new PrintStream(
        output,
        false,
        Charset.forName(System.getProperty(encodingProperty, System.getProperty("file.encoding"))));
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (isDroppingLine || buffer.size() >= CAPACITY_BYTES) {
      for (int index = offset; index < offset + length; index++) {
        isDroppingLine = bytes[index] != '\n';
        droppedLineCount += isDroppingLine ? 0 : 1;
      }
    } else {
      buffer.write(bytes, offset, length);
    }
    notifyAll();
  }

  /** Waits up to a second until the target has all output. */
  synchronized void awaitWritten() {
    long endNanos = System.nanoTime() + FLUSH_TIMEOUT_NANOS;
    try {
      while ((isWriting || hasOutput()) && endNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean hasOutput() {
    return buffer.size() > 0 || droppedLineCount > 0;
  }

  private void copyForever() {
    try {
      while (true) {
        copyBuffer();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void copyBuffer() throws InterruptedException {
    byte[] bytes;
    long lineCount;
    synchronized (this) {
      isWriting = false;
      notifyAll();
      while (!hasOutput()) {
        wait();
      }
      isWriting = true;
      bytes = buffer.toByteArray();
      buffer = new ByteArrayOutputStream();
      lineCount = droppedLineCount;
      droppedLineCount = 0;
    }
    target.write(bytes, 0, bytes.length);
    if (lineCount > 0) {
      target.println("\nDropped " + lineCount + " log lines because the log is slow");
    }
    target.flush();
  }
}
