package io.kinetra.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A headless Chromium on {@code observed.html}, and the frames that its page has accepted. */
final class Browser implements AutoCloseable {
  record SeenFrame(
      long token, long sequence, int tick, int digest, int startTick, int playerCount) {}

  private static final Pattern FRAME_LINE =
      Pattern.compile("\"FRAME" + " (-?\\d+)".repeat(6) + "\"");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Process process;
  private final List<SeenFrame> frames = new ArrayList<>();

  Browser(Path profileDirectory, String url) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getenv().getOrDefault("CHROMIUM", "chromium"),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-background-timer-throttling",
                "--enable-logging=stderr",
                "--user-data-dir=" + profileDirectory));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox"); // Chromium does not start as root without it.
    }
    command.add(url);
    process = new ProcessBuilder(command).redirectErrorStream(true).start();
    Thread reader = new Thread(() -> process.inputReader(UTF_8).lines().forEach(this::addLine));
    reader.setDaemon(true);
    reader.setUncaughtExceptionHandler((thread, closedStream) -> {});
    reader.start();
  }

  synchronized List<SeenFrame> getFrames() {
    return List.copyOf(frames);
  }

  /** Returns the latest frame once it matches {@code condition}. */
  synchronized SeenFrame waitForFrame(String description, Predicate<SeenFrame> condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (frames.isEmpty() || !condition.test(frames.get(frames.size() - 1))) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError(
            "expected a frame with "
                + description
                + " within "
                + TIMEOUT
                + "; last frame="
                + (frames.isEmpty() ? null : frames.get(frames.size() - 1)));
      }
      wait(100);
    }
    return frames.get(frames.size() - 1);
  }

  @Override
  public void close() {
    List<ProcessHandle> handles = new ArrayList<>(process.descendants().toList());
    handles.add(process.toHandle());
    handles.forEach(ProcessHandle::destroyForcibly);
    process.onExit().join();
  }

  private synchronized void addLine(String line) {
    Matcher matcher = FRAME_LINE.matcher(line);
    if (matcher.find()) {
      frames.add(
          new SeenFrame(
              Long.parseLong(matcher.group(1)),
              Long.parseLong(matcher.group(2)),
              Integer.parseInt(matcher.group(3)),
              Integer.parseInt(matcher.group(4)),
              Integer.parseInt(matcher.group(5)),
              Integer.parseInt(matcher.group(6))));
      notifyAll();
    }
  }
}
