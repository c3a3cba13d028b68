package io.kinetra.gateway.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
  enum Color {
    RED,
    BLUE
  }

  record Body(
      Optional<Double> real,
      Optional<Float> single,
      Optional<Byte> small,
      Optional<String> text,
      Optional<List<String>> texts,
      double @Nullable [] reals,
      byte @Nullable [] bytes,
      @Nullable Color color,
      @Nullable Object any,
      @Nullable JsonNode tree,
      @Nullable Number number,
      @Nullable BigDecimal price,
      @Nullable Map<Byte, Integer> counts,
      @Nullable Point point,
      @Nullable Instant time,
      @Nullable Duration delay,
      @Nullable LocalDate day,
      @Nullable LocalTime clock,
      @Nullable OffsetDateTime local,
      @Nullable Map<Duration, Point> path,
      @Nullable Bean bean,
      @Nullable Date date,
      Optional<UUID> id) {}

  record Point(double x, byte y, String label) {}

  static final class Bean {
    public long price;
    public @Nullable String note;
    private String item = "";
    private @Nullable String coupon;

    public void setCoupon(String coupon) {
      this.coupon = coupon;
    }

    public void setItem(String item) {
      this.item = item;
    }
  }

  record OrderV1(int amount) {}

  record OrderV2(int amount, Optional<String> coupon, @Nullable String note, OptionalInt limit) {}

  static Object readBody(Class<?> type, String text) {
    byte[] bytes = text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    return new Payload(bytes, 0, bytes.length).read(Json.MAPPER.readerFor(type));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'real':'NaN'}                           | real: must be a finite number
          {'real':'Infinity'}                      | real: must be a finite number
          {'real':1e999}                           | real: must be a finite number
          {'real':'1'}                             | real: must be a finite number
          {'single':1e39}                          | single: must be a finite number
          {'reals':[1,'NaN']}                      | reals: must be a finite number
          {'reals':[1,-1e999]}                     | reals.1: must be a finite number
          {'reals':[null]}                         | reals.0: must not be null
          {'any':1e999}                            | any: must be a finite number
          {'any':{'a':[1e999]}}                    | any: must be a finite number
          {'price':1e999999999}                    | price: must be a finite number
          {'real':1234567890123456.78}             | real: has digits that a double cannot hold
          {'real':9007199254740993}                | real: has digits that a double cannot hold
          {'real':1e-99999999999}                  | real: has digits that a double cannot hold
          {'reals':[9007199254740993]}             | reals.0: has digits that a double cannot hold
          {'any':1234567890123456.78}              | any: has digits that a double cannot hold
          {'any':[{'a':1234567890123456.78}]}      | any: has digits that a double cannot hold
          {'tree':[1234567890123456.78]}           | tree: has digits that a double cannot hold
          {'tree':{'a':1e999}}                     | tree: must be a finite number
          {'number':1234567890123456.78}           | number: has digits that a double cannot hold
          {'small':200}                            | small: must be an integer from -128 to 127
          {'small':300}                            | small: must be an integer from -128 to 127
          {'bytes':[200]}                          | bytes.0: must be an integer from -128 to 127
          {'counts':{'200':1}}                     | counts: must be an integer from -128 to 127
          {'counts':{'1':1,'01':2}}                | counts: must be an integer from -128 to 127
          {'counts':{'1':null}}                    | counts.1: must not be null
          {'text':5}                               | text: must be a string
          {'text':true}                            | text: must be a string
          {'texts':[1.5]}                          | texts.0: must be a string
          {'texts':[null]}                         | texts.0: must not be null
          {'texts':{}}                             | texts: must be an array
          {'text':'a','text':'b'}                  | Duplicate
          {'color':'GREEN'}                        | color: must be one of ["RED","BLUE"]
          {'time':'noon'}                          | time: must be a string in ISO 8601
          {'point':{'x':'NaN','y':1,'label':''}}   | point.x: must be a finite number
          {'point':{'x':1,'y':200,'label':''}}     | point.y: must be an integer from -128 to 127
          {'point':{'x':1,'y':1}}                  | point.label: is required
          {'point':{'x':1,'y':1,'label':null}}     | point.label: must not be null
          {'point':{'x':1,'y':1,'label':'','z':1}} | point.z: unknown field; the fields are [label, x, y]
          {'time':1799424000000}                   | time: must be a string in ISO 8601
          {'time':'1799424000000'}                 | time: must be a string in ISO 8601
          {'time':''}                              | time: must be a string in ISO 8601
          {'delay':5000}                           | delay: must be a string in ISO 8601
          {'day':'2027-01-09T23:30:00Z'}           | day: must be a string in ISO 8601
          {'clock':'2027-01-09T23:30:00'}          | clock: must be a string in ISO 8601
          {'path':{'PT60S':{'x':1,'y':1,'label':''},'PT1M':{'x':2,'y':1,'label':''}}} | path: Duplicate
          {'bean':{'item':'a'}}                    | bean.price: is required
          {'bean':{'price':1,'item':null}}         | bean.item: is required
          {'small':' '}                            | small: must be an integer
          {'id':''}                                | id: must be a UUID
          {'any':{'a':[null]}}                     | any: must not be null
          {'date':1799488000}                      | date: must be a string in ISO 8601
          {'date':'2027-02-31'}                    | date: must be a string in ISO 8601
          {'point':[]}                             | point: must be an object
          {'text':NaN}                             | syntax error at line 1
          """)
  void refusesValuesThatTheTypeCannotHoldWithoutNamingAClass(String text, String expectedMessage) {
    assertThatThrownBy(() -> readBody(Body.class, text))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContainingAny("java", "jackson", "kinetra", "Feature");
  }

  @Test
  void keepsValuesAtTheLimitsOfTheirTypes() {
    Body body =
        (Body)
            readBody(
                Body.class,
                "{'small':-128,'reals':[1.7e308,1],'bytes':'/w==','price':0.10,'any':{'a':[1.5]},'time':null}");
    assertThat(body.small()).contains(Byte.MIN_VALUE);
    assertThat(body.reals()).containsExactly(1.7e308, 1);
    assertThat(body.bytes()).containsExactly(-1);
    assertThat(body.price()).isEqualTo(new BigDecimal("0.10"));
    assertThat(body.any()).isEqualTo(Map.of("a", List.of(1.5)));
  }

  @Test
  void acceptsEveryPrintedDouble() {
    Random random = new Random(1);
    for (int index = 0; index < 20_000; index++) {
      double value =
          index < 2_098
              ? Math.scalb(1.0, index - 1_074)
              : Double.longBitsToDouble(random.nextLong());
      if (Double.isFinite(value)) {
        String shortest = NumberOutput.toString(value, /* useFastWriter= */ true);
        String seventeenDigits = new BigDecimal(value).round(new MathContext(17)).toString();
        for (String text : List.of(Double.toString(value), shortest, seventeenDigits)) {
          assertThat(readBody(double.class, text)).as(text).isEqualTo(value);
        }
      }
    }
  }

  @Test
  void passesLongNumbersWithAllTheirDigits() throws Exception {
    String digits = "123456789012345678901234567890";
    List<Object> values =
        List.of(
            readBody(BigDecimal.class, digits + ".10"), readBody(BigInteger.class, digits), 2e23);
    assertThat(Json.MAPPER.writeValueAsString(values))
        .isEqualTo("[" + digits + ".10," + digits + ",2.0E23]");
  }

  @Test
  void writesNoNumberThatIsNotFinite() {
    for (Object value :
        List.of(
            Double.NaN,
            Float.POSITIVE_INFINITY,
            new double[] {1, Double.NEGATIVE_INFINITY},
            new float[] {Float.NaN},
            OptionalDouble.of(Double.NaN),
            Json.MAPPER.createArrayNode().add(Double.NaN),
            List.of(new Point(Double.NaN, (byte) 0, "")))) {
      assertThatThrownBy(() -> MessageWriter.writeResult(new Result.Ok(value, 0)))
          .hasMessageContaining("is not a JSON number");
    }
  }

  @Test
  void acceptsOneBodyBeforeAndAfterItsTypeGainsOptionalFields() {
    assertThat(readBody(OrderV1.class, "{'amount':1}")).isEqualTo(new OrderV1(1));
    assertThat(readBody(OrderV2.class, "{'amount':1}"))
        .isEqualTo(new OrderV2(1, Optional.empty(), null, OptionalInt.empty()));
    assertThat(readBody(OrderV2.class, "{'amount':1,'coupon':'a','note':'b','limit':2}"))
        .isEqualTo(new OrderV2(1, Optional.of("a"), "b", OptionalInt.of(2)));
  }

  @Test
  void writesOptionalsAndTimes() {
    Object value = List.of(Optional.of(1), Optional.empty(), Instant.EPOCH, Duration.ofSeconds(2));
    assertThat(MessageWriter.writeResult(new Result.Ok(value, 0)))
        .asString(StandardCharsets.UTF_8)
        .contains("[1,null,\"1970-01-01T00:00:00Z\",\"PT2S\"]");
  }

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Renamed(int hitCount) {}

  @Test
  void writesTreesOfAnApplicationsOwnJacksonAndRejectsItsAnnotations() throws Exception {
    URL[] urls =
        Stream.of(JsonTest.class, JsonNode.class, JsonFactory.class, JsonProperty.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    try (URLClassLoader loader = new URLClassLoader(urls, ClassLoader.getPlatformClassLoader())) {
      Object mapper = loader.loadClass(ObjectMapper.class.getName()).getConstructor().newInstance();
      Object tree =
          mapper.getClass().getMethod("readTree", String.class).invoke(mapper, "{\"a\":[1]}");
      assertThat(Json.MAPPER.writeValueAsString(List.of(tree))).isEqualTo("[{\"a\":[1]}]");
      Class<?> annotatedType = loader.loadClass(Renamed.class.getName());
      assertThatThrownBy(() -> Json.MAPPER.readerFor(annotatedType))
          .hasMessageContaining("@JsonNaming");
    }
  }

  @Test
  void keepsTheOffsetOfATimeAndAnySingleSpellingOfAKey() {
    Body body =
        (Body)
            readBody(
                Body.class,
                "{'local':'2027-01-09T23:30+09:00','path':{'PT60S':{'x':1,'y':1,'label':''}}}");
    assertThat(body.local()).hasToString("2027-01-09T23:30+09:00");
    assertThat(body.path()).containsOnlyKeys(Duration.ofMinutes(1));
  }

  @Test
  void readsAClassWithoutItsNullableField() {
    Bean bean = (Bean) readBody(Bean.class, "{'price':3,'item':''}");
    assertThat(List.of(bean.price, bean.item)).isEqualTo(List.of(3L, ""));
  }
}
