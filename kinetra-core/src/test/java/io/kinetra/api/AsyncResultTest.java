package io.kinetra.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.callback.CallbackBinder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AsyncResultTest {
  private static final Outcome<Integer> REFUSED = new Outcome.Refused<>(Refusal.UNAVAILABLE);
  private static final Outcome<Integer> UNKNOWN = new Outcome.Unknown<>("no reply");

  private static AsyncResult<Integer> createResult(String outcome) {
    return switch (outcome) {
      case "Ok" -> AsyncResult.of(1);
      case "Refused" -> AsyncResult.ofOutcome(REFUSED);
      default -> AsyncResult.ofOutcome(UNKNOWN);
    };
  }

  private static <T> List<Outcome<T>> collectOutcomes(AsyncResult<T> result) {
    List<Outcome<T>> outcomes = new ArrayList<>();
    result.onComplete(outcomes::add);
    return outcomes;
  }

  private static String getOutcomeName(AsyncResult<?> result) {
    return collectOutcomes(result).get(0).getClass().getSimpleName();
  }

  @ParameterizedTest
  @CsvSource({
    "Ok, Ok, Ok, Ok, Ok", "Ok, Refused, Unknown, Unknown, Ok", "Ok, Unknown, Unknown, Unknown, Ok",
    "Refused, Ok, Refused, Unknown, Ok", "Refused, Refused, Refused, Refused, Refused",
        "Refused, Unknown, Refused, Unknown, Unknown",
    "Unknown, Ok, Unknown, Unknown, Ok", "Unknown, Refused, Unknown, Unknown, Unknown"
  })
  void isRefusedOnlyIfNoCallWasHandled(
      String first, String second, String composed, String joined, String recovered) {
    assertThat(getOutcomeName(createResult(first).thenCompose(value -> createResult(second))))
        .isEqualTo(composed);
    assertThat(getOutcomeName(createResult(first).thenCombine(createResult(second), Integer::sum)))
        .isEqualTo(joined);
    assertThat(getOutcomeName(createResult(first).recover(failure -> createResult(second))))
        .isEqualTo(recovered);
  }

  @Test
  void joinsInTheOrderOfTheCallsOnceAllHaveEnded() {
    List<AsyncResult<Integer>> calls =
        new ArrayList<>(
            List.of(
                new AsyncResult<>(CallbackBinder.NONE), new AsyncResult<>(CallbackBinder.NONE)));
    var values = collectOutcomes(AsyncResult.all(calls).map(Object::toString));
    var outcomes = collectOutcomes(AsyncResult.allOutcomes(calls).map(List::size));

    calls.remove(1).complete(new Outcome.Ok<>(2, "b", 5));
    assertThat(values).isEmpty();
    calls.remove(0).complete(new Outcome.Ok<>(1, "a", 4));

    assertThat(values).containsExactly(new Outcome.Ok<>("[1, 2]", "", 0));
    assertThat(outcomes).containsExactly(new Outcome.Ok<>(2, "", 0));
    assertThat(getOutcomeName(AsyncResult.all(List.of()))).isEqualTo("Ok");
  }

  @Test
  void completesARecursiveChainOfAnyLength() {
    ArrayDeque<AsyncResult<Integer>> calls = new ArrayDeque<>();
    var outcomes = collectOutcomes(countUp(calls));

    for (int count = 1; !calls.isEmpty(); count++) {
      calls.remove().complete(new Outcome.Ok<>(count, "", 0));
    }

    assertThat(outcomes).containsExactly(new Outcome.Ok<>(200_000, "", 0));
  }

  private static AsyncResult<Integer> countUp(ArrayDeque<AsyncResult<Integer>> calls) {
    calls.add(new AsyncResult<>(CallbackBinder.NONE));
    return calls
        .getLast()
        .thenCompose(count -> count == 200_000 ? AsyncResult.of(count) : countUp(calls));
  }
}
