package io.kinetra.node;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.api.Reply;
import io.kinetra.core.config.Config;
import io.kinetra.node.process.JvmLauncher;
import io.kinetra.node.security.KeyRing;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The process whose classes and method profiles the JDK's ahead-of-time cache records. It loads
 * what a real node has listed, and then sends requests through a throwaway node of two cores, on
 * loopback and with a key of its own.
 */
public final class CacheTraining {
  private static final long LOAD_MILLIS = 6_000;
  private static final long TICK_NANOS = 1_000_000;
  private static final int REQUESTS_PER_TICK = 40;
  private static final int NAME_COUNT = 20_000;
  private static final int MAX_PAYLOAD_LENGTH = 200;

  private record Message(int number, long time, String text, byte[] payload) {}

  private static final class Echo implements Actor<Message, Message> {
    @Override
    public void onMessage(
        ActorContext<Message, Message> context, Message message, Reply<Message> reply) {
      reply.send(message);
    }
  }

  private static final ActorKind<Message, Message> KIND =
      ActorKind.of(
              "training", Codecs.forType(Message.class), Codecs.forType(Message.class), Echo::new)
          .withActivationOnDemand()
          .withParallelExecution();

  private CacheTraining() {}

  /** The one argument is the path of a list from {@code -XX:DumpLoadedClassList}. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    JvmLauncher.exitWithParent();
    for (String line : Files.readAllLines(Path.of(arguments[0]))) {
      try {
        Class.forName(
            line.split(" ", 2)[0].replace('/', '.'), false, CacheTraining.class.getClassLoader());
      } catch (ClassNotFoundException | LinkageError expected) {
        // The line is a comment, a lambda or a class of the application.
      }
    }
    String address;
    try (DatagramSocket probe = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + probe.getLocalPort();
    }
    Config config =
        Config.DEFAULT
            .with(NodeConfig.ALL_KEYS, NodeConfig.CORES.name(), "2")
            .with(NodeConfig.ALL_KEYS, NodeConfig.SHARED_MEMORY.name(), "false");
    KinetraNode node =
        KinetraNode.builder()
            .config(config)
            .bind(address)
            .seeds(List.of(address))
            .keyRing(KeyRing.generate())
            .addApplication(builder -> builder.addKind(KIND))
            .start();
    node.initialize();
    boolean unused =
        node.execute(
            system ->
                system.scheduleAtFixedRate(
                    TICK_NANOS, (skippedCount, latenessNanos) -> sendRequests(system)));
    Thread.sleep(LOAD_MILLIS);
    System.exit(0);
  }

  private static void sendRequests(ActorSystem system) {
    for (int i = 0; i < REQUESTS_PER_TICK && system.isReady(); i++) {
      int number = system.getRandom().nextInt(NAME_COUNT);
      String name = "name-" + number;
      system.ask(
          KIND.getRef(name),
          new Message(number, system.getNanoTime(), name, new byte[number % MAX_PAYLOAD_LENGTH]),
          outcome -> {});
    }
  }
}
