package io.kinetra.core.actor;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.AsyncEffectHandler;
import io.kinetra.api.BatchEffectHandler;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.DeadLetter;
import io.kinetra.api.Effect;
import io.kinetra.api.EffectHandler;
import io.kinetra.api.FencedStore;
import io.kinetra.api.PartialBatchException;
import io.kinetra.api.Service;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.model.Contract;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.DecidedEpochs;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.ViewNumbers;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The kinds, effects and start tasks of one node. It does not change once the node runs. */
public final class ApplicationCatalog {
  /** Encodes the inputs, and the outputs, of one call to a batch handler. */
  public static final Codec<List<byte[]>> BATCH_CODEC =
      Codecs.of(
          (values, writer) -> values.forEach(writer::writeBytes),
          reader -> {
            List<byte[]> values = new ArrayList<>();
            while (reader.getRemaining() > 0) {
              values.add(reader.readBytes());
            }
            return values;
          });

  /** What a {@link FencedStore} reports. Release 0.4.0 omits what follows the epoch. */
  public record StoreSummary(
      long storeId,
      long highestToken,
      StoreEpoch epoch,
      long acceptedNumber,
      DecidedEpochs decidedEpochs) {
    public StoreSummary {
      int unusedViewNumber =
          ViewNumbers.toViewFloor(highestToken); // It throws for an invalid token.
    }
  }

  /** Precedes each effect of a {@link FencedStore}, on that effect's thread. */
  public interface StoreGuard {
    /** Throws to fail the effect. {@code isInspection} is true for {@link #INSPECT_STORE}. */
    void checkStore(FencedStore store, boolean isInspection) throws Exception;

    /** Follows each such effect, before its callback. */
    default void recordResult(EffectResult result, boolean isInspection) {}
  }

  /** Begins the name of each effect of a checkpoint store. */
  public static final String STORE_EFFECT_PREFIX = "kinetra.checkpoint.";

  /** Its input says whether the node may take the store over for its founding. */
  public static final Effect<Boolean, StoreSummary> INSPECT_STORE =
      new Effect<>(
          "kinetra.checkpoint.get_highest_token",
          Codecs.BOOLEAN,
          Codecs.of(
              (summary, writer) ->
                  summary
                      .decidedEpochs()
                      .write(
                          summary
                              .epoch()
                              .write(
                                  writer
                                      .writeLong(summary.storeId())
                                      .writeLong(summary.highestToken()))
                              .writeVarLong(summary.acceptedNumber())),
              reader ->
                  new StoreSummary(
                      reader.readLong(),
                      reader.readLong(),
                      StoreEpoch.read(reader),
                      reader.getRemaining() == 0 ? 0 : reader.readVarLong(),
                      DecidedEpochs.read(reader))));

  private record Binding<I, O>(Effect<I, O> effect, EffectHandler<I, O> handler) {
    @Nullable CompletionStage<?> execute(
        byte[] encodedInput, Consumer<EffectResult> callback, Consumer<Throwable> failureObserver) {
      EffectResult result;
      try {
        I input = Codecs.fromBytes(effect.inputCodec(), encodedInput);
        if (handler instanceof AsyncEffectHandler<I, O> async) {
          CompletionStage<O> stage = async.start(input);
          stage.whenComplete(
              (output, failure) -> callback.accept(createResult(output, failure, failureObserver)));
          return stage;
        }
        result = createResult(handler.handle(input), null, failureObserver);
      } catch (Throwable failure) {
        failureObserver.accept(failure);
        result = EffectResult.ofFailure(FailureText.describe(failure));
      }
      callback.accept(result);
      return null;
    }

    private EffectResult createResult(
        O output, @Nullable Throwable failure, Consumer<Throwable> failureObserver) {
      if (failure != null) {
        boolean isWrapped = failure instanceof CompletionException && failure.getCause() != null;
        Throwable cause = isWrapped ? failure.getCause() : failure;
        failureObserver.accept(cause);
        return EffectResult.ofFailure(FailureText.describe(cause));
      }
      try {
        return new EffectResult(true, Codecs.toBytes(effect.outputCodec(), output));
      } catch (Throwable codecFailure) {
        return EffectResult.ofFailure(FailureText.describe(codecFailure));
      }
    }
  }

  /**
   * Presents a batch as one call. Its input lists the encoded inputs, and its output each one's
   * {@link EffectResult#encode}.
   */
  @SuppressWarnings("unchecked") // A partial batch has results of the handler's output type.
  private static <I, O> Binding<?, ?> bindBatches(
      Effect<I, O> effect, BatchEffectHandler<I, O> handler) {
    EffectHandler<List<byte[]>, List<byte[]>> encodedHandler =
        inputs -> {
          List<O> outputs;
          String cause = "the handler returned null";
          try {
            outputs =
                handler.handle(
                    inputs.stream()
                        .map(input -> Codecs.fromBytes(effect.inputCodec(), input))
                        .toList());
          } catch (PartialBatchException partial) {
            outputs = (List<O>) partial.getResults();
            cause = FailureText.describe(partial.getCause());
          }
          EffectResult failure = EffectResult.ofFailure(cause);
          if (outputs.size() != inputs.size()) {
            throw new IllegalStateException(
                "the handler returned "
                    + outputs.size()
                    + " results for "
                    + inputs.size()
                    + " inputs");
          }
          return outputs.stream()
              .map(
                  output ->
                      output == null
                          ? failure
                          : new EffectResult(true, Codecs.toBytes(effect.outputCodec(), output)))
              .map(EffectResult::encode)
              .toList();
        };
    return new Binding<>(
        new Effect<>(
            effect.name(), BATCH_CODEC, BATCH_CODEC, effect.maxConcurrency(), effect.timeout()),
        encodedHandler);
  }

  final class Builder implements ApplicationBuilder {
    @Override
    public ApplicationBuilder addKind(ActorKind<?, ?> kind) {
      if (tryRegisterKind(kind) && kind.factory() instanceof Application parts) {
        parts.configure(this);
      }
      return this;
    }

    /** Returns false if the catalog has {@code kind} already. */
    boolean tryRegisterKind(ActorKind<?, ?> kind) {
      ActorKind<?, ?> existing = kinds.putIfAbsent(ActorKey.computeKindId(kind.name()), kind);
      if (existing != null && !existing.equals(kind)) {
        throw new IllegalArgumentException(
            "actor kind '"
                + kind.name()
                + "' has the same id as actor kind '"
                + existing.name()
                + "'; rename one of them");
      }
      if (existing == null) {
        addSharedType("the messages of kind '" + kind.name() + "'", kind.messageCodec());
        addSharedType("the replies of kind '" + kind.name() + "'", kind.replyCodec());
        if (kind.stateCodec() != null) {
          addSharedType("the moved state of kind '" + kind.name() + "'", kind.stateCodec());
        }
      }
      return existing == null;
    }

    @Override
    public ApplicationBuilder addSharedType(String name, Codec<?> codec) {
      if (codec instanceof Schema.Provider provider) {
        schemas.put(name, provider.getSchema());
      }
      return this;
    }

    @Override
    public ApplicationBuilder setVersion(String version) {
      versions.add(version);
      return this;
    }

    @Override
    public <I, O> ApplicationBuilder addEffect(Effect<I, O> effect, EffectHandler<I, O> handler) {
      bindings.put(effect.name(), new Binding<>(effect, handler));
      return this;
    }

    @Override
    public <I, O> ApplicationBuilder addBatchEffect(
        Effect<I, O> effect, BatchEffectHandler<I, O> handler) {
      bindings.put(effect.name(), bindBatches(effect, handler));
      return this;
    }

    @Override
    public ApplicationBuilder addService(Service service) {
      if (!services.contains(service)) {
        services.add(service);
      }
      return this;
    }

    @Override
    public ApplicationBuilder addDeadLetterHandler(BiConsumer<ActorSystem, DeadLetter> handler) {
      deadLetterHandlers.add(handler);
      return this;
    }

    @Override
    public ApplicationBuilder setFencedStore(FencedStore store) {
      fencedStores.addStore(store);
      return addEffect(INSPECT_STORE, fencedStores::inspectStores);
    }

    @Override
    public ApplicationBuilder addStopHandler(
        ActorKind<?, ?> kind, BiConsumer<ActorSystem, ActorRef<?, ?>> handler) {
      stopHandlers.merge(kind.name(), handler, BiConsumer::andThen);
      return this;
    }

    @Override
    public ApplicationBuilder addStartTask(Consumer<ActorSystem> task) {
      startTasks.add(task);
      return this;
    }
  }

  private final Int2ObjectOpenHashMap<ActorKind<?, ?>> kinds = new Int2ObjectOpenHashMap<>();
  private final Map<String, Binding<?, ?>> bindings = new TreeMap<>();
  private final Map<String, BiConsumer<ActorSystem, ActorRef<?, ?>>> stopHandlers = new TreeMap<>();
  private final List<Consumer<ActorSystem>> startTasks = new ArrayList<>();

  private final List<BiConsumer<ActorSystem, DeadLetter>> deadLetterHandlers = new ArrayList<>();
  private final Map<String, Schema> schemas = new TreeMap<>();
  private final List<String> versions = new ArrayList<>();
  private final List<Service> services = new ArrayList<>();
  public final FencedStores fencedStores = new FencedStores();
  final List<ActorKind<?, ?>> perCoreKinds = new ArrayList<>();
  private StoreGuard storeGuard = (store, isInspection) -> {};
  private Consumer<Throwable> failureObserver = failure -> {};

  ApplicationCatalog() {}

  /** Configures the applications in order, so a later one can replace an effect handler. */
  public static ApplicationCatalog of(List<? extends Application> applications) {
    ApplicationCatalog catalog = new ApplicationCatalog();
    Builder builder = catalog.new Builder();
    applications.forEach(application -> application.configure(builder));
    return catalog;
  }

  /** Returns what a node with this catalog and {@code roles} advertises. */
  public MemberProfile createProfile(List<String> roles) {
    return createProfile(roles, Core.SINGLE);
  }

  /** Only the first core hosts the kinds that rely on one thread in the process. */
  public MemberProfile createProfile(List<String> roles, Core core) {
    return MemberProfile.of(
            kinds.values().stream()
                .filter(
                    kind -> core.index() == 0 || kind.isParallel() || perCoreKinds.contains(kind))
                .map(ActorKind::name)
                .toList(),
            getVersion(),
            roles,
            hasStore())
        .withCore(core);
  }

  /** Returns the versions that the applications have set, or an empty string. */
  public String getVersion() {
    return String.join("+", versions);
  }

  /**
   * Runs an effect's handler on the calling thread, which must not be a node's event loop. {@code
   * callback} runs once; for an asynchronous handler, it may run later and on any thread. The
   * result is such a handler's stage, and otherwise null.
   */
  public @Nullable CompletionStage<?> executeEffect(
      String name, byte[] input, Consumer<EffectResult> callback) {
    if (!name.startsWith(STORE_EFFECT_PREFIX) || !hasStore()) {
      return getBinding(name).execute(input, callback, failureObserver);
    }
    boolean isInspection = name.equals(INSPECT_STORE.name());
    Consumer<EffectResult> recordingCallback =
        result -> {
          storeGuard.recordResult(result, isInspection);
          callback.accept(result);
        };
    try {
      storeGuard.checkStore(fencedStores, isInspection);
    } catch (Throwable failure) {
      recordingCallback.accept(EffectResult.ofFailure(FailureText.describe(failure)));
      return null;
    }
    return getBinding(name).execute(input, recordingCallback, failureObserver);
  }

  public @Nullable FencedStore findStore() {
    return hasStore() ? fencedStores : null;
  }

  /** Must be called before the first effect. */
  public void setStoreGuard(StoreGuard guard) {
    storeGuard = guard;
  }

  /** Sets what sees each failure of an effect's handler. Must precede the first effect. */
  public void setFailureObserver(Consumer<Throwable> observer) {
    failureObserver = observer;
  }

  /** Returns what the members must agree on; a real node has started its services before. */
  public List<Contract> createContracts() {
    List<Contract> contracts = new ArrayList<>();
    schemas.forEach(
        (name, schema) ->
            contracts.add(new Contract(name, true, schema.withoutConstants().toBytes())));
    for (Service service : services) {
      new TreeMap<>(service.getSharedValues())
          .forEach(
              (name, value) ->
                  contracts.add(new Contract(name, false, value.getBytes(StandardCharsets.UTF_8))));
    }
    for (Contract contract : contracts) {
      if (contract.content().length > Contract.MAX_LENGTH) {
        throw new IllegalArgumentException(
            "the schema or value of "
                + contract.name()
                + " exceeds "
                + Contract.MAX_LENGTH
                + " bytes");
      }
    }
    return contracts;
  }

  /** Returns the name under which a durable kind shares the type of its state. */
  public static String describeDurableState(String kindName) {
    return "the durable state of kind '" + kindName + "'";
  }

  /** Returns the schemas of the durable kinds' states by the kinds' names. */
  public Map<String, Schema> listDurableSchemas() {
    Map<String, Schema> durableSchemas = new TreeMap<>();
    for (ActorKind<?, ?> kind : getKinds()) {
      durableSchemas.computeIfAbsent(kind.name(), name -> schemas.get(describeDurableState(name)));
    }
    return durableSchemas;
  }

  /** Returns the kinds in the order of their names. */
  public List<ActorKind<?, ?>> getKinds() {
    return kinds.values().stream().sorted(Comparator.comparing(ActorKind::name)).toList();
  }

  public static boolean isReplicated(ActorKind<?, ?> kind) {
    return kind.factory() instanceof ReplicaEffects.Factory factory && factory.isReplicated();
  }

  public static boolean isDurable(ActorKind<?, ?> kind) {
    return kind.factory() instanceof ReplicaEffects.Factory factory && factory.isDurable();
  }

  public static boolean isRestarted(ActorKind<?, ?> kind) {
    return kind.factory() instanceof ReplicaEffects.Factory factory && factory.isRestarted();
  }

  public List<String> listReplicatedKindNames() {
    return getKinds().stream()
        .filter(ApplicationCatalog::isReplicated)
        .map(ActorKind::name)
        .toList();
  }

  public List<Effect<?, ?>> getEffects() {
    return bindings.values().stream().<Effect<?, ?>>map(Binding::effect).toList();
  }

  public boolean isAsyncEffect(String name) {
    return getBinding(name).handler() instanceof AsyncEffectHandler;
  }

  /** Returns whether {@link #executeEffect} takes and gives values in {@link #BATCH_CODEC}. */
  public boolean isBatchEffect(String name) {
    return getBinding(name).effect().inputCodec() == BATCH_CODEC;
  }

  public boolean hasStore() {
    return bindings.containsKey(INSPECT_STORE.name());
  }

  public @Nullable BiConsumer<ActorSystem, ActorRef<?, ?>> findStopHandler(String kindName) {
    return stopHandlers.get(kindName);
  }

  public List<Consumer<ActorSystem>> getStartTasks() {
    return List.copyOf(startTasks);
  }

  public List<BiConsumer<ActorSystem, DeadLetter>> getDeadLetterHandlers() {
    return List.copyOf(deadLetterHandlers);
  }

  public List<Service> getServices() {
    return List.copyOf(services);
  }

  private Binding<?, ?> getBinding(String name) {
    return Objects.requireNonNull(bindings.get(name), name);
  }
}
