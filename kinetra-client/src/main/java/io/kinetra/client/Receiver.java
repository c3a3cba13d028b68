package io.kinetra.client;

import io.kinetra.protocol.Status;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Connects a watch or a subscription to its listener: it defers, decodes, and ends the callbacks.
 */
final class Receiver<T> implements ChannelHandle {
  private final ClientRuntime runtime;
  private final CallbackQueue callbacks;
  private final BooleanSupplier isClientClosed;
  private final BodyCodec<T> codec;
  private final Consumer<Outcome.Refused<?>> onRefused;
  private volatile boolean isClosed;

  /** Guarded by the core's lock. */
  private long number;

  Receiver(
      ClientRuntime runtime,
      CallbackQueue callbacks,
      BooleanSupplier isClientClosed,
      BodyCodec<T> codec,
      Consumer<Outcome.Refused<?>> onRefused) {
    this.runtime = runtime;
    this.callbacks = callbacks;
    this.isClientClosed = isClientClosed;
    this.codec = codec;
    this.onRefused = onRefused;
  }

  ChannelHandle openWatch(String actor, WatchListener<T> listener) {
    WatchListener<byte[]> rawListener =
        new WatchListener<>() {
          @Override
          public void onUpdate(Update<byte[]> update) {
            deferValue(
                update.value(),
                value ->
                    listener.onUpdate(
                        new Update<>(value, update.fencingToken(), update.sequence())));
          }

          @Override
          public void onDetached() {
            deferCallback(0, listener::onDetached);
          }

          @Override
          public void onRefused(Outcome.Refused<?> refusal) {
            deferCallback(0, () -> onRefused.accept(refusal));
          }
        };
    return openChannel(newNumber -> new WatchChannel(newNumber, actor, rawListener));
  }

  ChannelHandle openSubscription(String topic, TopicStart start, TopicListener<T> listener) {
    TopicListener<byte[]> rawListener =
        new TopicListener<>() {
          @Override
          public void onEvent(Event<byte[]> event) {
            deferValue(
                event.value(), value -> listener.onEvent(new Event<>(value, event.cursor())));
          }

          @Override
          public void onPosition(Position position) {
            deferCallback(0, () -> listener.onPosition(position));
          }

          @Override
          public void onRefused(Outcome.Refused<?> refusal) {
            deferCallback(0, () -> onRefused.accept(refusal));
          }
        };
    return openChannel(newNumber -> new EventChannel(newNumber, topic, start, rawListener));
  }

  @Override
  public void close() {
    isClosed = true;
    runtime.runOnCore(core -> core.getChannels().cancelReceiver(number));
  }

  private ChannelHandle openChannel(LongFunction<ReceiverChannel> factory) {
    runtime.runOnCore(core -> number = core.getChannels().addReceiver(factory));
    return this;
  }

  /** A body that cannot be decoded ends the channel, because skipping it would hide a gap. */
  private void deferValue(byte[] body, Consumer<T> onValue) {
    deferCallback(
        body.length,
        () -> {
          T value;
          try {
            value = codec.decode(body);
          } catch (IOException | RuntimeException e) {
            close();
            onRefused.accept(new Outcome.Refused<>(Status.MALFORMED, "a body is invalid: " + e));
            return;
          }
          onValue.accept(value);
        });
  }

  private void deferCallback(int bodySize, Runnable callback) {
    callbacks.addCallback(
        bodySize,
        () -> {
          if (!isClosed && !isClientClosed.getAsBoolean()) {
            callback.run();
          }
        });
  }
}
