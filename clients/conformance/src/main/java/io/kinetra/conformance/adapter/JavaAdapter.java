package io.kinetra.conformance.adapter;

import io.kinetra.client.ActorMethod;
import io.kinetra.client.BodyCodec;
import io.kinetra.client.ChannelHandle;
import io.kinetra.client.ClientListener;
import io.kinetra.client.KinetraClient;
import io.kinetra.client.Outcome;
import io.kinetra.client.TopicListener;
import io.kinetra.client.TopicStart;
import io.kinetra.client.WatchListener;
import io.kinetra.protocol.Status;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lets the conformance suite command {@code kinetra-client}; the README specifies the lines. */
@SuppressWarnings("FutureReturnValueIgnored") // The client's futures never fail.
public final class JavaAdapter {
  private static final PrintStream OUTPUT =
      new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);

  /** A body is Base64 in a line. */
  private static final BodyCodec<String> CODEC =
      BodyCodec.of(Base64.getDecoder()::decode, Base64.getEncoder()::encodeToString);

  /** One thread runs the commands and the callbacks, so the lines have the order of the events. */
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  private final Map<String, ChannelHandle> handlesByActor = new HashMap<>();
  private final KinetraClient client;
  private volatile CompletableFuture<String> token = new CompletableFuture<>();
  private boolean isClosed;

  private JavaAdapter(String[] args) {
    client =
        KinetraClient.builder(args[0].split(",", -1))
            .setDiscoversGateways(Boolean.parseBoolean(args[1]))
            .setRequestTimeout(Duration.ofMillis(Long.parseLong(args[2])))
            .setTokenSupplier(this::fetchToken)
            .setExecutor(tasks::add)
            .setListener(
                new ClientListener() {
                  @Override
                  public void onConnectionChanged(boolean isConnected) {
                    printLine(isConnected ? "connected" : "disconnected");
                  }

                  @Override
                  public void onRefused(Outcome.Refused<?> refusal) {
                    printLine("refused", formatReason(refusal));
                  }
                })
            .start();
  }

  public static void main(String[] args) throws InterruptedException {
    JavaAdapter adapter = new JavaAdapter(args);
    Thread reader = new Thread(adapter::readCommands);
    reader.setDaemon(true);
    reader.start();
    while (!adapter.isClosed) {
      adapter.tasks.take().run();
    }
    // The JVM would otherwise wait 300 ms for the HTTP client's selector.
    Runtime.getRuntime().halt(0);
  }

  private void readCommands() {
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
        .lines()
        .forEach(line -> tasks.add(() -> runCommand(line.split(" ", -1))));
    tasks.add(
        () -> {
          client.close();
          isClosed = true;
        });
  }

  private String fetchToken() throws ExecutionException, InterruptedException {
    CompletableFuture<String> request = new CompletableFuture<>();
    token = request;
    printLine("token");
    return request.get();
  }

  private void runCommand(String[] words) {
    String id = words[1];
    switch (words[0]) {
      case "token" -> {
        if (words[1].equals("-")) {
          token.completeExceptionally(new IOException("no token"));
        } else {
          token.complete(words[1]);
        }
      }
      case "call" ->
          reportOutcome(id, client.ask(words[2], getMethod(words), words[4]), body -> body);
      case "tell" -> printLine("answer", id, client.tell(words[2], getMethod(words), words[4]));
      case "input" -> sendInput(words);
      case "create" -> reportOutcome(id, client.create(words[2]), value -> "");
      case "lookup" ->
          reportOutcome(
              id,
              client.lookup(words[2]),
              url -> encodeText(url.map(text -> "{\"gateway\":\"" + text + "\"}").orElse("{}")));
      case "move" ->
          client.moveNear(words[2]).thenAccept(hasBegun -> printLine("answer", id, hasBegun));
      case "watch" -> handlesByActor.put(id, client.watch(id, CODEC, new Printer(id)));
      case "subscribe" ->
          handlesByActor.put(
              id, client.subscribe(id, CODEC, parseStart(words[2]), new Printer(id)));
      case "cancel", "unsubscribe" -> handlesByActor.getOrDefault(id, () -> {}).close();
      default -> throw new IllegalArgumentException("command=" + words[0] + " is unknown");
    }
  }

  private void sendInput(String[] words) {
    Duration lifetime = words[5].equals("-") ? null : Duration.ofMillis(Long.parseLong(words[5]));
    if (Boolean.parseBoolean(words[6])) {
      reportOutcome(
          words[1],
          client.askInput(words[2], getMethod(words), words[4], lifetime),
          reply -> reply.orElse(""));
    } else {
      reportOutcome(
          words[1], client.sendInput(words[2], getMethod(words), words[4], lifetime), value -> "");
    }
  }

  private static ActorMethod<String, String> getMethod(String[] words) {
    return new ActorMethod<>(words[3], CODEC, CODEC);
  }

  private static TopicStart parseStart(String word) {
    return switch (word) {
      case "next" -> TopicStart.NEXT;
      case "oldest" -> TopicStart.OLDEST;
      default -> TopicStart.afterCursor(word);
    };
  }

  private static <T> void reportOutcome(
      String id, CompletableFuture<Outcome<T>> future, Function<T, String> formatValue) {
    future.thenAccept(
        outcome -> {
          if (outcome instanceof Outcome.Ok<T> ok) {
            printLine("outcome", id, "ok", ok.fencingToken(), formatValue.apply(ok.value()));
          } else if (outcome instanceof Outcome.Refused<T> refusal) {
            printLine("outcome", id, formatReason(refusal), 0, encodeText(refusal.message()));
          } else if (outcome instanceof Outcome.Unknown<T> unknown) {
            printLine("outcome", id, "unknown", 0, encodeText(unknown.message()));
          }
        });
  }

  private static String formatReason(Outcome.Refused<?> refusal) {
    return refusal.reason() == Status.REFUSED
        ? "other"
        : refusal.reason().name().toLowerCase(Locale.ROOT);
  }

  private static String encodeText(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8));
  }

  private static void printLine(Object... words) {
    OUTPUT.println(Stream.of(words).map(String::valueOf).collect(Collectors.joining(" ")));
  }

  private record Printer(String actor) implements WatchListener<String>, TopicListener<String> {
    @Override
    public void onUpdate(Update<String> update) {
      printLine("update", actor, update.fencingToken(), update.sequence(), update.value());
    }

    @Override
    public void onDetached() {
      printLine("detached", actor);
    }

    @Override
    public void onEvent(Event<String> event) {
      printLine("event", actor, event.cursor(), event.value());
    }

    @Override
    public void onPosition(Position position) {
      printLine("position", actor, position.cursor(), position.isGap());
    }

    @Override
    public void onRefused(Outcome.Refused<?> refusal) {
      printLine("ended", actor, formatReason(refusal));
    }
  }
}
