package io.kinetra.viewer.server;

import io.kinetra.config.BadInputException;
import io.kinetra.verify.history.TraceIndex;
import io.kinetra.verify.trace.EventType;
import io.kinetra.verify.trace.TraceEvent;
import io.kinetra.viewer.explain.ActorExplainer;
import io.kinetra.viewer.explain.ActorHistory;
import io.kinetra.viewer.explain.Chain;
import io.kinetra.viewer.explain.HostHistory;
import io.kinetra.viewer.explain.NodeExplainer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the page's requests with objects that are sent as JSON. It is thread-safe. */
final class ViewerApi {
  private final TraceIndex index;
  private final List<TraceEvent> overview;

  record ActorDetails(ActorHistory history, List<Chain> chains) {}

  ViewerApi(TraceIndex index) {
    this.index = index;
    overview = index.readOverview();
  }

  /** Returns the answer of the endpoint {@code /api/NAME}, or null if there is no such endpoint. */
  @Nullable Object answer(String endpoint, @Nullable String rawQuery) {
    Query query = new Query(rawQuery, index.getTrace().getManifest().nodeCount());
    return switch (endpoint) {
      case "run" -> RunOverview.build(index, overview);
      case "observer" ->
          ObserverHistory.build(query.getNode(), HostHistory.read(index, query.getNode()));
      case "node" -> NodeExplainer.explain(index, query.getNode());
      case "actor" -> describeActor(query.getText("name"));
      case "search" -> NameSearch.find(index, query.getText("text"));
      case "events" -> readEvents(query);
      default -> null;
    };
  }

  private ActorDetails describeActor(String name) {
    ActorHistory history = ActorHistory.read(index, name);
    return new ActorDetails(history, ActorExplainer.explain(index, history));
  }

  private EventPage readEvents(Query query) {
    long timeNanos = query.getNumber("time", Long.MAX_VALUE / 4);
    int ordinal = (int) query.getNumber("ordinal", Integer.MAX_VALUE);
    Function<List<TraceEvent>, EventPage> cut =
        events -> EventPage.cut(index, events, timeNanos, ordinal, 0, index.getEndNanos() + 1);
    return switch (query.getText("list")) {
      case "cluster" -> cut.apply(overview);
      case "node" ->
          cut.apply(
              index.readNode(query.getNode()).stream()
                  .filter(event -> event.getType() != EventType.LEASE)
                  .toList());
      case "actor" -> cut.apply(index.readActor(query.getText("name")));
      case "messages" ->
          TraceScanner.forDatagrams(index, query.getNodes()).readPage(timeNanos, ordinal);
      case "all" -> TraceScanner.forAllEvents(index, query.getNodes()).readPage(timeNanos, ordinal);
      default ->
          throw new BadInputException(
              "list=" + query.getText("list") + " must be cluster, node, actor, messages or all");
    };
  }
}
