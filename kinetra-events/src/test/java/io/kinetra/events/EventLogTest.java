package io.kinetra.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.CanonicalBytes;
import io.kinetra.core.codec.MessageSchema;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import io.kinetra.core.codec.StoredValues;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class EventLogTest {
  private static final byte[] NO_SCHEMA = {};

  record First(String text) {}

  record Extended(String text, int count) {}

  record Conflicting(long number) {}

  private EventLog log = new EventLog();

  EventLogTest() {
    log.open(7);
  }

  private static byte[] getSchema(Class<?> type) {
    return ((Schema.Provider) Codecs.forType(type)).getEncodedSchema();
  }

  private void appendEvents(long fencingToken, int count, int size, byte[] schema) {
    for (int index = 0; index < count; index++) {
      log.appendEvent(fencingToken, new byte[size], schema, 100_000);
    }
    log = Codecs.fromBytes(EventLog.CODEC, Codecs.toBytes(EventLog.CODEC, log));
  }

  private EventPage readAfter(long fencingToken, long offset) {
    return log.readPage(new TopicMessage.Read(new Cursor(fencingToken, offset), false));
  }

  private static List<Cursor> listCursors(EventPage page) {
    return page.entries().stream().map(EventPage.Entry::cursor).toList();
  }

  @Test
  void continuesACursorAcrossActivations() {
    appendEvents(7, 2, 1, NO_SCHEMA);
    appendEvents(9, 1, 1, NO_SCHEMA);

    assertThat(listCursors(readAfter(7, 1))).containsExactly(new Cursor(7, 2), new Cursor(9, 3));
    assertThat(List.of(readAfter(7, 0), readAfter(7, 2), readAfter(9, 3)))
        .noneMatch(EventPage::isGap);
    assertThat(List.of(readAfter(6, 2), readAfter(7, 3), readAfter(9, 4)))
        .allMatch(EventPage::isGap);
  }

  @Test
  void keepsBetweenTheRetentionAndAQuarterMoreAndReadsItInPages() {
    for (int count = 1; count <= 400; count++) {
      appendEvents(7, 1, 984, NO_SCHEMA);
      EventPage page = log.readPage(new TopicMessage.Read(null, true));
      assertThat(count - page.start().offset()).isBetween(Math.min(count, 100L), 125L);
      assertThat(page.entries()).hasSize(Math.min(count, 33));
      assertThat(page.isLast()).isEqualTo(count <= 33);
    }
    assertThat(readAfter(7, 1)).matches(page -> page.isGap() && page.isFirst());
  }

  @Test
  void showsALossToCursorsBeforeAndAmongTheLostEvents() {
    appendEvents(7, 2, 1, NO_SCHEMA);
    log.markLoss();
    appendEvents(7, 0, 0, NO_SCHEMA);
    assertThat(log.recordLoss(9)).isTrue();
    assertThat(log.recordLoss(10)).isFalse();
    appendEvents(10, 1, 1, NO_SCHEMA);

    assertThat(readAfter(7, 1).entries())
        .extracting(entry -> entry.event() == null)
        .containsExactly(false, true, false);
    assertThat(readAfter(7, 5))
        .returns(true, EventPage::isGap)
        .returns(new Cursor(9, 3), EventPage::start);
  }

  private EventLog decodeLog(Class<?> eventType) {
    return Codecs.fromBytes(
        new EventType(Codecs.forType(eventType)).createLogCodec(),
        Codecs.toBytes(EventLog.CODEC, log));
  }

  @Test
  void refusesAConflictingTypeWhileItRetainsAnEventOfTheFormerOne() {
    appendEvents(7, 2, 1, getSchema(First.class));

    assertThatThrownBy(() -> decodeLog(Conflicting.class)).hasMessageContaining("'text'");
    log = decodeLog(Extended.class);
    assertThat(listCursors(readAfter(7, 0))).containsExactly(new Cursor(7, 1), new Cursor(7, 2));

    appendEvents(8, 130, 984, getSchema(Conflicting.class));
    assertThat(decodeLog(Conflicting.class).listSchemasAfter(0)).hasSize(1);
  }

  @Test
  void storesEachSchemaOnceWhileTwoReleasesAlternate() {
    for (int round = 0; round < 3; round++) {
      appendEvents(7, 1, 1, getSchema(Extended.class));
      appendEvents(7, 1, 1, getSchema(First.class));
    }

    assertThat(log.listSchemasAfter(0))
        .containsExactly(getSchema(Extended.class), getSchema(First.class));
    assertThat(log.listSchemasAfter(5)).containsExactly(getSchema(First.class));
  }

  /** Returns bytes that release 0.4.0 has written for the event {@code First("hi")}. */
  private static byte[] readFixture(String name) throws IOException {
    try (InputStream input =
        EventLogTest.class.getResourceAsStream("/release-0.4.0/topic.properties")) {
      Properties fixtures = new Properties();
      fixtures.load(input);
      return HexFormat.of().parseHex(fixtures.getProperty(name));
    }
  }

  private static <T> T decodeFixture(String name, Codec<T> codec) throws IOException {
    byte[] schema = readFixture(name + "_schema");
    Schema own = ((Schema.Provider) codec).getSchema();
    assertThat(new SchemaComparison(Schema.fromBytes(schema), own).getConflicts()).isEmpty();
    assertThat(StoredValues.isFullyReadable(readFixture(name), schema, codec)).isTrue();
    return Codecs.fromBytes(codec, readFixture(name));
  }

  @Test
  void readsTheLogAppendAndPageOfRelease040() throws IOException {
    EventType type = new EventType(Codecs.forType(First.class));
    byte[] event = Codecs.toBytes(Codecs.forType(First.class), new First("hi"));

    log = Codecs.fromBytes(type.createLogCodec(), readFixture("log"));
    var append = (TopicMessage.Append) decodeFixture("append", type.createMessageCodec());
    EventPage page = decodeFixture("page", type.createPageCodec());

    assertThat(Codecs.toBytes(EventLog.CODEC, log)).isEqualTo(readFixture("log"));
    assertThat(
            List.of(
                readAfter(7, 0).entries().get(0).event(),
                append.event(),
                page.entries().get(0).event()))
        .containsOnly(event);
    assertThat(append.schema()).isNull();
  }

  @Test
  void givesAnAppendTheKeyHashOfRelease040() throws IOException {
    TopicKind<First> kind = TopicKind.of("chat", Codecs.forType(First.class));
    Codec<TopicMessage> codec = kind.getActorKind().messageCodec();
    byte[] append = Codecs.toBytes(codec, kind.createAppend(new First("hi")));

    assertThat(CanonicalBytes.convertValue(append, codec, CanonicalBytes.Form.PLAIN))
        .isEqualTo(readFixture("append"));
  }

  @Test
  void keepsAReplyThatRelease040HasRelabelledWithItsSchema() throws IOException {
    Codec<EventPage> codec = new EventType(Codecs.forType(First.class)).createPageCodec();
    byte[] reply = Codecs.toBytes(codec, decodeFixture("page", codec));

    assertThat(StoredValues.isFullyReadable(reply, readFixture("page_schema"), codec)).isTrue();
    assertThat(reply).isEqualTo(readFixture("page"));
  }

  @Test
  void storesAnAppendInAnOutboxAsRelease040Does() throws IOException {
    TopicKind<First> kind = TopicKind.of("chat", Codecs.forType(First.class));
    Codec<TopicMessage> codec = kind.getActorKind().messageCodec();
    TopicMessage append = kind.createAppend(new First("hi"));
    MessageSchema schema = MessageSchema.of(codec, append);

    byte[] stored = schema.removeSuffix(Codecs.toBytes(codec, append));

    assertThat(stored).isEqualTo(readFixture("append"));
    assertThat(MessageSchema.fromBytes(schema.toBytes()).restoreSuffix(stored))
        .isEqualTo(Codecs.toBytes(codec, append));
  }
}
