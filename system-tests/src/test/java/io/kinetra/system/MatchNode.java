package io.kinetra.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Loop;
import io.kinetra.example.match.MatchApplication;
import io.kinetra.gateway.Gateway;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * A node of the example backend with faults that lines on stdin switch. Arguments: port, seeds,
 * JDBC URL. It writes what a test waits for to stdout.
 */
final class MatchNode {
  private static final Semaphore SAVE_PERMIT = new Semaphore(0);
  private static volatile boolean isIsolated;
  private static volatile boolean holdsNextSave;

  private MatchNode() {}

  /**
   * Holds one write between the actor's call and the database, as a freeze at that moment would.
   */
  private record HoldingStore(CheckpointStore store) implements CheckpointStore {
    @Override
    public Loaded load(Writer writer) throws Exception {
      return store.load(writer);
    }

    @Override
    public List<Boolean> transferAll(List<Transfer> transfers) throws Exception {
      return store.transferAll(transfers);
    }

    @Override
    public boolean save(Write write) throws Exception {
      if (!holdsNextSave) {
        return store.save(write);
      }
      holdsNextSave = false;
      System.out.println("save held");
      SAVE_PERMIT.acquire();
      boolean isAccepted = store.save(write);
      System.out.println(isAccepted ? "save accepted" : "save rejected");
      return isAccepted;
    }
  }

  private record IsolatingLoop(Loop next) implements Loop {
    @Override
    public void handleDatagram(
        long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
      if (!isIsolated) {
        next.handleDatagram(nowNanos, source, buffer, offset, length);
      }
    }

    @Override
    public void poll(long nowNanos) {
      next.poll(nowNanos);
    }

    @Override
    public long getNextDeadlineNanos() {
      return next.getNextDeadlineNanos();
    }
  }

  public static void main(String[] arguments) throws Exception {
    JvmLauncher.exitWithParent();
    int port = Integer.parseInt(arguments[0]);
    MatchApplication application =
        new MatchApplication(new HoldingStore(JdbcCheckpointStore.open(arguments[2])));
    KinetraNode node =
        KinetraNode.builder()
            .bind("127.0.0.1:" + port)
            .seeds(List.of(arguments[1].split(",")))
            .machine("machine-" + port)
            .addApplication(application)
            .inboundDecorator((channel, next) -> new IsolatingLoop(next))
            .outboundDecorator(
                (channel, next) ->
                    (destination, buffer, offset, length) -> {
                      if (!isIsolated) {
                        next.send(destination, buffer, offset, length);
                      }
                    })
            .start();
    Gateway.builder().bind("127.0.0.1:" + (port + 2)).addApplication(application).start(node);
    BufferedReader commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String command = commands.readLine(); command != null; command = commands.readLine()) {
      switch (command) {
        case "initialize" -> node.initialize();
        case "isolate" -> isIsolated = true;
        case "heal" -> isIsolated = false;
        case "hold save" -> holdsNextSave = true;
        case "release save" -> SAVE_PERMIT.release();
        case "await ready" -> {
          node.awaitReady(Duration.ofSeconds(60));
          System.out.println("ready");
        }
        default -> throw new IllegalArgumentException("unknown command=" + command);
      }
    }
  }
}
