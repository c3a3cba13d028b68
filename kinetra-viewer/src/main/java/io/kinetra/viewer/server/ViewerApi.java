package io.kinetra.viewer.server;

import io.kinetra.config.BadInputException;
import io.kinetra.trace.EventType;
import io.kinetra.trace.TraceEvent;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.viewer.explain.ActorHistory;
import io.kinetra.viewer.explain.ActorStory;
import io.kinetra.viewer.explain.Chain;
import io.kinetra.viewer.explain.HostHistory;
import io.kinetra.viewer.explain.NodeExplainer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers the page's requests with objects that are sent as JSON. It is thread-safe. */
final class ViewerApi {
  private static final int MAX_CACHED_ACTOR_COUNT = 4;

  private final TraceIndex index;
  private final List<TraceEvent> overview;

  private final SlotNames slots;
  private final RunOverview run;

  /** The latest actors' stories, each of which may take a pass over the whole trace. */
  private final Map<String, CompletableFuture<ActorTimeline>> timelines = new LinkedHashMap<>();

  record ActorDetails(ActorHistory history, List<Chain> chains, long omittedCount) {}

  ViewerApi(TraceIndex index) {
    this.index = index;
    overview = index.readOverview();
    slots = new SlotNames(overview);
    run = RunOverview.build(index, overview);
  }

  /** Returns the answer of the endpoint {@code /api/NAME}, or null if there is no such endpoint. */
  @Nullable Object answer(String endpoint, @Nullable String rawQuery) {
    Query query = new Query(rawQuery, index.getTrace().getManifest().nodeCount());
    return switch (endpoint) {
      case "run" -> run;
      case "observer" ->
          ObserverHistory.build(query.getNode(), HostHistory.read(index, query.getNode()));
      case "node" -> NodeExplainer.explain(index, query.getNode());
      case "actor" -> describeActor(query.getText("name"));
      case "comparison" ->
          getTimeline(query.getText("name")).compare(query.getTime(), query.getOrdinal());
      case "search" -> NameSearch.find(index, query.getText("text"));
      case "events" ->
          EventPage.cut(index, slots, readWindow(query), query.getTime(), query.getOrdinal());
      default -> null;
    };
  }

  private ActorDetails describeActor(String name) {
    ActorTimeline timeline = getTimeline(name);
    return new ActorDetails(
        timeline.story.history(), timeline.explain(index), timeline.story.omittedCount());
  }

  private ActorTimeline getTimeline(String name) {
    CompletableFuture<ActorTimeline> timeline;
    synchronized (timelines) {
      timeline = timelines.remove(name);
      if (timeline == null || timeline.isCompletedExceptionally()) {
        timeline =
            CompletableFuture.supplyAsync(
                () -> new ActorTimeline(ActorStory.read(index, name), index.getEndNanos()));
      }
      timelines.put(name, timeline);
      if (timelines.size() > MAX_CACHED_ACTOR_COUNT) {
        timelines.remove(timelines.keySet().iterator().next());
      }
    }
    return timeline.join();
  }

  private EventWindow readWindow(Query query) {
    long endNanos = index.getEndNanos() + 1;
    return switch (query.getText("list")) {
      case "cluster" -> new EventWindow(overview, 0, endNanos);
      case "node" ->
          new EventWindow(
              index.readNode(query.getNode()).stream()
                  .filter(event -> event.getType() != EventType.LEASE)
                  .toList(),
              0,
              endNanos);
      case "actor" -> getTimeline(query.getText("name")).getWindow();
      case "messages" ->
          TraceScanner.forDatagrams(index, query.getNodes()).readWindow(query.getTime());
      case "all" -> TraceScanner.forAllEvents(index, query.getNodes()).readWindow(query.getTime());
      default ->
          throw new BadInputException(
              "list=" + query.getText("list") + " must be cluster, node, actor, messages or all");
    };
  }
}
