package io.kinetra.recording;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoException;
import com.esotericsoftware.kryo.Registration;
import com.esotericsoftware.kryo.Serializer;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.esotericsoftware.kryo.serializers.FieldSerializer;
import com.esotericsoftware.kryo.util.DefaultClassResolver;
import com.esotericsoftware.kryo.util.DefaultInstantiatorStrategy;
import com.esotericsoftware.kryo.util.MapReferenceResolver;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.core.control.lifecycle.ControlOutput;
import io.kinetra.core.event.CompositeEventSink;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objenesis.strategy.StdInstantiatorStrategy;

/**
 * Copies the control loop's object graph to bytes and back, so that protocol code needs no
 * serialization of its own. Only core classes and collections can appear in a snapshot, and the
 * loop's transport, output and event sink are replaced when it is read.
 */
public final class SnapshotCodec {
  private static final Pattern ALLOWED_CLASS =
      Pattern.compile(
          "\\[+[ZBCSIJFD]|(\\[+L)?(io\\.kinetra\\.core\\.[\\w.$]+|it\\.unimi\\.dsi\\.fastutil\\.[\\w.$]+"
              + "|java\\.lang\\.(Object|String|Long|Integer)"
              + "|java\\.util\\.(ArrayList|ArrayDeque|BitSet|TreeMap|TreeSet|PriorityQueue|List"
              + "|ImmutableCollections\\$\\w+|Collections\\$Empty\\w+));?");

  /** Constants that code may compare by identity, so they must come back as the same instances. */
  private static final List<Object> CONSTANTS =
      List.of(
          View.EMPTY, ClusterState.INITIAL, Int2IntMaps.EMPTY_MAP, Config.DEFAULT, EventSink.NONE);

  static {
    // Kryo's default field access uses sun.misc.Unsafe, about which JDK 25 prints a warning.
    System.setProperty("kryo.unsafe", "false");
  }

  private static final int WARM_UP_STEP_COUNT = 20;
  private static final long WARM_UP_STEP_NANOS = 100_000_000;

  private final Kryo kryo = new GraphKryo(null);

  SnapshotCodec() {}

  /**
   * Returns a codec that has already written a throwaway cluster of one node. Loading and
   * inspecting the classes takes far longer than a snapshot, so this must not run on a control
   * loop's thread.
   */
  public static SnapshotCodec createWarm() {
    SnapshotCodec codec = new SnapshotCodec();
    OutputEncoder ports = new OutputEncoder((type, payload) -> {});
    ControlLoop loop =
        new ControlLoop(
            new NodeIdentity(
                NodeAddress.ofIpv4(0, 1), 1, List.of(NodeAddress.ofIpv4(0, 1)), true, 1),
            Config.DEFAULT,
            new byte[0],
            ports,
            ports,
            ports,
            1);
    loop.handleCommand(1, new ControlCommand.Initialize());
    for (int step = 1; step <= WARM_UP_STEP_COUNT; step++) {
      loop.poll(step * WARM_UP_STEP_NANOS);
      codec.write(loop);
    }
    return codec;
  }

  /** Returns the state of {@code loop}, which must be between two inputs. */
  public byte[] write(ControlLoop loop) {
    Output output = new Output(64 << 10, -1);
    kryo.writeObject(output, loop);
    return output.toBytes();
  }

  /** Returns the bytes of one input of a loop. */
  byte[] writeValue(Object value) {
    Output output = new Output(128, -1);
    kryo.writeClassAndObject(output, value);
    return output.toBytes();
  }

  Object readValue(byte[] bytes) {
    return kryo.readClassAndObject(new Input(bytes));
  }

  /** Restores a loop that emits to {@code ports}; bad bytes cause a {@link KryoException}. */
  public static ControlLoop read(WireReader snapshot, OutputEncoder ports) {
    Input input = new Input(snapshot.getBuffer(), snapshot.getPosition(), snapshot.getRemaining());
    return new GraphKryo(ports).readObject(input, ControlLoop.class);
  }

  private static void requireAllowed(String className) {
    if (!ALLOWED_CLASS.matcher(className).matches()) {
      throw new KryoException("class=" + className + " is not allowed in a snapshot");
    }
  }

  private static final class GraphKryo extends Kryo {
    GraphKryo(@Nullable OutputEncoder ports) {
      super(new AllowListResolver(), new ConstantResolver());
      setRegistrationRequired(false);
      setOptimizedGenerics(false);
      setInstantiatorStrategy(new DefaultInstantiatorStrategy(new StdInstantiatorStrategy()));
      register(OutputEncoder.class, new StatelessSerializer<>(() -> ports));
      // A reader only points into the buffer of the last input, which may hold other traffic.
      register(WireReader.class, new StatelessSerializer<>(WireReader::new));
    }

    @Override
    @SuppressWarnings("rawtypes") // Kryo's signature.
    public Registration getRegistration(Class type) {
      return super.getRegistration(isPort(type) ? OutputEncoder.class : type);
    }

    @Override
    @SuppressWarnings("rawtypes") // Kryo's signature.
    public Serializer getDefaultSerializer(Class type) {
      if (type.isArray()
          || type.isRecord()
          || Enum.class.isAssignableFrom(type)
          || type.getName().startsWith("java.")) {
        return super.getDefaultSerializer(type);
      }
      // Copying a hash table field by field keeps its iteration order; reinsertion would not.
      FieldSerializer.FieldSerializerConfig config = new FieldSerializer.FieldSerializerConfig();
      config.setSerializeTransient(true);
      config.setIgnoreSyntheticFields(false);
      return new FieldSerializer<>(this, type, config);
    }

    private static boolean isPort(Class<?> type) {
      boolean isOutput =
          Transport.class.isAssignableFrom(type)
              || ControlOutput.class.isAssignableFrom(type)
              || EventSink.class.isAssignableFrom(type);
      return type == CompositeEventSink.class
          || (isOutput && !type.getName().startsWith("io.kinetra.core."));
    }
  }

  private static final class AllowListResolver extends DefaultClassResolver {
    @Override
    @SuppressWarnings("rawtypes") // Kryo's signature.
    protected void writeName(Output output, Class type, Registration registration) {
      if (classToNameId == null || !classToNameId.containsKey(type)) {
        requireAllowed(type.getName());
      }
      super.writeName(output, type, registration);
    }

    @Override
    protected Class<?> getTypeByName(String className) {
      requireAllowed(className);
      return super.getTypeByName(className);
    }
  }

  /** Gives {@link #CONSTANTS} the first reference ids, as if they had been written already. */
  private static final class ConstantResolver extends MapReferenceResolver {
    ConstantResolver() {
      reset();
    }

    @Override
    public void reset() {
      super.reset();
      for (Object constant : CONSTANTS) {
        addWrittenObject(constant);
        setReadObject(nextReadId(constant.getClass()), constant);
      }
    }
  }

  private static final class StatelessSerializer<T> extends Serializer<T> {
    private final Supplier<@Nullable T> factory;

    StatelessSerializer(Supplier<@Nullable T> factory) {
      this.factory = factory;
    }

    @Override
    public void write(Kryo kryo, Output output, T value) {}

    @Override
    public @Nullable T read(Kryo kryo, Input input, Class<? extends T> type) {
      return factory.get();
    }
  }
}
