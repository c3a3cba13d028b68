package io.kinetra.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A frame that a gateway sends. */
public sealed interface GatewayFrame extends Frame {
  /** A frame that belongs to one channel. */
  interface OfChannel {
    long channel();
  }

  /** Accepts a hello. {@code url} is the public URL of this gateway, or empty. */
  record Welcome(
      String caller,
      String url,
      long pingMillis,
      long maxBodySize,
      long maxChannelCount,
      long windowCount,
      long windowSize,
      long ticket)
      implements GatewayFrame {
    static final int TYPE = 0x41;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output
          .writeText(caller)
          .writeText(url)
          .writeUint(pingMillis)
          .writeUint(maxBodySize)
          .writeUint(maxChannelCount)
          .writeUint(windowCount)
          .writeUint(windowSize)
          .writeUint(ticket);
    }
  }

  /** Asks for a pong. */
  record Ping(long pingId) implements GatewayFrame {
    static final int TYPE = 0x43;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(pingId);
    }
  }

  /** Ends a request. {@code body} is the reply, or a message unless the status is OK. */
  record Result(long id, Status status, long fencingToken, byte[] body) implements GatewayFrame {
    static final int TYPE = 0x44;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(id).writeByte(status.getCode()).writeLong(fencingToken).writeRest(body);
    }
  }

  /** A whole update. */
  record State(long channel, long fencingToken, long sequence, byte[] body)
      implements GatewayFrame, OfChannel {
    static final int TYPE = 0x45;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeLong(fencingToken).writeUint(sequence).writeRest(body);
    }
  }

  /** An update as edits of the last one on this channel and connection. */
  record Delta(long channel, long sequenceStep, byte[] edits) implements GatewayFrame, OfChannel {
    static final int TYPE = 0x46;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeUint(sequenceStep).writeRest(edits);
    }
  }

  /** The watched actor has no activation at the moment. */
  record Detached(long channel) implements GatewayFrame, OfChannel {
    static final int TYPE = 0x47;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel);
    }
  }

  /** The session that the inputs of a channel belong to. */
  record Session(long channel, byte[] session) implements GatewayFrame, OfChannel {
    static final int TYPE = 0x48;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeBytes(session);
    }
  }

  /** Ends the input {@code sequence}, and every earlier unconfirmed one as OK. */
  record Outcome(long channel, long sequence, Status status, byte[] body)
      implements GatewayFrame, OfChannel {
    static final int TYPE = 0x49;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeUint(sequence).writeByte(status.getCode()).writeRest(body);
    }
  }

  /** Ends a channel. Its inputs from {@code firstUnapplied} on were certainly not applied. */
  record Closed(long channel, Status status, long firstUnapplied, String message)
      implements GatewayFrame, OfChannel {
    static final int TYPE = 0x4A;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output
          .writeUint(channel)
          .writeByte(status.getCode())
          .writeUint(firstUnapplied)
          .writeText(message);
    }
  }

  /** Leading bytes of the next body on {@code channel}; the channel of results is 0. */
  record Part(long channel, byte[] bytes) implements GatewayFrame, OfChannel {
    static final int TYPE = 0x4B;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeRest(bytes);
    }
  }

  /** Where a subscription continues; with {@code isGap}, events before it were missed. */
  record Position(long channel, boolean isGap, byte[] cursor) implements GatewayFrame, OfChannel {
    static final int TYPE = 0x4E;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeByte(isGap ? 1 : 0).writeBytes(cursor);
    }
  }

  /** The next event of a subscription, and the cursor that follows it. */
  record Event(long channel, byte[] cursor, byte[] body) implements GatewayFrame, OfChannel {
    static final int TYPE = 0x4F;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeBytes(cursor).writeRest(body);
    }
  }

  /** Asks for a new token. */
  record Renew() implements GatewayFrame {
    static final int TYPE = 0x4C;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {}
  }

  /** Precedes a {@link Goodbye} with {@code unavailable}, if accepted tells may be lost. */
  record Unconfirmed() implements GatewayFrame {
    static final int TYPE = 0x50;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {}
  }

  /** The last frame. */
  record Goodbye(Status status, Action action, long delayMillis, String message)
      implements GatewayFrame {
    static final int TYPE = 0x4D;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output
          .writeByte(status.getCode())
          .writeByte(action.ordinal())
          .writeUint(delayMillis)
          .writeText(message);
    }
  }

  /** What a client does after a {@link Goodbye}. */
  enum Action {
    STOP,
    RECONNECT,
    RECONNECT_WITH_NEW_TOKEN
  }

  /** The other gateways, in the order in which to try them. */
  record Gateways(List<String> urls) implements GatewayFrame {
    static final int TYPE = 0x42;

    private static Gateways readFields(FrameInput input) {
      List<String> urls = new ArrayList<>();
      while (input.hasField()) {
        urls.add(input.readText());
      }
      return new Gateways(List.copyOf(urls));
    }

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      urls.forEach(output::writeText);
    }
  }

  /** Reads the fields of a frame of {@code type}. */
  static @Nullable GatewayFrame read(int type, FrameInput input) {
    return switch (type) {
      case Welcome.TYPE ->
          new Welcome(
              input.readText(),
              input.readText(),
              input.readUint(),
              input.readUint(),
              input.readUint(),
              input.readUint(),
              input.readUint(),
              input.readUint());
      case Ping.TYPE -> new Ping(input.readUint());
      case Result.TYPE ->
          new Result(input.readUint(), input.readStatus(), input.readLong(), input.readRest());
      case State.TYPE ->
          new State(input.readUint(), input.readLong(), input.readUint(), input.readRest());
      case Delta.TYPE -> new Delta(input.readUint(), input.readUint(), input.readRest());
      case Detached.TYPE -> new Detached(input.readUint());
      case Session.TYPE -> new Session(input.readUint(), input.readBytes());
      case Outcome.TYPE ->
          new Outcome(input.readUint(), input.readUint(), input.readStatus(), input.readRest());
      case Closed.TYPE ->
          new Closed(input.readUint(), input.readStatus(), input.readUint(), input.readText());
      case Part.TYPE -> new Part(input.readUint(), input.readRest());
      case Position.TYPE ->
          new Position(
              input.readUint(),
              input.readChoice("is_gap", new Boolean[] {false, true}),
              input.readBytes());
      case Event.TYPE -> new Event(input.readUint(), input.readBytes(), input.readRest());
      case Renew.TYPE -> new Renew();
      case Unconfirmed.TYPE -> new Unconfirmed();
      case Goodbye.TYPE ->
          new Goodbye(
              input.readStatus(),
              input.readChoice("action", Action.values()),
              input.readUint(),
              input.readText());
      case Gateways.TYPE -> Gateways.readFields(input);
      default -> null;
    };
  }
}
