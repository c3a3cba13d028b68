package io.kinetra.events;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.CanonicalBytes;
import io.kinetra.core.codec.CanonicalBytes.Form;
import io.kinetra.core.codec.MessageSchema;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import io.kinetra.core.codec.StoredValues;
import io.kinetra.core.codec.UnsupportedValueException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * This release's event type of one {@link TopicKind}. Appends, logs and pages have their writers'
 * schemas, and the codecs of this class refuse to decode one whose events that type would misread.
 */
final class EventType {
  private static final int MAX_CACHED_SCHEMA_COUNT = 8;

  private final Codec<?> eventCodec;
  private final byte[] schema;

  /** Makes an outbox store {@link #schema} once, instead of in each append. */
  private final MessageSchema appendSchema;

  /** The latest schemas of other releases that had no conflict. All threads share it. */
  private volatile List<byte[]> compatibleSchemas = List.of();

  EventType(Codec<?> eventCodec) {
    this.eventCodec = eventCodec;
    schema = StoredValues.getSchema(eventCodec);
    appendSchema =
        MessageSchema.withSuffix(
            StoredValues.getSchema(Codecs.forType(TopicMessage.class)),
            /* lengthOffset= */ Integer.BYTES, // The alternative's tag precedes it.
            new WireWriter().writeBoolean(true).writeBytes(schema).toByteArray());
  }

  /** Returns no bytes for a hand-written codec. */
  byte[] getSchema() {
    return schema;
  }

  Codec<TopicMessage> createMessageCodec() {
    return new CheckedCodec<>(
        this,
        Codecs.forType(TopicMessage.class),
        message ->
            message instanceof TopicMessage.Append append && append.schema() != null
                ? List.of(append.schema())
                : List.of());
  }

  Codec<EventPage> createPageCodec() {
    return new CheckedCodec<>(this, Codecs.forType(EventPage.class), EventPage::otherSchemas);
  }

  Codec<EventLog> createLogCodec() {
    return Codecs.of(
        EventLog.CODEC::encode,
        reader -> {
          EventLog log = EventLog.CODEC.decode(reader);
          log.listSchemasAfter(0).forEach(this::checkSchema);
          return log;
        });
  }

  private void checkSchema(byte[] writerSchema) {
    if (writerSchema.length == 0 || schema.length == 0 || Arrays.equals(writerSchema, schema)) {
      return;
    }
    List<byte[]> cached = compatibleSchemas;
    if (cached.stream().anyMatch(other -> Arrays.equals(other, writerSchema))) {
      return;
    }
    List<String> conflicts =
        new SchemaComparison(Schema.fromBytes(writerSchema), Schema.fromBytes(schema))
            .getConflicts();
    if (!conflicts.isEmpty()) {
      throw new UnsupportedValueException(
          "this release would misread an event: " + conflicts.get(0));
    }
    compatibleSchemas =
        Stream.concat(Stream.of(writerSchema), cached.stream())
            .limit(MAX_CACHED_SCHEMA_COUNT)
            .toList();
  }

  /**
   * An {@link EventPage} as release 0.4.0 encodes it. That release relabels a key's retained reply
   * with its own schema, and a reply with bytes beyond its schema is discarded.
   */
  record PlainPage(
      Cursor start, List<EventPage.Entry> entries, boolean isGap, boolean isFirst, boolean isLast) {
    static final Codec<PlainPage> CODEC = Codecs.forType(PlainPage.class);
  }

  /** A derived codec, which checks the event schemas in each value that it decodes. */
  private record CheckedCodec<T>(
      EventType eventType, Codec<T> derived, Function<T, List<byte[]>> schemaGetter)
      implements Codec<T>, Schema.Provider, CanonicalBytes.Provider, MessageSchema.Provider {
    @Override
    public void encode(T value, WireWriter writer) {
      if (value instanceof EventPage page && page.otherSchemas().isEmpty()) {
        PlainPage.CODEC.encode(
            new PlainPage(
                page.start(), page.entries(), page.isGap(), page.isFirst(), page.isLast()),
            writer);
      } else {
        derived.encode(value, writer);
      }
    }

    @Override
    public T decode(WireReader reader) {
      T value = derived.decode(reader);
      schemaGetter.apply(value).forEach(eventType::checkSchema);
      return value;
    }

    /** An append is its event, whichever schema came with that. */
    @Override
    public byte[] convertValue(byte[] value, Form form) {
      if (!(Codecs.fromBytes(derived, value) instanceof TopicMessage.Append append)) {
        return CanonicalBytes.convertValue(value, derived, form);
      }
      Codec<TopicMessage> codec = Codecs.forType(TopicMessage.class);
      byte[] event = CanonicalBytes.convertValue(append.event(), eventType.eventCodec, form);
      return CanonicalBytes.convertValue(
          Codecs.toBytes(codec, new TopicMessage.Append(event)), codec, Form.MINIMAL);
    }

    @Override
    public MessageSchema getMessageSchema(Object message) {
      return message instanceof TopicMessage.Append append
              && Arrays.equals(append.schema(), eventType.schema)
          ? eventType.appendSchema
          : MessageSchema.of(derived, message);
    }

    @Override
    public Schema getSchema() {
      return ((Schema.Provider) derived).getSchema();
    }

    @Override
    public byte[] getEncodedSchema() {
      return StoredValues.getSchema(derived);
    }
  }
}
