package io.kinetra.benchmarks.overload;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.benchmarks.worker.Worker;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;

/** A node of the overload cases. As a process, it runs until its standard input ends. */
public final class HostNode {
  private static final long HANDLER_NANOS = 10_000;

  /** Replies with the address of its node. */
  static final ActorKind<byte[], String> KIND =
      ActorKind.<byte[], String>of(
              "work",
              Codecs.BYTES,
              Codecs.STRING,
              () ->
                  (context, message, reply) -> {
                    long endNanos = System.nanoTime() + HANDLER_NANOS;
                    while (System.nanoTime() < endNanos) {
                      Thread.onSpinWait();
                    }
                    reply.send(context.getNodeAddress());
                  })
          .withActivationOnDemand();

  /** All nodes append the address of each member that they mark dead; evictions are included. */
  static final String DEATHS_FILE_NAME = "deaths.txt";

  /** The node listens on {@code addresses.get(index)}. */
  record Settings(
      int index,
      List<String> addresses,
      String machine,
      String directory,
      Map<String, String> config) {}

  private HostNode() {}

  /** Takes its {@link Settings} as JSON. */
  public static void main(String[] arguments) throws IOException {
    start(Worker.JSON.readValue(arguments[0], Settings.class));
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  static KinetraNode start(Settings settings) throws IOException {
    Config config = Config.DEFAULT;
    for (Map.Entry<String, String> entry : settings.config().entrySet()) {
      config = config.with(NodeConfig.ALL_KEYS, entry.getKey(), entry.getValue());
    }
    return KinetraNode.builder()
        .config(config)
        .bind(settings.addresses().get(settings.index()))
        .seeds(settings.addresses())
        .machine(settings.machine())
        .dataDirectory(Path.of(settings.directory(), "data-" + settings.index()))
        .addApplication(builder -> builder.addKind(KIND))
        .addEventSink(
            Channel.CONTROL, new DeathLog(Path.of(settings.directory(), DEATHS_FILE_NAME)))
        .start();
  }

  private record DeathLog(Path file) implements EventSink {
    @Override
    public void onMember(
        long nowNanos,
        NodeAddress member,
        int generation,
        int refutation,
        MemberStatus status,
        MemberCause cause,
        NodeAddress reporter) {
      if (status != MemberStatus.DEAD) {
        return;
      }
      try {
        Files.writeString(
            file, member + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
