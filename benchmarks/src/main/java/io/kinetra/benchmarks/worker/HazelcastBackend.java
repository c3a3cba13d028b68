package io.kinetra.benchmarks.worker;

import com.hazelcast.config.Config;
import com.hazelcast.config.InMemoryFormat;
import com.hazelcast.config.NetworkConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.EntryProcessor;
import com.hazelcast.map.IMap;
import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.IdentifiedDataSerializable;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A Hazelcast map in its cheapest form: values stay objects, and the serialization is written by
 * hand. It has backups only if the sessions have a state, and they run the entry processor, so no
 * state is sent.
 */
final class HazelcastBackend implements Backend {
  private static final int FACTORY_ID = 1;
  private static final int PROCESSOR_ID = 1;
  private static final int VALUE_ID = 2;
  private static final int BACKUP_COUNT = 2;

  private final WorkerSettings settings;
  private final @Nullable StateSettings state;
  private final Session session;
  private final LoadGenerator generator;
  private final HazelcastInstance member;
  private final IMap<String, Value> map;
  private final ScheduledExecutorService lane = Executors.newSingleThreadScheduledExecutor();

  private static final class Value implements IdentifiedDataSerializable {
    int counter;
    byte[] bytes = {};

    @Override
    public int getFactoryId() {
      return FACTORY_ID;
    }

    @Override
    public int getClassId() {
      return VALUE_ID;
    }

    @Override
    public void writeData(ObjectDataOutput output) throws IOException {
      output.writeInt(counter);
      output.writeByteArray(bytes);
    }

    @Override
    public void readData(ObjectDataInput input) throws IOException {
      counter = input.readInt();
      bytes = Objects.requireNonNull(input.readByteArray());
    }
  }

  @SuppressWarnings("serial") // Hazelcast serializes it through its factory.
  private final class Processor
      implements EntryProcessor<String, Value, long[]>, IdentifiedDataSerializable {
    private Request request;

    Processor(Request request) {
      this.request = request;
    }

    @Override
    public long[] process(Map.Entry<String, Value> entry) {
      Value previous = entry.getValue();
      Value next = new Value();
      next.counter = previous == null ? 1 : previous.counter + 1;
      if (state != null) {
        next.bytes =
            state.applyChange(
                previous == null ? DurableSessions.createInitialBytes(state) : previous.bytes,
                next.counter);
      }
      entry.setValue(next);
      Response response =
          session.handleRequest(Session.parseNameIndex(entry.getKey()), next.counter, request);
      return new long[] {response.digest(), response.counter(), response.host()};
    }

    @Override
    public int getFactoryId() {
      return FACTORY_ID;
    }

    @Override
    public int getClassId() {
      return PROCESSOR_ID;
    }

    @Override
    public void writeData(ObjectDataOutput output) throws IOException {
      output.writeInt(request.nameIndex());
      output.writeLong(request.tag());
      output.writeByteArray(request.payload());
    }

    @Override
    public void readData(ObjectDataInput input) throws IOException {
      request =
          new Request(
              input.readInt(), input.readLong(), Objects.requireNonNull(input.readByteArray()));
    }
  }

  HazelcastBackend(WorkerSettings settings, Session session, LoadGenerator generator) {
    this.settings = settings;
    state = settings.state();
    this.session = session;
    this.generator = generator;
    member = Hazelcast.newHazelcastInstance(createConfig());
    map = member.getMap("sessions");
  }

  private Config createConfig() {
    Config config =
        new Config()
            .setClusterName("benchmark-" + settings.ports().get(0))
            .setLiteMember(!settings.isHost())
            .setProperty("hazelcast.phone.home.enabled", "false")
            .setProperty("hazelcast.socket.bind.any", "false");
    NetworkConfig network =
        config
            .getNetworkConfig()
            .setPort(settings.ports().get(settings.index()))
            .setPortAutoIncrement(false);
    network.getInterfaces().setEnabled(true).addInterface("127.0.0.1");
    network.getJoin().getMulticastConfig().setEnabled(false);
    network.getJoin().getAutoDetectionConfig().setEnabled(false);
    for (int port : settings.ports()) {
      network.getJoin().getTcpIpConfig().setEnabled(true).addMember("127.0.0.1:" + port);
    }
    Request empty = new Request(0, 0, new byte[0]);
    config
        .getSerializationConfig()
        .addDataSerializableFactory(
            FACTORY_ID, classId -> classId == VALUE_ID ? new Value() : new Processor(empty));
    config
        .getMapConfig("sessions")
        .setBackupCount(state == null ? 0 : BACKUP_COUNT)
        .setInMemoryFormat(InMemoryFormat.OBJECT)
        .setStatisticsEnabled(false);
    return config;
  }

  @Override
  public int getLaneCount() {
    return 1;
  }

  @Override
  public void awaitCluster() throws InterruptedException {
    while (member.getCluster().getMembers().size() < settings.ports().size()) {
      Thread.sleep(100);
    }
  }

  @Override
  public void execute(int laneIndex, Runnable task) {
    lane.execute(task);
  }

  @Override
  public void repeat(long periodNanos, BooleanSupplier task) {
    AtomicReference<@Nullable ScheduledFuture<?>> timer = new AtomicReference<>();
    lane.execute(
        () ->
            timer.set(
                // At a fixed rate, a late task would stay ahead of all replies.
                lane.scheduleWithFixedDelay(
                    () -> {
                      if (!task.getAsBoolean()) {
                        Objects.requireNonNull(timer.get()).cancel(false);
                      }
                    },
                    0,
                    periodNanos,
                    TimeUnit.NANOSECONDS)));
  }

  @Override
  public void send(int laneIndex, Request request) {
    map.submitToKey(Session.formatName(request.nameIndex()), new Processor(request))
        .whenCompleteAsync(
            (result, failure) -> {
              if (failure != null) {
                generator.handleFailure(0, /* isRefusal= */ false);
              } else {
                generator.handleResponse(
                    0,
                    new Response(
                        request.nameIndex(),
                        request.tag(),
                        (int) result[0],
                        (int) result[1],
                        (int) result[2]));
              }
            },
            lane);
  }
}
