package io.kinetra.node;

import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.StateScan;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.node.admin.AdminHandler;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The admin commands with which a restart protects the components of a newer release. */
public final class StateCommands {
  /** Responds with {@code schemas}, which has the schema of each durable kind in hexadecimal. */
  public static final String LIST_SCHEMAS = "list-state-schemas";

  /**
   * Responds with a {@link StateScan.Page}. The argument is a durable kind, a line feed, and the
   * name after which to continue.
   */
  public static final String SCAN_STATES = "scan-states";

  /** Responds once a view has recorded a {@link ControlCommand.DiscardNewComponents}. */
  public static final String DISCARD_NEW_COMPONENTS = "discard-new-components";

  private static final long SCAN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long DECISION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);
  private static final int POLL_INTERVAL_MILLIS = 20;

  private final ApplicationCatalog catalog;
  private final Supplier<ClusterState> stateSource;
  private final Consumer<ControlCommand> commandSink;

  StateCommands(
      ApplicationCatalog catalog,
      Supplier<ClusterState> stateSource,
      Consumer<ControlCommand> commandSink) {
    this.catalog = catalog;
    this.stateSource = stateSource;
    this.commandSink = commandSink;
  }

  Map<String, AdminHandler> createHandlers() {
    return Map.of(
        LIST_SCHEMAS,
        (argument, response) -> response.write(StatusJson.write(Map.of("schemas", listSchemas()))),
        SCAN_STATES,
        (argument, response) -> response.write(StatusJson.write(scanStates(argument))),
        DISCARD_NEW_COMPONENTS,
        (argument, response) -> recordDecision());
  }

  private Map<String, String> listSchemas() {
    Map<String, String> schemas = new TreeMap<>();
    catalog
        .listDurableSchemas()
        .forEach((kind, schema) -> schemas.put(kind, HexFormat.of().formatHex(schema.toBytes())));
    return schemas;
  }

  private StateScan.Page scanStates(String argument) throws IOException {
    StateScan scan = catalog.fencedStores.findStateScan();
    if (scan == null) {
      throw new IOException("this kind of checkpoint store cannot be searched");
    }
    String[] parts = argument.split("\n", 2);
    byte[] schema = Objects.requireNonNull(catalog.listDurableSchemas().get(parts[0])).toBytes();
    ClusterState state = stateSource.get();
    DiscardDecision decision =
        DiscardDecision.of(state.view().getDiscardViewNumber(), state.generation());
    long startNanos = System.nanoTime();
    StateScan.Page page = new StateScan.Page(parts[1], "");
    try {
      do {
        page = scan.scanStates(parts[0], page.lastName(), schema, decision);
      } while (page.conflict().isEmpty()
          && !page.lastName().isEmpty()
          && System.nanoTime() - startNanos < SCAN_DURATION_NANOS);
    } catch (Exception e) {
      throw new IOException("the checkpoint store failed: " + e.getMessage(), e);
    }
    return page;
  }

  private void recordDecision() throws IOException, InterruptedException {
    ClusterState state = stateSource.get();
    commandSink.accept(new ControlCommand.DiscardNewComponents());
    long startNanos = System.nanoTime();
    while (stateSource.get().view().getDiscardViewNumber() <= state.view().getNumber()) {
      if (System.nanoTime() - startNanos > DECISION_TIMEOUT_NANOS) {
        throw new IOException("no view has recorded the decision; see `kinetra cluster status`");
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }
}
