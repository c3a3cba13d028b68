package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Writes the gateway's JSON messages. A fencing token is a decimal string, because it exceeds the
 * integers of JavaScript. A value that Jackson cannot write is an {@link UncheckedIOException}.
 */
public final class MessageWriter {
  private interface Fields {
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
          generator.writeStringField("op", "result");
          if (id != ClientMessage.NO_ID) {
            generator.writeNumberField("id", id);
          }
          writeResultFields(generator, result);
        });
  }

  /** Returns the message with one published state. */
  public static byte[] writeUpdate(String actor, long fencingToken, long sequence, Object value) {
    return writeObject(
        generator -> {
          generator.writeStringField("op", "update");
          generator.writeStringField("actor", actor);
          writeFencingToken(generator, fencingToken);
          generator.writeNumberField("sequence", sequence);
          generator.writeObjectField("value", value);
        });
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

  private static void writeResultFields(JsonGenerator generator, Result result) throws IOException {
    if (result instanceof Result.Ok ok) {
      generator.writeStringField("outcome", "ok");
      if (ok.fencingToken() != 0) {
        writeFencingToken(generator, ok.fencingToken());
      }
      if (ok.value() != null) {
        generator.writeObjectField("value", ok.value());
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
    generator.writeStringField("fencing_token", Long.toString(token));
  }

  private static byte[] writeObject(Fields fields) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(0);
    try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
      generator.writeStartObject();
      fields.writeTo(generator);
      generator.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }
}
