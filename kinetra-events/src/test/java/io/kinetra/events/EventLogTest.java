package io.kinetra.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import io.kinetra.core.codec.Schema;
import java.util.List;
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
    assertThat(log.repair(9, NO_SCHEMA)).isTrue();
    assertThat(log.repair(10, NO_SCHEMA)).isFalse();
    appendEvents(10, 1, 1, NO_SCHEMA);

    assertThat(readAfter(7, 1).entries())
        .extracting(entry -> entry.event() == null)
        .containsExactly(false, true, false);
    assertThat(readAfter(7, 5))
        .returns(true, EventPage::isGap)
        .returns(new Cursor(9, 3), EventPage::start);
  }

  @Test
  void dropsOnlyTheEventsThatANewTypeWouldMisread() {
    appendEvents(7, 2, 1, getSchema(First.class));
    assertThat(log.repair(8, getSchema(Extended.class))).isFalse();
    assertThat(log.repair(8, getSchema(Conflicting.class))).isTrue();
    appendEvents(8, 1, 1, getSchema(Conflicting.class));
    assertThat(log.repair(9, getSchema(Conflicting.class))).isFalse();

    assertThat(readAfter(7, 1).isGap()).isTrue();
    assertThat(listCursors(readAfter(7, 1))).containsExactly(new Cursor(8, 3));
    assertThat(readAfter(7, 2).isGap()).isFalse();
  }
}
