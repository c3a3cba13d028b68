package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.kinetra.protocol.Frame;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the gateway's JSON messages. A fencing token is a decimal string, because it exceeds the
 * integers of JavaScript. A value that Jackson cannot write is an {@link UncheckedIOException}.
 */
public final class MessageWriter {
  private static final int MAX_RETAINED_LENGTH = 64 << 10;
  private static final ThreadLocal<@Nullable Output> IDLE_OUTPUT = new ThreadLocal<>();

  // The texts of every reply are encoded once.
  private static final SerializedString OP = new SerializedString("op");
  private static final SerializedString RESULT = new SerializedString("result");
  private static final SerializedString ID = new SerializedString("id");
  private static final SerializedString OUTCOME = new SerializedString("outcome");
  private static final SerializedString OK = new SerializedString("ok");
  private static final SerializedString FENCING_TOKEN = new SerializedString("fencing_token");
  private static final SerializedString VALUE = new SerializedString("value");

  private interface Content {
    void writeTo(JsonGenerator generator) throws IOException;
  }

  private MessageWriter() {}

  /** Returns the body of an HTTP response. */
  public static byte[] writeResult(Result result) {
    return writeObject(generator -> writeResultFields(generator, result));
  }

  /** Returns the WebSocket message that ends the request with {@code id}. */
  public static byte[] writeResult(long id, Result result) {
    return writeObject(
        generator -> {
          generator.writeFieldName(OP);
          generator.writeString(RESULT);
          if (id != ClientMessage.NO_ID) {
            generator.writeFieldName(ID);
            generator.writeNumber(id);
          }
          writeResultFields(generator, result);
        });
  }

  /** Returns the message with one published state, or null if it exceeds {@code maxLength}. */
  public static byte @Nullable [] tryWriteUpdate(
      String actor, long fencingToken, long sequence, Object value, int maxLength) {
    return tryWriteValue(
        generator -> {
          generator.writeStartObject();
          generator.writeStringField("op", "update");
          generator.writeStringField("actor", actor);
          writeFencingToken(generator, fencingToken);
          generator.writeNumberField("sequence", sequence);
          generator.writeFieldName(VALUE);
          generator.writeObject(value);
          generator.writeEndObject();
        },
        maxLength);
  }

  /** Returns the message that says that a watch has no activation at the moment. */
  public static byte[] writeDetached(String actor) {
    return writeObject(
        generator -> {
          generator.writeStringField("op", "detached");
          generator.writeStringField("actor", actor);
        });
  }

  /** Returns the message that says that the gateway has ended a watch for good. */
  public static byte[] writeWatchEnded(String actor, Result.Refused refusal) {
    return writeObject(
        generator -> {
          generator.writeStringField("op", "ended");
          generator.writeStringField("actor", actor);
          writeResultFields(generator, refusal);
        });
  }

  /** Returns the message that names the gateways to which a client can now fail over. */
  public static byte[] writeGateways(List<String> otherUrls) {
    return writeObject(
        generator -> {
          generator.writeStringField("op", "gateways");
          generator.writeObjectField("other_gateways", otherUrls);
        });
  }

  /**
   * Returns the message after the last result, with the number of messages without an id that were
   * read.
   */
  public static byte[] writeClosing(long tellCount, boolean doUpdatesFollow) {
    return writeObject(
        generator -> {
          generator.writeStringField("op", "closing");
          generator.writeNumberField("tell_count", tellCount);
          if (doUpdatesFollow) {
            generator.writeBooleanField("updates_follow", true);
          }
        });
  }

  private static void writeResultFields(JsonGenerator generator, Result result) throws IOException {
    if (result instanceof Result.Ok ok) {
      generator.writeFieldName(OUTCOME);
      generator.writeString(OK);
      if (ok.fencingToken() != 0) {
        writeFencingToken(generator, ok.fencingToken());
      }
      if (ok.value() != null) {
        generator.writeFieldName(VALUE);
        generator.writeObject(ok.value());
      }
    } else if (result instanceof Result.Refused refused) {
      generator.writeStringField("outcome", "refused");
      generator.writeStringField("reason", refused.reason().getWireName());
      generator.writeStringField("message", refused.message());
    } else if (result instanceof Result.Unknown unknown) {
      generator.writeStringField("outcome", "unknown");
      generator.writeStringField("message", unknown.message());
    }
  }

  private static void writeFencingToken(JsonGenerator generator, long token) throws IOException {
    generator.writeFieldName(FENCING_TOKEN);
    generator.writeString(Long.toString(token));
  }

  /** Returns a reply or an update as the body of a binary frame. */
  public static byte[] writeBody(@Nullable Object value) {
    return Objects.requireNonNull(tryWriteBody(value, Integer.MAX_VALUE));
  }

  /** Like {@link #writeBody}, but returns null as soon as the body exceeds {@code maxLength}. */
  public static byte @Nullable [] tryWriteBody(@Nullable Object value, int maxLength) {
    byte[] body =
        value instanceof BinaryValue binary
            ? binary.bytes()
            : tryWriteValue(generator -> generator.writeObject(value), maxLength);
    if (body == null || body.length > maxLength) {
      return null;
    }
    if (body.length > Frame.MAX_BODY_LENGTH) {
      throw new IllegalArgumentException(
          "body length=" + body.length + " must be <= " + Frame.MAX_BODY_LENGTH);
    }
    return body;
  }

  private static byte[] writeObject(Content fields) {
    return writeValue(
        generator -> {
          generator.writeStartObject();
          fields.writeTo(generator);
          generator.writeEndObject();
        });
  }

  private static byte[] writeValue(Content value) {
    return Objects.requireNonNull(tryWriteValue(value, Integer.MAX_VALUE));
  }

  private static byte @Nullable [] tryWriteValue(Content value, int maxLength) {
    // After a failure the generator is in the middle of an object, so it is not put back.
    Output output = IDLE_OUTPUT.get();
    IDLE_OUTPUT.set(null);
    try {
      output = output == null ? new Output() : output;
      output.bytes.maxLength = maxLength;
      value.writeTo(output.generator);
      output.generator.flush();
      byte[] message = output.bytes.content.toByteArray();
      output.bytes.content.reset();
      IDLE_OUTPUT.set(message.length <= MAX_RETAINED_LENGTH ? output : null);
      return message;
    } catch (IOException e) {
      if (output != null && output.bytes.isOverLimit) {
        return null;
      }
      throw new UncheckedIOException(e);
    }
  }

  /** A buffer that refuses to grow beyond its limit. */
  private static final class LimitedBuffer extends OutputStream {
    final ByteArrayOutputStream content = new ByteArrayOutputStream();
    int maxLength;
    boolean isOverLimit;

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (length > maxLength - content.size()) {
        isOverLimit = true;
        throw new IOException("the message exceeds maxLength=" + maxLength);
      }
      content.write(bytes, offset, length);
    }
  }

  /** A generator that one thread uses for message after message. */
  private static final class Output {
    final LimitedBuffer bytes = new LimitedBuffer();
    final JsonGenerator generator;

    Output() throws IOException {
      generator = Json.MAPPER.createGenerator(bytes).setRootValueSeparator(null);
    }
  }
}
