package io.kinetra.benchmarks.clients;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Recorder;

/** Watches one match, sends it inputs, and records how late each tick ran and arrived. */
final class PlayerClient implements Clients.Client {
  /**
   * The lateness of ticks in their actor and at their clients, from the time at which they were
   * due.
   */
  record Lateness(Recorder inActor, Recorder atClient) {}

  /** The fields that are checked. A tree of each message would make the collector delay ticks. */
  static final class Message {
    public String op = "";
    public String actor = "";
    public Tick value = new Tick();
  }

  static final class Tick {
    public long tick;
    public long dueNanos;
    public long latenessNanos;
  }

  private static final ObjectReader MESSAGE_READER =
      new ObjectMapper()
          .readerFor(Message.class)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final String actor;
  private final String token;
  private final int playerIndex;
  private final int inputRate;
  private final Lateness lateness;
  private long lastTick;

  PlayerClient(String actor, String token, int playerIndex, int inputRate, Lateness lateness) {
    this.actor = actor;
    this.token = token;
    this.playerIndex = playerIndex;
    this.inputRate = inputRate;
    this.lateness = lateness;
  }

  @Override
  public void start(Channel channel) {
    Clients.writeFrame(channel, "{'op':'hello','token':'" + token + "'}");
    Clients.writeFrame(channel, "{'op':'watch','actor':'" + actor + "'}");
    if (inputRate > 0) {
      long periodNanos = TimeUnit.SECONDS.toNanos(1) / inputRate;
      var unused =
          channel
              .eventLoop()
              .scheduleAtFixedRate(
                  () -> sendInput(channel),
                  ThreadLocalRandom.current().nextLong(periodNanos),
                  periodNanos,
                  TimeUnit.NANOSECONDS);
    } else {
      sendInput(channel);
    }
  }

  private void sendInput(Channel channel) {
    int coordinate = ThreadLocalRandom.current().nextInt(1_000);
    Clients.writeFrame(
        channel,
        "{'op':'tell','actor':'"
            + actor
            + "','method':'move','body':{'playerIndex':"
            + playerIndex
            + ",'position':{'x':"
            + coordinate
            + ",'y':"
            + coordinate
            + "}}}");
    channel.flush();
  }

  @Override
  public void handleText(Channel channel, String text) throws IOException {
    long nowNanos = System.nanoTime();
    Message message = MESSAGE_READER.readValue(text);
    if (lastTick == 0 && message.op.equals("detached")) {
      return; // The watch came before the input that starts the match.
    }
    Tick state = message.value;
    if (state.tick <= lastTick || !message.actor.equals(actor)) {
      throw new IOException(
          "expected a tick of " + actor + " after " + lastTick + ", but received " + text);
    }
    lastTick = state.tick;
    lateness.inActor().recordValue(state.latenessNanos);
    lateness.atClient().recordValue(nowNanos - state.dueNanos);
  }
}
