package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.List;

/**
 * One WebSocket message from a client. An absent text field is empty; unknown fields are ignored.
 */
public final class ClientMessage {
  /** The id of a message that wants no result unless it is refused. */
  public static final long NO_ID = -1;

  private static final int MAX_STREAM_LENGTH = 64;

  private static final List<String> FIELD_NAMES =
      List.of(
          "id",
          "op",
          "actor",
          "method",
          "body",
          "token",
          "player",
          "watch_gateways",
          "accept_parts",
          "count_tells",
          "stream",
          "epoch",
          "ticket");

  private int seenFields;
  private long id = NO_ID;
  private int epoch;
  private long ticket;
  private String stream = "";
  private String operation = "";
  private String actor = "";
  private String method = "";
  private String token = "";
  private String player = "";
  private boolean watchesGateways;
  private boolean acceptsParts;
  private boolean countsTells;
  private Payload body = Payload.EMPTY;

  /** Reads {@code json}. After a {@link RefusedException}, the fields before the error are set. */
  public void read(byte[] json) {
    // Jackson would decode UTF-16 too, but then it has no byte offsets for the body.
    if (json.length < 2 || json[0] <= 0 || json[1] == 0) {
      throw new RefusedException(Reason.MALFORMED, "a message must be one JSON object in UTF-8");
    }
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      // The detector builds a hash set per object. The body gets it when it is read.
      parser.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      while (isObject && parser.nextToken() == JsonToken.FIELD_NAME) {
        readField(parser, json);
      }
      if (!isObject || parser.nextToken() != null) {
        throw new RefusedException(Reason.MALFORMED, "a message must be one JSON object");
      }
    } catch (IOException e) {
      throw JsonErrors.convertFailure(e);
    }
  }

  private void readField(JsonParser parser, byte[] json) throws IOException {
    String name = parser.currentName();
    int fieldIndex = FIELD_NAMES.indexOf(name);
    if (fieldIndex >= 0) {
      if ((seenFields & 1 << fieldIndex) != 0) {
        throw new RefusedException(Reason.MALFORMED, "the field " + name + " occurs twice");
      }
      seenFields |= 1 << fieldIndex;
    }
    parser.nextToken();
    switch (name) {
      case "id" -> id = readNonNegative(parser);
      case "stream" -> stream = readStream(parser);
      case "epoch" -> epoch = readEpoch(parser);
      case "ticket" -> ticket = readNonNegative(parser);
      case "op" -> operation = readText(parser);
      case "actor" -> actor = readText(parser);
      case "method" -> method = readText(parser);
      case "token" -> token = readText(parser);
      case "player" -> player = readText(parser);
      case "watch_gateways" -> watchesGateways = readBoolean(parser);
      case "accept_parts" -> acceptsParts = readBoolean(parser);
      case "count_tells" -> countsTells = readBoolean(parser);
      case "body" -> {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        body =
            new Payload(
                json,
                start,
                (int) parser.currentLocation().getByteOffset() - start,
                /* isJson= */ true);
      }
      default -> parser.skipChildren();
    }
  }

  private static long readNonNegative(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT || parser.getLongValue() < 0) {
      throw new RefusedException(
          Reason.MALFORMED, parser.currentName() + " must be a non-negative integer");
    }
    return parser.getLongValue();
  }

  private static int readEpoch(JsonParser parser) throws IOException {
    if (readNonNegative(parser) > Integer.MAX_VALUE) {
      throw new RefusedException(Reason.MALFORMED, "epoch must be below 2^31");
    }
    return parser.getIntValue();
  }

  private static String readStream(JsonParser parser) throws IOException {
    String text = readText(parser);
    if (text.length() > MAX_STREAM_LENGTH) {
      throw new RefusedException(
          Reason.MALFORMED, "stream must have at most " + MAX_STREAM_LENGTH + " characters");
    }
    return text;
  }

  private static String readText(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw new RefusedException(Reason.MALFORMED, parser.currentName() + " must be a string");
    }
    return parser.getText();
  }

  private static boolean readBoolean(JsonParser parser) throws IOException {
    if (!parser.currentToken().isBoolean()) {
      throw new RefusedException(Reason.MALFORMED, parser.currentName() + " must be a boolean");
    }
    return parser.getBooleanValue();
  }

  public long getId() {
    return id;
  }

  /** Returns the name that a client gives in the hello of each of its connections. */
  public String getStream() {
    return stream;
  }

  /** Returns the number of the connection within its stream. */
  public long getTicket() {
    return ticket;
  }

  public int getEpoch() {
    return epoch;
  }

  public String getOperation() {
    return operation;
  }

  public String getActor() {
    return actor;
  }

  public String getMethod() {
    return method;
  }

  public String getToken() {
    return token;
  }

  public String getPlayer() {
    return player;
  }

  public boolean watchesGateways() {
    return watchesGateways;
  }

  public boolean acceptsParts() {
    return acceptsParts;
  }

  public boolean countsTells() {
    return countsTells;
  }

  public Payload getBody() {
    return body;
  }
}
