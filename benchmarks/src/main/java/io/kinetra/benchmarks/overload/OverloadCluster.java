package io.kinetra.benchmarks.overload;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.benchmarks.worker.Worker;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A cluster whose first nodes, the callers, run in this process. Each other node is a process. */
public final class OverloadCluster implements AutoCloseable {
  private static final int NAMES_PER_NODE = 200;
  private static final long START_TIMEOUT_SECONDS = 90;

  private final JvmLauncher launcher = new JvmLauncher();
  private final List<KinetraNode> callers = new ArrayList<>();
  private final Map<Integer, Process> hosts = new HashMap<>();
  private final Map<String, List<ActorRef<byte[], String>>> actorsByAddress = new HashMap<>();
  private final Path directory;
  private List<String> addresses = List.of();

  /** Prepares a cluster whose logs and data go to a new directory below {@code logDirectory}. */
  public OverloadCluster(Path logDirectory) throws IOException {
    directory = Files.createTempDirectory(logDirectory, "overload-");
  }

  /** Starts one node for each label in {@code machines}, and blocks until each hosts actors. */
  public void start(List<String> machines, int callerCount, Map<String, String> config)
      throws IOException, InterruptedException {
    addresses =
        FreePorts.findNodePorts(machines.size()).stream().map(port -> "127.0.0.1:" + port).toList();
    for (int index = 0; index < machines.size(); index++) {
      var settings =
          new HostNode.Settings(
              index, addresses, machines.get(index), directory.toString(), config);
      if (index < callerCount) {
        callers.add(HostNode.start(settings));
      } else {
        List<String> arguments = List.of(Worker.JSON.writeValueAsString(settings));
        hosts.put(
            index,
            launcher.start(
                HostNode.class, List.of(), arguments, directory.resolve(index + ".log")));
      }
    }
    callers.get(0).initialize();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(START_TIMEOUT_SECONDS);
    for (int attempt = 0; !tryActivateActors("attempt-" + attempt + "-"); attempt++) {
      if (System.nanoTime() > deadlineNanos) {
        throw new IOException("some nodes never received their shards; see " + directory);
      }
      TimeUnit.SECONDS.sleep(1);
    }
  }

  /** Returns whether each node got about its share of a new set of names. */
  private boolean tryActivateActors(String namePrefix) {
    actorsByAddress.clear();
    List<ActorRef<byte[], String>> actors =
        IntStream.range(0, NAMES_PER_NODE * addresses.size())
            .mapToObj(index -> HostNode.KIND.getRef(namePrefix + index))
            .toList();
    List<CompletableFuture<Outcome<String>>> replies =
        actors.stream().map(actor -> callers.get(0).ask(actor, new byte[0])).toList();
    for (int i = 0; i < actors.size(); i++) {
      if (replies.get(i).join() instanceof Outcome.Ok<String> ok) {
        actorsByAddress
            .computeIfAbsent(ok.value(), address -> new ArrayList<>())
            .add(actors.get(i));
      }
    }
    return IntStream.range(0, addresses.size())
        .allMatch(node -> getActors(node).size() >= NAMES_PER_NODE * 3 / 4);
  }

  private List<ActorRef<byte[], String>> getActors(int node) {
    return actorsByAddress.getOrDefault(addresses.get(node), List.of());
  }

  /** Returns an idle stream from all callers to the actors that started on {@code nodes}. */
  public CallStream createStream(int payloadLength, int... nodes) {
    return new CallStream(
        callers,
        IntStream.of(nodes).mapToObj(this::getActors).flatMap(List::stream).toList(),
        IntStream.of(nodes).mapToObj(addresses::get).toList(),
        payloadLength);
  }

  public long getProcessId(int node) {
    return Objects.requireNonNull(hosts.get(node)).pid();
  }

  /** Starts a process with {@code threadCount} busy threads, and returns its id. */
  public long startBusyLoops(int threadCount) throws IOException {
    Process process =
        launcher.start(
            BusyLoops.class,
            List.of(),
            List.of(Integer.toString(threadCount)),
            directory.resolve("busy-loops.log"));
    if (process.getInputStream().read() < 0) {
      throw new IOException("the busy loops did not start; see " + directory);
    }
    return process.pid();
  }

  /** Returns the number of nodes but {@code crashedNode} that any node has marked dead. */
  public int countFalseDeaths(int crashedNode) throws IOException {
    Path file = directory.resolve(HostNode.DEATHS_FILE_NAME);
    List<String> deaths = Files.exists(file) ? Files.readAllLines(file) : List.of();
    if (!deaths.contains(addresses.get(crashedNode))) {
      throw new IllegalStateException(file + " lacks crashedNode=" + crashedNode);
    }
    return Set.copyOf(deaths).size() - 1;
  }

  @Override
  public void close() {
    launcher.close();
    callers.forEach(KinetraNode::abort);
  }
}
