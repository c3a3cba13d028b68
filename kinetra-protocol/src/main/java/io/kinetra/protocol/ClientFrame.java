package io.kinetra.protocol;

/** A frame that a client sends. */
public sealed interface ClientFrame extends Frame {
  /**
   * The first frame. {@code stream} names the client, {@code epoch} counts its connections, and
   * {@code ticket} is that of its last welcome, or 0.
   */
  record Hello(long version, byte[] stream, long epoch, String token, String player, long ticket)
      implements ClientFrame {
    static final int TYPE = 0x01;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output
          .writeUint(version)
          .writeBytes(stream)
          .writeUint(epoch)
          .writeText(token)
          .writeText(player)
          .writeUint(ticket);
    }
  }

  /** Replaces the token of the connection. */
  record Token(String token) implements ClientFrame {
    static final int TYPE = 0x02;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeText(token);
    }
  }

  /** The W3C {@code traceparent} of the next request. */
  record Trace(String traceparent) implements ClientFrame {
    static final int TYPE = 0x0B;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeText(traceparent);
    }
  }

  /** Answers a ping with a reading of the monotonic clock that followed its arrival. */
  record Pong(long pingId, long clientMillis) implements ClientFrame {
    static final int TYPE = 0x03;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(pingId).writeUint(clientMillis);
    }
  }

  /** A message that is handled at most once. */
  record Request(long id, Operation operation, String actor, String method, byte[] body)
      implements ClientFrame {
    static final int TYPE = 0x04;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output
          .writeUint(id)
          .writeByte(operation.ordinal())
          .writeText(actor)
          .writeText(method)
          .writeRest(body);
    }
  }

  /** Opens a channel of updates; the token and the sequence are those of the last one, or 0. */
  record Watch(long channel, String actor, long fencingToken, long sequence)
      implements ClientFrame {
    static final int TYPE = 0x05;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeText(actor).writeLong(fencingToken).writeUint(sequence);
    }
  }

  /** Opens a channel of inputs, and resumes {@code session} unless that is empty. */
  record Begin(long channel, String actor, byte[] session, long firstUnconfirmed, long firstUnsent)
      implements ClientFrame {
    static final int TYPE = 0x06;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output
          .writeUint(channel)
          .writeText(actor)
          .writeBytes(session)
          .writeUint(firstUnconfirmed)
          .writeUint(firstUnsent);
    }
  }

  /** Opens a channel of events after {@code cursor}, or at {@code start} if that is empty. */
  record Subscribe(long channel, String actor, Start start, byte[] cursor) implements ClientFrame {
    static final int TYPE = 0x0A;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeText(actor).writeByte(start.ordinal()).writeBytes(cursor);
    }
  }

  /** The first event of a {@link Subscribe} without a cursor. */
  enum Start {
    NEXT,
    OLDEST
  }

  /** Ends a channel. */
  record Close(long channel) implements ClientFrame {
    static final int TYPE = 0x08;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel);
    }
  }

  /** Asks for a goodbye, which follows the results of the earlier requests. */
  record Leave() implements ClientFrame {
    static final int TYPE = 0x09;

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {}
  }

  /** What a {@link Request} does. */
  enum Operation {
    CALL,
    TELL,
    CREATE,
    LOOKUP
  }

  /**
   * A numbered message.
   *
   * @param confirmedDistance {@code sequence} less the first unconfirmed sequence of the channel
   * @param expiryMillis a time on the clock of the pongs, or {@link #NO_EXPIRY}
   */
  record Input(
      long channel,
      long sequence,
      long confirmedDistance,
      boolean isReplyExpected,
      long expiryMillis,
      String method,
      byte[] body)
      implements ClientFrame {
    public static final long NO_EXPIRY = -1;

    static final int TYPE = 0x07;
    private static final int REPLY_FLAG = 1;
    private static final int EXPIRY_FLAG = 2;

    private static Input readFields(FrameInput input) {
      long channel = input.readUint();
      long sequence = input.readUint();
      long confirmedDistance = input.readUint();
      int flags = input.readByte();
      if (flags > (REPLY_FLAG | EXPIRY_FLAG)) {
        throw new MalformedFrameException("flags=" + flags + " must be < 4");
      }
      long expiryMillis = (flags & EXPIRY_FLAG) == 0 ? NO_EXPIRY : input.readUint();
      return new Input(
          channel,
          sequence,
          confirmedDistance,
          (flags & REPLY_FLAG) != 0,
          expiryMillis,
          input.readText(),
          input.readRest());
    }

    @Override
    public int getType() {
      return TYPE;
    }

    @Override
    public void writeFields(FrameOutput output) {
      output.writeUint(channel).writeUint(sequence).writeUint(confirmedDistance);
      int replyFlag = isReplyExpected ? REPLY_FLAG : 0;
      if (expiryMillis == NO_EXPIRY) {
        output.writeByte(replyFlag);
      } else {
        output.writeByte(replyFlag | EXPIRY_FLAG).writeUint(expiryMillis);
      }
      output.writeText(method).writeRest(body);
    }
  }

  /** Reads the fields of a frame of {@code type}. */
  static ClientFrame read(int type, FrameInput input) {
    return switch (type) {
      case Hello.TYPE ->
          new Hello(
              input.readUint(),
              input.readBytes(),
              input.readUint(),
              input.readText(),
              input.readText(),
              input.readUint());
      case Token.TYPE -> new Token(input.readText());
      case Trace.TYPE -> new Trace(input.readText());
      case Pong.TYPE -> new Pong(input.readUint(), input.readUint());
      case Request.TYPE ->
          new Request(
              input.readUint(),
              input.readChoice("operation", Operation.values()),
              input.readText(),
              input.readText(),
              input.readRest());
      case Watch.TYPE ->
          new Watch(input.readUint(), input.readText(), input.readLong(), input.readUint());
      case Begin.TYPE ->
          new Begin(
              input.readUint(),
              input.readText(),
              input.readBytes(),
              input.readUint(),
              input.readUint());
      case Subscribe.TYPE ->
          new Subscribe(
              input.readUint(),
              input.readText(),
              input.readChoice("start", Start.values()),
              input.readBytes());
      case Close.TYPE -> new Close(input.readUint());
      case Leave.TYPE -> new Leave();
      case Input.TYPE -> Input.readFields(input);
      default -> throw new MalformedFrameException("type=" + type + " is no frame of a client");
    };
  }
}
