package io.kinetra.node;

import io.kinetra.api.ActorDirectory;
import io.kinetra.api.ActorDirectory.Query;
import io.kinetra.core.actor.StateScan;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.node.admin.AdminClient;
import io.kinetra.node.admin.AdminHandler;
import io.kinetra.recording.Entry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A node's {@link ActorDirectory}, and the admin commands that serve it. */
public final class NodeDirectory implements ActorDirectory {
  /** Responds with a {@link Page}; the argument is from {@link RunningActors#encodeQuery}. */
  public static final String LIST_STORED = "list-stored-names";

  /**
   * Responds with the checkpoint's JSON, or {@code null}. The argument is a kind, a line feed and a
   * name.
   */
  public static final String READ_STORED = "read-stored-state";

  private final NodeRuntime runtime;

  NodeDirectory(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  Map<String, AdminHandler> createHandlers() {
    return Map.of(
        RunningActors.COMMAND,
        (argument, response) -> RunningActors.respond(runtime, argument, response),
        LIST_STORED,
        (argument, response) ->
            response.write(StatusJson.write(listStored(RunningActors.decodeQuery(argument)))),
        READ_STORED,
        (argument, response) -> {
          String[] parts = argument.split("\n", 2);
          response.write(
              readStoredJson(parts[0], parts[1]).orElse("null").getBytes(StandardCharsets.UTF_8));
        });
  }

  @Override
  public Page listRunning(Query query) throws IOException {
    ClusterState state = runtime.firstCore.clusterState;
    if (!state.isMember()) {
      throw new IOException("this node is in no cluster");
    }
    View view = state.view();
    List<NodeAddress> hosts =
        view.listSlots(
                slot ->
                    view.isOccupied(slot)
                        && view.getProfile(slot).kinds().contains(query.kindName()))
            .intStream()
            .mapToObj(view::getProcessAddress)
            .distinct()
            .toList();
    return RunningActors.collect(new AdminClient(runtime.settings.keyRing().get()), hosts, query);
  }

  @Override
  public Page listStored(Query query) throws IOException {
    List<String> names =
        scanStore(
            scan ->
                scan.listStoredNames(
                    query.kindName(), query.prefix(), query.afterName(), query.limit() + 1));
    return new Page(
        names.stream().limit(query.limit()).map(name -> new Entry(name, "")).toList(),
        names.size() > query.limit(),
        List.of());
  }

  @Override
  public Optional<String> readStoredJson(String kindName, String name) throws IOException {
    return scanStore(scan -> scan.describeState(kindName, name))
        .map(tree -> new String(StatusJson.write(tree), StandardCharsets.UTF_8));
  }

  private interface StoreQuery<T> {
    T run(StateScan scan) throws Exception;
  }

  private <T> T scanStore(StoreQuery<T> query) throws IOException {
    StateScan scan = runtime.catalog.fencedStores.findStateScan();
    if (scan == null) {
      throw new IOException("this node has no checkpoint store that can be searched");
    }
    try {
      return query.run(scan);
    } catch (Exception e) {
      throw new IOException("the checkpoint store cannot be read: " + e.getMessage(), e);
    }
  }
}
