package io.kinetra.client;

import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.ClientFrame.Operation;
import io.kinetra.protocol.Status;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Calls and watches actors, which are named {@code kind/name}. It connects to one gateway at a
 * time, moves to the next when that one fails, and continues its watches, subscriptions and inputs
 * there.
 *
 * <p>Any thread may call it. Its futures complete, never exceptionally, and its listeners run one
 * at a time, in the order of the events. They may call the client, but not wait for its futures.
 */
public final class KinetraClient implements AutoCloseable {
  /** The only JSON that the client reads itself: one field of a lookup's result. */
  private static final Pattern GATEWAY_FIELD = Pattern.compile("\"gateway\":\"([^\"\\\\]+)\"");

  private static final Duration MAX_DURATION = Duration.ofDays(1);
  private static final byte[] EMPTY_BODY = {};

  private final CallbackQueue callbacks;
  private final ClientListener deferredListener;
  private final ClientRuntime runtime;
  private final Supplier<@Nullable String> traceParentSupplier;
  private volatile boolean isClosed;

  private KinetraClient(Builder builder) {
    traceParentSupplier = builder.traceParentSupplier;
    callbacks = new CallbackQueue(builder.executor);
    deferredListener = new DeferredListener(callbacks, builder.listener);
    runtime =
        new ClientRuntime(
            new ClientCore.Options(
                builder.urls,
                builder.player,
                builder.discoversGateways,
                builder.requestTimeout.toMillis(),
                builder.connectTimeout.toMillis()),
            builder.httpClient != null ? builder.httpClient : DefaultHttpClient.INSTANCE,
            builder.tokenSupplier,
            callbacks,
            deferredListener);
  }

  /** Begins a client of the gateways at {@code urls}, such as {@code https://game.example}. */
  public static Builder builder(String... urls) {
    return new Builder(List.of(urls));
  }

  /** Returns whether a gateway takes requests at the moment. */
  public boolean isConnected() {
    return runtime.callCore(ClientCore::isConnected);
  }

  /** Waits up to {@code timeout} until {@link #isConnected}, and returns that. */
  public boolean awaitConnection(Duration timeout) throws InterruptedException {
    return runtime.awaitConnection(timeout);
  }

  /** Calls a method of an actor, at most once. While disconnected, it waits for a connection. */
  public <A, R> CompletableFuture<Outcome<R>> ask(
      String actor, ActorMethod<A, R> method, A argument) {
    return sendRequest(
        Operation.CALL,
        actor,
        method.name(),
        encodeArgument(method, argument),
        reply -> method.replyCodec().decode(reply.body()));
  }

  /** Calls a method without an argument. */
  public <R> CompletableFuture<Outcome<R>> ask(String actor, ActorMethod<NoBody, R> method) {
    return ask(actor, method, NoBody.INSTANCE);
  }

  /**
   * Sends a one-way message, at most once. Its refusal goes to the {@link ClientListener}.
   *
   * @return false, with nothing sent, while disconnected
   */
  public <A> boolean tell(String actor, ActorMethod<A, ?> method, A argument) {
    Requests.Request request =
        new Requests.Request(
            Operation.TELL,
            actor,
            method.name(),
            encodeArgument(method, argument),
            /* traceParent= */ null,
            outcome -> {
              if (outcome.status().isRefusal()) {
                deferredListener.onRefused(outcome.toRefused());
              }
            });
    return runtime.callCore(
        core -> {
          if (core.isConnected()) {
            core.sendRequest(request);
          }
          return core.isConnected();
        });
  }

  /**
   * Sends a numbered input, and repeats it on each new connection until it has its outcome. The
   * actor handles this client's inputs in order, and none twice. At a durable or replicated actor,
   * {@code Ok} means that its effect is written.
   */
  public <A> CompletableFuture<Outcome<NoBody>> sendInput(
      String actor, ActorMethod<A, ?> method, A argument) {
    return sendInput(actor, method, argument, null);
  }

  /** Sends an input that is refused as expired, instead of applied, after {@code lifetime}. */
  public <A> CompletableFuture<Outcome<NoBody>> sendInput(
      String actor, ActorMethod<A, ?> method, A argument, @Nullable Duration lifetime) {
    return addInput(actor, method, argument, lifetime, false, reply -> NoBody.INSTANCE);
  }

  /** Like {@code sendInput}, with the reply. That is empty if there was none, or it was lost. */
  public <A, R> CompletableFuture<Outcome<Optional<R>>> askInput(
      String actor, ActorMethod<A, R> method, A argument) {
    return askInput(actor, method, argument, null);
  }

  /** Asks with an input that is refused as expired, instead of applied, after {@code lifetime}. */
  public <A, R> CompletableFuture<Outcome<Optional<R>>> askInput(
      String actor, ActorMethod<A, R> method, A argument, @Nullable Duration lifetime) {
    return addInput(
        actor,
        method,
        argument,
        lifetime,
        true,
        reply ->
            reply.status() == Status.OK
                ? Optional.of(method.replyCodec().decode(reply.body()))
                : Optional.empty());
  }

  /** Starts an actor. {@link Status#ALREADY_EXISTS} refuses all callers but one. */
  public CompletableFuture<Outcome<NoBody>> create(String actor) {
    return sendRequest(Operation.CREATE, actor, "", EMPTY_BODY, reply -> NoBody.INSTANCE);
  }

  /** Finds an actor's fencing token, and the URL of any gateway near it, without starting it. */
  public CompletableFuture<Outcome<Optional<String>>> lookup(String actor) {
    return sendRequest(
        Operation.LOOKUP,
        actor,
        "",
        EMPTY_BODY,
        reply -> {
          Matcher field = GATEWAY_FIELD.matcher(BodyCodec.TEXT.decode(reply.body()));
          return field.find() ? Optional.of(field.group(1)) : Optional.empty();
        });
  }

  /**
   * Moves to the gateway on the actor's node or machine, if that is another one. Pending requests
   * end first, and watches and inputs continue there.
   *
   * @return whether a move has begun
   */
  public CompletableFuture<Boolean> moveNear(String actor) {
    return lookup(actor)
        .thenApply(
            outcome ->
                outcome instanceof Outcome.Ok<Optional<String>> ok
                    && ok.value()
                        .filter(url -> runtime.callCore(core -> core.tryMoveTo(url)))
                        .isPresent());
  }

  /** Receives the states that an actor publishes. A client watches each actor at most once. */
  public <T> ChannelHandle watch(String actor, BodyCodec<T> codec, WatchListener<T> listener) {
    return new Receiver<>(runtime, callbacks, () -> isClosed, codec, listener::onRefused)
        .openWatch(actor, listener);
  }

  /** Receives the events of a topic from {@code start} on. */
  public <T> ChannelHandle subscribe(
      String topic, BodyCodec<T> codec, TopicStart start, TopicListener<T> listener) {
    return new Receiver<>(runtime, callbacks, () -> isClosed, codec, listener::onRefused)
        .openSubscription(topic, start, listener);
  }

  /**
   * Ends every watch and subscription, and each sent request or input without an outcome as
   * unknown. It waits, for at most the request timeout, until the gateway has read the last tells.
   */
  @Override
  public void close() {
    isClosed = true;
    try {
      runtime.stop();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> CompletableFuture<Outcome<T>> sendRequest(
      Operation operation,
      String actor,
      String method,
      byte[] body,
      BodyCodec.Converter<RawOutcome, T> decoder) {
    CompletableFuture<Outcome<T>> future = callbacks.createFuture();
    Requests.Request request =
        new Requests.Request(
            operation,
            actor,
            method,
            body,
            traceParentSupplier.get(),
            deferCompletion(future, decoder));
    runtime.runOnCore(core -> core.sendRequest(request));
    return future;
  }

  private <A, T> CompletableFuture<Outcome<T>> addInput(
      String actor,
      ActorMethod<A, ?> method,
      A argument,
      @Nullable Duration lifetime,
      boolean isReplyExpected,
      BodyCodec.Converter<RawOutcome, T> decoder) {
    long expiryMillis =
        lifetime == null
            ? ClientFrame.Input.NO_EXPIRY
            : runtime.getMillis() + checkDuration("lifetime", lifetime, 0).toMillis();
    CompletableFuture<Outcome<T>> future = callbacks.createFuture();
    InputChannel.Input input =
        new InputChannel.Input(
            method.name(),
            encodeArgument(method, argument),
            isReplyExpected,
            expiryMillis,
            deferCompletion(future, decoder));
    runtime.runOnCore(core -> core.getChannels().addInput(actor, input));
    return future;
  }

  private <T> Consumer<RawOutcome> deferCompletion(
      CompletableFuture<Outcome<T>> future, BodyCodec.Converter<RawOutcome, T> decoder) {
    return outcome ->
        callbacks.addCallback(
            outcome.body().length, () -> future.complete(outcome.toOutcome(decoder)));
  }

  private static <A> byte[] encodeArgument(ActorMethod<A, ?> method, A argument) {
    try {
      return method.argumentCodec().encode(argument);
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot encode the argument of method=" + method.name(), e);
    }
  }

  private static Duration checkDuration(String name, Duration value, long minMillis) {
    if (value.compareTo(Duration.ofMillis(minMillis)) < 0 || value.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          name + "=" + value + " must be between " + minMillis + " ms and a day");
    }
    return value;
  }

  private record DeferredListener(CallbackQueue callbacks, ClientListener listener)
      implements ClientListener {
    @Override
    public void onConnectionChanged(boolean isConnected) {
      callbacks.addCallback(0, () -> listener.onConnectionChanged(isConnected));
    }

    @Override
    public void onRefused(Outcome.Refused<?> refusal) {
      callbacks.addCallback(0, () -> listener.onRefused(refusal));
    }
  }

  /** Shared, because JDK 17 cannot close one. */
  private static final class DefaultHttpClient {
    static final HttpClient INSTANCE = JdkSocket.buildHttpClient(HttpClient.newBuilder());

    private DefaultHttpClient() {}
  }

  /** The settings of a client. */
  public static final class Builder {
    private final List<String> urls;
    private Callable<String> tokenSupplier = () -> "";
    private Supplier<@Nullable String> traceParentSupplier = () -> null;
    private String player = "";
    private boolean discoversGateways = true;
    private Duration requestTimeout = Duration.ofSeconds(5);
    private Duration connectTimeout = Duration.ofSeconds(3);
    private Executor executor = ClientRuntime.THREADS;
    private ClientListener listener = new ClientListener() {};
    private @Nullable HttpClient httpClient;

    private Builder(List<String> urls) {
      this.urls = urls;
    }

    /**
     * Sets the source of tokens, which is called for every connection, and again before the token
     * expires. It runs on a thread of its own and may block, until the request timeout interrupts
     * it.
     */
    public Builder setTokenSupplier(Callable<String> supplier) {
      tokenSupplier = Objects.requireNonNull(supplier, "supplier");
      return this;
    }

    /**
     * Sets the source of the W3C {@code traceparent} that an {@code ask} continues, or of null. It
     * runs on the calling thread.
     */
    public Builder setTraceParentSupplier(Supplier<@Nullable String> supplier) {
      traceParentSupplier = Objects.requireNonNull(supplier, "supplier");
      return this;
    }

    /** Sets the player id, for a gateway on loopback that requires no tokens. */
    public Builder setPlayer(String id) {
      RawOutcome refusal = Outcomes.checkNames(id);
      if (refusal != null) {
        throw new IllegalArgumentException("id is invalid: " + refusal.getMessage());
      }
      player = id;
      return this;
    }

    /** Sets whether the client also fails over to gateways that a gateway names, as by default. */
    public Builder setDiscoversGateways(boolean isEnabled) {
      discoversGateways = isEnabled;
      return this;
    }

    /** Sets how long a request waits for a connection, and then for its result; 5 s by default. */
    public Builder setRequestTimeout(Duration timeout) {
      requestTimeout = checkDuration("timeout", timeout, 1);
      return this;
    }

    /**
     * Sets how long a new connection may be silent before the next is tried; 3 s by default.
     * Repeated timeouts extend it up to fourfold.
     */
    public Builder setConnectTimeout(Duration timeout) {
      connectTimeout = checkDuration("timeout", timeout, 1);
      return this;
    }

    /**
     * Sets where futures complete and listeners run, such as a game loop's queue, in place of the
     * client's own threads. It must not run a task within {@code execute}, which the thread that
     * reads the sockets calls. A thread that runs its tasks must not wait for the client's futures.
     */
    public Builder setExecutor(Executor callbackExecutor) {
      executor = Objects.requireNonNull(callbackExecutor, "callbackExecutor");
      return this;
    }

    public Builder setListener(ClientListener clientListener) {
      listener = Objects.requireNonNull(clientListener, "clientListener");
      return this;
    }

    /**
     * Sets the HTTP client that opens the sockets, for a private certificate or a proxy. This
     * replaces the builder's executor.
     */
    public Builder setHttpClient(HttpClient.Builder clientBuilder) {
      httpClient = JdkSocket.buildHttpClient(clientBuilder);
      return this;
    }

    /**
     * Returns a client that connects in the background.
     *
     * @throws IllegalArgumentException if a URL is invalid
     */
    public KinetraClient start() {
      KinetraClient client = new KinetraClient(this);
      client.runtime.startPolling();
      return client;
    }
  }
}
