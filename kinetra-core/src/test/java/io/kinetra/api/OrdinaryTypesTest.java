package io.kinetra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import com.google.protobuf.Timestamp;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.SchemaComparison;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings({"ArrayRecordComponent", "JdkObsolete"})
class OrdinaryTypesTest {
  record Point(int x, int y) {}

  record Page<T>(List<? extends T> items, T[] pinned, Page<T> next) {}

  sealed interface Either<L, R> {}

  record Left<A, B>(A value) implements Either<A, B> {}

  record Right<B, A>(B value) implements Either<A, B> {}

  record Board(
      int[][] cells,
      Point[] path,
      Deque<Point> moves,
      Page<Point> points,
      Page<String> names,
      List<Either<String, Long>> results) {}

  record Times(
      LocalDate date,
      LocalTime time,
      LocalDateTime dateTime,
      OffsetTime offsetTime,
      OffsetDateTime offsetDateTime,
      ZonedDateTime zonedDateTime,
      Period period,
      Year year,
      YearMonth yearMonth,
      MonthDay monthDay,
      ZoneId zone,
      ZoneOffset offset,
      DayOfWeek day) {}

  record Stamped(Timestamp time, List<StringValue> tags) {}

  record Growing<T>(Growing<List<T>> next) {}

  record GrowingRoot(Growing<String> first) {}

  record OldLog(List<Point> moves) {}

  record NewLog(Deque<Point> moves, Point[] path, LocalDate date) {}

  private static <T> T copyValue(Class<T> type, T value) {
    return Codecs.fromBytes(Codecs.forType(type), Codecs.toBytes(Codecs.forType(type), value));
  }

  private static List<String> listConflicts(Class<?> writer, Class<?> reader) {
    return new SchemaComparison(
            ((Schema.Provider) Codecs.forType(writer)).getSchema(),
            ((Schema.Provider) Codecs.forType(reader)).getSchema())
        .getConflicts();
  }

  @Test
  void copiesGenericRecordsArraysAndDeques() {
    Point point = new Point(1, -2);
    Board board =
        new Board(
            new int[][] {{1, 2}, null, {}},
            new Point[] {point, null},
            new LinkedList<>(Arrays.asList(null, point)),
            new Page<>(List.of(point), new Point[] {point}, new Page<>(List.of(), null, null)),
            new Page<>(List.of("a"), new String[] {"b"}, null),
            List.of(new Left<>("x"), new Right<>(7L)));

    Board copy = copyValue(Board.class, board);

    assertThat(copy).usingRecursiveComparison().isEqualTo(board);
    assertThat(copy.names().pinned()).isInstanceOf(String[].class);
  }

  @ParameterizedTest
  @ValueSource(ints = {2026, 800, -5, 12_345})
  void copiesTimesAlsoInTheRepeatedHourOfAZone(int year) {
    ZonedDateTime time =
        ZonedDateTime.of(year, 10, 25, 2, 30, 0, 7, ZoneId.of("Europe/Berlin"))
            .withLaterOffsetAtOverlap();
    Times times =
        new Times(
            time.toLocalDate(),
            time.toLocalTime(),
            time.toLocalDateTime(),
            time.toOffsetDateTime().toOffsetTime(),
            time.toOffsetDateTime(),
            time,
            Period.of(year, -2, 3),
            Year.of(year),
            YearMonth.from(time),
            MonthDay.from(time),
            time.getZone(),
            time.getOffset(),
            time.getDayOfWeek());

    assertThat(copyValue(Times.class, times)).isEqualTo(times);
  }

  @Test
  void copiesProtobufMessagesAndRefusesOtherBytes() {
    Timestamp time = Timestamp.newBuilder().setSeconds(300).build();
    Stamped stamped =
        new Stamped(time, List.of(StringValue.of("a"), StringValue.getDefaultInstance()));
    byte[] bytes = Codecs.toBytes(Codecs.forType(Timestamp.class), time);
    bytes[bytes.length - 1] = -1;

    assertThat(copyValue(Timestamp.class, time)).isEqualTo(time);
    assertThat(copyValue(Stamped.class, stamped)).isEqualTo(stamped);
    assertThatThrownBy(() -> Codecs.fromBytes(Codecs.forType(Timestamp.class), bytes))
        .isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void readsAListAsADequeButNoLibraryTypeAsAnother() {
    NewLog log =
        Codecs.fromBytes(
            Codecs.forType(NewLog.class),
            Codecs.toBytes(Codecs.forType(OldLog.class), new OldLog(List.of(new Point(1, 2)))));

    assertThat(log.moves()).containsExactly(new Point(1, 2));
    assertThat(log.path()).isEmpty();
    assertThat(log.date()).isNull();
    assertThat(listConflicts(OldLog.class, NewLog.class)).isEmpty();
    assertThat(listConflicts(LocalDate.class, LocalDateTime.class)).isNotEmpty();
    assertThat(listConflicts(Timestamp.class, StringValue.class)).isNotEmpty();
  }

  @Test
  void refusesAMissingOrEverDeeperTypeArgument() {
    assertThatThrownBy(() -> Codecs.forType(Page.class))
        .hasMessageContaining("Page.items")
        .hasMessageContaining("type variable");
    assertThatThrownBy(() -> Codecs.forType(GrowingRoot.class))
        .hasMessageContaining("deeper than 16");
  }
}
