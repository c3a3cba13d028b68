package io.kinetra.core.data;

import io.kinetra.api.Codec;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.View;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The current time, cluster state and shard table of the data loop, and its way to send messages.
 */
public final class DataPlane {
  private final LinkLayer links;
  private final EventSink events;
  private final LongSupplier clock;
  private final TimerQueue timers = new TimerQueue();
  private final WireWriter writer = new WireWriter();
  private final long maxMessageSize;
  private ClusterState state = ClusterState.INITIAL;
  private ShardTable shards = ShardTable.EMPTY;

  private long nowNanos;

  public DataPlane(
      Config config, LinkLayer links, EventSink events, LongSupplier clock, long nowNanos) {
    this.clock = clock;
    this.links = links;
    this.events = events;
    this.nowNanos = nowNanos;
    maxMessageSize = config.get(DataConfig.MAX_MESSAGE_SIZE);
  }

  public void setNowNanos(long nowNanos) {
    this.nowNanos = Math.max(this.nowNanos, nowNanos);
  }

  /** Reads the clock, because a handler or a pause may have taken any time since the last input. */
  public void refreshTime() {
    setNowNanos(clock.getAsLong());
  }

  /** Installs {@code next}, with a new shard table if its view differs. */
  public void setState(ClusterState next) {
    state = next;
    ShardTable previous = shards;
    if (!next.isMember()) {
      shards = ShardTable.EMPTY;

    } else if (next.view().getNumber() != previous.getView().getNumber()) {
      shards = previous.advanceTo(next.view());
    }
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public ClusterState getState() {
    return state;
  }

  /** Returns the current view, which is empty while this node is not a member. */
  public View getView() {
    return shards.getView();
  }

  public ShardTable getShards() {
    return shards;
  }

  public int getSelfSlot() {
    return state.selfSlot();
  }

  public boolean isLeased() {
    return state.isLeased(nowNanos);
  }

  public boolean isDraining() {
    return state.isMember() && state.view().isDraining(state.selfSlot());
  }

  public boolean isMarkedDead(int slot) {
    return !state.deadSlots().isEmpty() && state.deadSlots().contains(slot);
  }

  /** Returns whether the member in {@code slot} is marked dead or does not acknowledge. */
  public boolean isUnresponsive(int slot) {
    return links.isStalled(slot) || isMarkedDead(slot);
  }

  public LinkLayer getLinks() {
    return links;
  }

  public EventSink getEvents() {
    return events;
  }

  public TimerQueue getTimers() {
    return timers;
  }

  /** Returns the {@code host:port} of the member in {@code slot}. */
  public String getHostName(int slot) {
    return getView().getHostName(slot);
  }

  public Owner createOwner(int slot, int refutation, long token) {
    return new Owner(getHostName(slot), getView().getGeneration(slot), refutation, token);
  }

  /** Starts a message in the one shared buffer, discarding the previous message. */
  public WireWriter beginMessage(MessageType type) {
    writer.clear().writeByte(type.getCode());
    return type.isViewStamped() ? writer.writeVarLong(getView().getNumber()) : writer;
  }

  /** Returns the message that {@link #beginMessage} started. */
  public WireWriter getMessage() {
    return writer;
  }

  /** Queues the current message, which stays available for further sends. */
  public void sendMessage(int slot) {
    links.send(slot, writer.getBuffer(), 0, writer.getLength());
  }

  /**
   * Appends an application value to the current message; returns null, or why it cannot be sent.
   */
  public <T> @Nullable Refusal appendPayload(Codec<T> codec, T value) {
    int start = writer.getLength();
    try {
      codec.encode(value, writer);
    } catch (Throwable failure) {
      reportFailure("encoder", failure);
      return Refusal.MALFORMED;
    }
    return isOversized(writer.getLength() - start) ? Refusal.TOO_LARGE : null;
  }

  /** Decodes an application value; returns null if the codec fails. */
  public <T> @Nullable T tryDecode(Codec<T> codec, WireReader reader) {
    try {
      return codec.decode(reader);
    } catch (Throwable failure) {
      reportFailure("decoder", failure);
      return null;
    }
  }

  public boolean isOversized(int payloadLength) {
    return payloadLength > maxMessageSize;
  }

  /** Reports an exception from application code. Heap exhaustion is not one actor's failure. */
  public void reportFailure(String subject, Throwable failure) {
    if (failure instanceof OutOfMemoryError error) {
      throw error;
    }
    events.onApplicationFailure(nowNanos, subject, failure);
  }
}
