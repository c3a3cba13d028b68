package io.kinetra.gateway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Owner;
import io.kinetra.api.Watcher;
import io.kinetra.gateway.route.Route;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a topic asks of its node when its watch moves or ends. */
class TopicTest {
  private static final ActorKind<Long, Long> MATCH =
      ActorKind.of("match", Codecs.LONG, Codecs.LONG, () -> (context, message, reply) -> {});

  private final List<String> calledMethods = new ArrayList<>();
  private final List<Watcher<?>> watchers = new ArrayList<>();
  private final List<String> timerEvents = new ArrayList<>();

  /** Records the calls, and runs no timer. */
  private final ActorSystem system =
      (ActorSystem)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {ActorSystem.class},
              (proxy, method, arguments) -> {
                calledMethods.add(method.getName());
                if (method.getName().equals("watch")) {
                  watchers.add((Watcher<?>) arguments[1]);
                }
                Cancellable result = () -> timerEvents.add("cancel");
                return method.getName().equals("tell") ? Boolean.TRUE : result;
              });

  @BeforeEach
  void startTopic() {
    Route<Long, Long> route =
        new Route<>(
            MATCH,
            Map.of(),
            /* isCreateAllowed= */ false,
            /* isWatchAllowed= */ true,
            /* refreshMessage= */ 0L,
            new Route.Renderer<>((caller, value) -> value, /* isPerCaller= */ false),
            /* authorizer= */ null,
            new Route.ConnectionEvents<>(null, null, /* connectsEachPlayer= */ false));
    // A topic without subscribers does not use its gateway.
    new Topic<>(/* gateway= */ null, Target.of(route, "a"), 0).attachWatch(system);
    calledMethods.clear();
  }

  @Test
  void renewsAnAttachedWatchWithoutADelay() {
    watchers.get(0).onAttached(createOwner(1));
    calledMethods.clear();

    watchers.get(0).onTerminated();

    assertThat(calledMethods).containsExactly("watch");
  }

  @Test
  void delaysTheRenewalOfAWatchThatWasNeverAttached() {
    watchers.get(0).onTerminated();

    assertThat(calledMethods).containsExactly("schedule");
  }

  @Test
  void requestsTheStateOnlyOfTheSuccessorAfterAMove() {
    watchers.get(0).onAttached(createOwner(1));
    calledMethods.clear();

    watchers.get(0).onAttached(createOwner(2));

    assertThat(timerEvents).containsExactly("cancel");
    assertThat(calledMethods).containsExactly("tell", "schedule");
  }

  private static Owner createOwner(long fencingToken) {
    return new Owner("127.0.0.1:7400", 1, 0, fencingToken);
  }
}
