package io.kinetra.client;

import io.kinetra.client.InputChannel.Input;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import io.kinetra.protocol.Status;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A client's watches, subscriptions and numbered inputs, which outlive its connections. */
final class Channels {
  /** Until the first WELCOME, the channels and the window have a gateway's default limits. */
  private static final GatewayFrame.Welcome INITIAL_LIMITS =
      new GatewayFrame.Welcome("", "", 0, Long.MAX_VALUE, 256, 1_024, 256 << 10, 0);

  private final Map<Long, Channel> channelsByNumber = new LinkedHashMap<>();
  private final Map<String, WatchChannel> watchesByActor = new HashMap<>();

  /** In the order of their last use. */
  private final Map<String, InputChannel> inputChannelsByActor =
      new LinkedHashMap<>(16, 0.75f, true);

  /** The input channels that wait for a slot at the gateway, the oldest first. */
  private final Set<InputChannel> heldChannels = new LinkedHashSet<>();

  /** Set while a gateway reads frames. */
  private @Nullable Socket socket;

  private final LongSupplier suspendedMillis;

  private GatewayFrame.Welcome limits = INITIAL_LIMITS;
  private @Nullable RawOutcome stopRefusal;
  private long nextNumber = 1;
  private int inputCount;
  private long inputSize;

  /** See {@link ClientCore.Environment#getSuspendedMillis}. */
  Channels(LongSupplier suspendedMillis) {
    this.suspendedMillis = suspendedMillis;
  }

  /** Opens the channel that {@code factory} makes for a number, and returns that number. */
  long addReceiver(LongFunction<ReceiverChannel> factory) {
    ReceiverChannel receiver = factory.apply(allocateNumber());
    RawOutcome refusal = stopRefusal != null ? stopRefusal : Outcomes.checkNames(receiver.actor);
    if (refusal == null
        && receiver instanceof WatchChannel watch
        && watchesByActor.putIfAbsent(watch.actor, watch) != null) {
      refusal =
          RawOutcome.createRefusal(
              Status.ALREADY_EXISTS, "this client already watches actor=" + watch.actor);
    }
    if (refusal != null) {
      receiver.reportRefusal(refusal);
    } else {
      channelsByNumber.put(receiver.number, receiver);
      sendFrame(receiver.createOpenFrame());
    }
    return receiver.number;
  }

  void cancelReceiver(long number) {
    if (channelsByNumber.get(number) instanceof ReceiverChannel receiver) {
      removeReceiver(receiver);
      sendFrame(new ClientFrame.Close(number));
    }
  }

  void addInput(String actor, Input input) {
    RawOutcome refusal = stopRefusal != null ? stopRefusal : checkInput(actor, input);
    if (refusal != null) {
      input.onOutcome().accept(refusal);
      return;
    }
    InputChannel channel = inputChannelsByActor.get(actor);
    if (channel == null) {
      channel = new InputChannel(nextNumber++, actor, this::releaseWindow);
      holdChannel(channel);
    }
    inputCount++;
    inputSize += input.body().length;
    channel.addInput(input);
    flushInputs(channel);
    admitHeldChannels();
  }

  /** Continues every channel on a new connection. */
  void resume(Socket newSocket, GatewayFrame.Welcome newLimits) {
    socket = newSocket;
    limits = newLimits;
    for (Channel channel : channelsByNumber.values()) {
      if (channel instanceof ReceiverChannel receiver) {
        sendFrame(receiver.createOpenFrame());
      }
    }
    inputChannelsByActor.values().forEach(this::flushInputs);
  }

  /** Sends nothing more on this connection, which may still deliver frames. */
  void suspend() {
    socket = null;
  }

  void detach() {
    suspend();
    channelsByNumber.values().forEach(Channel::detach);
  }

  /** Handles a frame of the channel {@code number}, unless that has ended. */
  void handleFrame(long number, GatewayFrame frame) {
    Channel channel = channelsByNumber.get(number);
    if (channel == null) {
      return;
    }
    if (frame instanceof GatewayFrame.Part part) {
      channel.parts.addBytes(part.bytes());
    } else if (channel instanceof ReceiverChannel receiver
        && frame instanceof GatewayFrame.Closed closed) {
      removeReceiver(receiver);
      receiver.reportRefusal(RawOutcome.createRefusal(closed.status(), closed.message()));
    } else {
      channel.handleFrame(frame);
      if (channel instanceof InputChannel inputs) {
        if (frame instanceof GatewayFrame.Outcome
            && !heldChannels.isEmpty()
            && inputs.hasOnlyWaitingInputs()) {
          yieldSlot(inputs);
        } else {
          flushInputs(inputs);
        }
        admitHeldChannels();
      }
    }
  }

  void handleReply(String actor, long fencingToken) {
    WatchChannel watch = watchesByActor.get(actor);
    if (watch != null) {
      watch.handleReply(fencingToken);
    }
  }

  void refuseExpired(long nowMillis) {
    if (inputCount > 0) {
      inputChannelsByActor.values().forEach(channel -> channel.refuseExpired(nowMillis));
      admitHeldChannels();
    }
  }

  /** Gives {@code refusal} to each receiver, to the unsent inputs, and to all later ones. */
  void stop(RawOutcome refusal) {
    stopRefusal = refusal;
    for (Channel channel : channelsByNumber.values()) {
      if (channel instanceof ReceiverChannel receiver) {
        receiver.reportRefusal(refusal);
      } else if (channel instanceof InputChannel inputs) {
        if (inputs.isIdle()) {
          endSession(inputs);
        }
        inputs.endInputs(refusal);
      }
    }
    suspend();
    channelsByNumber.clear();
    watchesByActor.clear();
    inputChannelsByActor.clear();
    heldChannels.clear();
  }

  private @Nullable RawOutcome checkInput(String actor, Input input) {
    RawOutcome refusal = Outcomes.checkNames(actor, input.method());
    if (refusal == null) {
      refusal = Outcomes.checkBodySize(input.body(), limits.maxBodySize());
    }
    boolean isWindowFull =
        inputCount >= limits.windowCount()
            || (inputCount > 0 && inputSize + input.body().length > limits.windowSize());
    return refusal == null && isWindowFull
        ? RawOutcome.createRefusal(Status.OVERLOADED, inputCount + " inputs are still unconfirmed")
        : refusal;
  }

  private void releaseWindow(Input input) {
    inputCount--;
    inputSize -= input.body().length;
  }

  private long allocateNumber() {
    boolean unused = tryFreeSlot();
    return nextNumber++;
  }

  private boolean hasFreeSlot() {
    return channelsByNumber.size() - heldChannels.size() < limits.maxChannelCount();
  }

  /** At the gateway's limit, this closes the idle input channel that was used least recently. */
  private boolean tryFreeSlot() {
    Iterator<InputChannel> candidates = inputChannelsByActor.values().iterator();
    while (!hasFreeSlot() && candidates.hasNext()) {
      InputChannel channel = candidates.next();
      if (channel.isIdle()) {
        candidates.remove();
        channelsByNumber.remove(channel.number);
        heldChannels.remove(channel);
        endSession(channel);
      }
    }
    return hasFreeSlot();
  }

  /** If receivers have all slots, none becomes idle, so the gateway gets the channel to refuse. */
  private void admitHeldChannels() {
    while (!heldChannels.isEmpty()
        && (tryFreeSlot() || heldChannels.size() == inputChannelsByActor.size())) {
      // Freeing a slot also drops the held channels whose inputs have expired.
      if (!heldChannels.isEmpty()) {
        InputChannel oldest = heldChannels.iterator().next();
        heldChannels.remove(oldest);
        flushInputs(oldest);
      }
    }
  }

  private void holdChannel(InputChannel channel) {
    heldChannels.add(channel);
    inputChannelsByActor.put(channel.actor, channel);
    channelsByNumber.put(channel.number, channel);
  }

  /** Closes {@code channel}, and queues its waiting inputs behind the held channels. */
  private void yieldSlot(InputChannel channel) {
    channelsByNumber.remove(channel.number);
    endSession(channel);
    holdChannel(channel.createSuccessor(nextNumber++));
  }

  private void endSession(InputChannel channel) {
    if (!channel.isClosed()) {
      sendFrame(new ClientFrame.Close(channel.number));
    }
  }

  private void removeReceiver(ReceiverChannel receiver) {
    channelsByNumber.remove(receiver.number);
    watchesByActor.remove(receiver.actor, receiver);
  }

  private void flushInputs(InputChannel channel) {
    if (socket != null && !heldChannels.contains(channel)) {
      channel.flushInputs(
          socket,
          Math.min(limits.maxBodySize(), limits.windowSize()),
          suspendedMillis.getAsLong(),
          !heldChannels.isEmpty());
    }
  }

  private void sendFrame(ClientFrame frame) {
    if (socket != null) {
      socket.sendFrame(frame);
    }
  }
}
