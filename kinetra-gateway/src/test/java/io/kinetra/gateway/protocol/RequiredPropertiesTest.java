package io.kinetra.gateway.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.Calendar;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each body type requires its {@code level}, and nothing that a client cannot set. */
class RequiredPropertiesTest {
  record DerivedList(int level) {
    public List<Integer> getLevels() {
      return List.of(level);
    }
  }

  static final class FinalField {
    public final Integer level = null;
    private final Instant time = Instant.EPOCH;

    public Instant getTime() {
      return time;
    }
  }

  static final class Child {
    public int level;
    @JsonBackReference public Object parent;
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = Jump.class, name = "jump"))
  interface Command {}

  static final class Jump implements Command {
    public String type = "jump";
    public int level;
  }

  @JsonFormat(with = JsonFormat.Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
  static final class CaseInsensitive {
    public int level;
  }

  static final class Aliased {
    @JsonAlias("rank")
    public int level;
  }

  @JsonDeserialize(builder = LevelBuilder.class)
  record Built(int level, @Nullable String note) {}

  static final class LevelBuilder {
    private int level;

    public LevelBuilder withLevel(int newLevel) {
      level = newLevel;
      return this;
    }

    public LevelBuilder withNote(String note) {
      return this;
    }

    public Built build() {
      return new Built(level, null);
    }
  }

  static Stream<Arguments> listBodies() {
    return Stream.of(
        Arguments.of(DerivedList.class, "{'level':3}", "{}"),
        Arguments.of(FinalField.class, "{'level':3}", "{}"),
        Arguments.of(Child.class, "{'level':3}", "{}"),
        Arguments.of(Command.class, "{'type':'jump','level':3}", "{'type':'jump'}"),
        Arguments.of(CaseInsensitive.class, "{'Level':3}", "{}"),
        Arguments.of(Aliased.class, "{'rank':3}", "{}"),
        Arguments.of(Built.class, "{'level':3}", "{}"));
  }

  @ParameterizedTest
  @MethodSource("listBodies")
  void requiresOnlyTheSettableProperty(Class<?> type, String validBody, String incompleteBody) {
    assertThat(JsonTest.readBody(type, validBody)).hasFieldOrPropertyWithValue("level", 3);
    assertThatThrownBy(() -> JsonTest.readBody(type, incompleteBody))
        .hasMessageContaining("level: is required");
  }

  @ParameterizedTest
  @ValueSource(classes = {Timestamp.class, Calendar.class})
  void requiresIso8601ForLegacyTimes(Class<?> type) {
    assertThat(JsonTest.readBody(type, "'2027-01-09T00:00:00Z'")).isInstanceOf(type);
    for (String body : List.of("1700000000", "'1700000000'")) {
      assertThatThrownBy(() -> JsonTest.readBody(type, body)).hasMessageContaining("ISO 8601");
    }
  }
}
