package io.kinetra.harness.hosts;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.admin.AdminServer;
import io.kinetra.node.admin.FileTransfer;
import io.kinetra.node.security.KeyRing;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.node.support.DaemonThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** Copies the output of every host to one of them, over the encrypted admin protocol. */
public final class OutputGatherer {

  private static final String COMMAND = "output";
  private static final String DONE_COMMAND = "done";

  /** How long the gathering host retries a host, which may still be stopping or may be gone. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration SERVE_TIMEOUT = Duration.ofMinutes(5);

  private final HostList hosts;
  private final KeyRing keys;
  private final Consumer<String> progress;

  public OutputGatherer(HostList hosts, KeyRing keys, Consumer<String> progress) {
    this.hosts = hosts;
    this.keys = keys;
    this.progress = progress;
  }

  /** Offers {@code entries} of {@code directory} until they have been fetched. */
  public void serve(Path directory, List<String> entries) throws IOException, InterruptedException {
    CountDownLatch done = new CountDownLatch(1);
    try (AdminServer server =
        new AdminServer(hosts.getExchangeAddress(hosts.ownIndex()), () -> keys)) {
      server.start(
          Map.of(
              COMMAND,
                  (argument, response) ->
                      FileTransfer.send(directory, listFiles(directory, entries), response),
              DONE_COMMAND, (argument, response) -> done.countDown()));
      progress.accept(
          done.await(SERVE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              ? "the gathering host has this host's output"
              : "the gathering host did not fetch this host's output within "
                  + SERVE_TIMEOUT.toSeconds()
                  + " s");
    }
  }

  /** Fetches the other hosts' output in parallel; returns the number that answered. */
  public int gather(Path directory) {
    ExecutorService pool = Executors.newCachedThreadPool(DaemonThreads.createFactory("gather"));
    try {
      List<CompletableFuture<Boolean>> fetches =
          IntStream.range(0, hosts.getHostCount())
              .filter(host -> host != hosts.ownIndex())
              .mapToObj(
                  host ->
                      CompletableFuture.supplyAsync(
                          () -> tryFetch(host, directory.resolve("host-" + host)), pool))
              .toList();
      return (int) fetches.stream().filter(CompletableFuture::join).count();
    } finally {
      pool.shutdown();
    }
  }

  private boolean tryFetch(int host, Path destination) {
    AdminClient client = new AdminClient(keys);
    NodeAddress address = hosts.getExchangeAddress(host);
    long startNanos = System.nanoTime();
    while (true) {
      try {
        FileTransfer.fetch(client, address, COMMAND, "", destination);
        break;
      } catch (IOException e) {
        if (System.nanoTime() - startNanos > FETCH_TIMEOUT.toNanos()) {
          progress.accept("the output of host " + host + " is missing: " + e.getMessage());
          return false;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
      }
    }
    try {
      client.call(address, DONE_COMMAND, "");
    } catch (IOException e) {
      LoggerFactory.getLogger(OutputGatherer.class)
          .debug("Host {} exited before it answered", host, e);
    }
    return true;
  }

  private static List<Path> listFiles(Path directory, List<String> entries) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String entry : entries) {
      files.addAll(FileTrees.listFiles(directory.resolve(entry)));
    }
    return files;
  }
}
