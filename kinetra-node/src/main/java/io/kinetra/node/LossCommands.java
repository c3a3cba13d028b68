package io.kinetra.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import io.kinetra.core.actor.ReplicaEffects.LossDecision;
import io.kinetra.core.actor.StateScan;
import io.kinetra.core.model.NodePhase;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The admin commands for replicated actors whose states are lost. */
public final class LossCommands {
  /** Responds with {@code kinds}, the replicated kinds that the node hosts, unless it drains. */
  public static final String LIST_KINDS = "list-replicated-kinds";

  /**
   * Responds with a {@link Page}. The argument is a kind, a line feed, and the name after which to
   * continue.
   */
  public static final String LIST_LOST = "list-lost-names";

  /**
   * Responds with {@code results}: for each name, a {@link DecisionResult} or a failure's text. The
   * argument is an action, a kind and URL-encoded names, separated by line feeds.
   */
  public static final String DECIDE_LOSS = "decide-loss";

  public static final String ACCEPT = "accept";
  public static final String END = "end";

  /** Ends only the actors whose {@code onStateLoss} refuses the state. */
  public static final String END_REFUSED = "end-refused";

  private static final long TIMEOUT_SECONDS = 20;
  private static final int REFUSAL_POLL_COUNT = 15;
  private static final long REFUSAL_POLL_MILLIS = 200;

  /**
   * The lost names among a few consecutive ones.
   *
   * @param lastName the last name that was read, or empty if none was left
   * @param unreachableCount the names that may be lost, but are failing over or do not answer
   */
  record Page(String lastName, List<String> names, int unreachableCount) {}

  private final KinetraNode node;
  private final ApplicationCatalog catalog;

  LossCommands(KinetraNode node, ApplicationCatalog catalog) {
    this.node = node;
    this.catalog = catalog;
  }

  void register() {
    node.addAdminCommand(
        LIST_KINDS,
        (argument, response) ->
            response.write(StatusJson.write(Map.of("kinds", listStartableKinds()))));
    node.addAdminCommand(
        LIST_LOST, (argument, response) -> response.write(StatusJson.write(listLost(argument))));
    node.addAdminCommand(
        DECIDE_LOSS,
        (argument, response) ->
            response.write(StatusJson.write(Map.of("results", decideLosses(argument)))));
  }

  private List<String> listStartableKinds() {
    NodeStatus status = node.getStatus();
    return catalog.listReplicatedKindNames().stream()
        .filter(
            kind -> status.profile().kinds().contains(kind) && status.phase() != NodePhase.DRAINING)
        .toList();
  }

  /**
   * An open row is lost if no activation continues it, and no heir has reserved its name. A due
   * wake-up starts a lost name again and again, so an owner counts only once it has written the
   * row.
   */
  private Page listLost(String argument) throws IOException, InterruptedException {
    String[] parts = argument.split("\n", 2);
    ActorKind<?, ?> kind = getKind(parts[0]);
    StateScan.OpenNames page = readOpenNames(kind, parts[1]);
    Map<String, Long> tokensByName = new LinkedHashMap<>(page.tokensByName());
    Set<String> lostNames = new HashSet<>();
    List<String> pendingNames = List.copyOf(tokensByName.keySet());
    int unreachableCount = 0;
    for (int round = 0; round < REFUSAL_POLL_COUNT && !pendingNames.isEmpty(); round++) {
      if (round > 0) {
        Thread.sleep(REFUSAL_POLL_MILLIS);
      }
      List<CompletableFuture<Outcome<Owner>>> lookups =
          pendingNames.stream().map(name -> node.lookup(kind.getRef(name))).toList();
      List<String> startingNames = new ArrayList<>();
      for (int index = 0; index < lookups.size(); index++) {
        String name = pendingNames.get(index);
        Outcome<Owner> outcome = AdminCommands.awaitResult(lookups.get(index));
        if (outcome instanceof Outcome.Refused<Owner> refused
            && (refused.reason() == Refusal.NOT_FOUND || refused.reason() == Refusal.STATE_LOST)) {
          lostNames.add(name);
        } else if (!(outcome instanceof Outcome.Ok<Owner> ok)) {
          unreachableCount++;
        } else if (ok.value().fencingToken() > tokensByName.getOrDefault(name, 0L)) {
          startingNames.add(name);
        }
      }
      if (!lostNames.isEmpty() || !startingNames.isEmpty()) {
        updateOpenNames(tokensByName, page, readOpenNames(kind, parts[1]));
      }
      pendingNames = startingNames.stream().filter(tokensByName::containsKey).toList();
    }
    return new Page(
        page.lastName(),
        tokensByName.keySet().stream().filter(lostNames::contains).toList(),
        unreachableCount + pendingNames.size());
  }

  /** An actor that has stopped meanwhile has completed its row. The page may end elsewhere now. */
  private static void updateOpenNames(
      Map<String, Long> tokensByName, StateScan.OpenNames first, StateScan.OpenNames latest) {
    if (latest.lastName().equals(first.lastName())) {
      tokensByName.keySet().retainAll(latest.tokensByName().keySet());
    }
    tokensByName.replaceAll(latest.tokensByName()::getOrDefault);
  }

  private StateScan.OpenNames readOpenNames(ActorKind<?, ?> kind, String afterName)
      throws IOException {
    StateScan scan = catalog.fencedStores.findStateScan();
    if (scan == null) {
      throw new IOException("this kind of checkpoint store cannot be searched");
    }
    try {
      return scan.listOpenNames(kind.name(), afterName);
    } catch (Exception e) {
      throw new IOException("the checkpoint store failed: " + e.getMessage(), e);
    }
  }

  /** Each decision may wait for an activation that refuses its name, so they run at once. */
  private List<String> decideLosses(String argument) throws IOException, InterruptedException {
    List<String> lines = argument.lines().toList();
    String action = lines.get(0);
    ActorKind<?, ?> kind = getKind(lines.get(1));
    List<String> names =
        lines.stream()
            .skip(2)
            .map(line -> kind.getRef(URLDecoder.decode(line, UTF_8)).getName())
            .toList();
    Map<String, CompletableFuture<Outcome<DecisionResult>>> futures = new LinkedHashMap<>();
    for (String name : action.equals(END_REFUSED) ? findRefusedNames(kind, names) : names) {
      futures.put(
          name,
          new CompletableFuture<Outcome<DecisionResult>>()
              .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }
    if (!node.execute(
        system ->
            futures.forEach(
                (name, future) ->
                    system.runEffect(
                        ReplicaEffects.DECIDE_LOSS,
                        new LossDecision(kind.name(), name, action.equals(ACCEPT)),
                        future::complete)))) {
      throw new IOException("the node takes no further tasks");
    }
    List<String> results = new ArrayList<>();
    for (String name : names) {
      CompletableFuture<Outcome<DecisionResult>> future = futures.get(name);
      Outcome<DecisionResult> outcome = future == null ? null : AdminCommands.awaitResult(future);
      if (outcome instanceof Outcome.Ok<DecisionResult> ok) {
        results.add(ok.value().name());
      } else if (outcome == null) {
        results.add("unchanged, because its actor has not refused the state");
      } else {
        results.add("the decision has not been applied yet: " + outcome);
      }
    }
    return results;
  }

  /** Starts the actors, because only their {@code onStateLoss} tells whether they refuse. */
  private List<String> findRefusedNames(ActorKind<?, ?> kind, List<String> names)
      throws IOException, InterruptedException {
    List<String> pendingNames = new ArrayList<>(names);
    List<String> refusedNames = new ArrayList<>();
    List<CompletableFuture<Outcome<Owner>>> futures =
        names.stream().map(name -> node.create(kind.getRef(name))).toList();
    for (int round = 0; round < REFUSAL_POLL_COUNT && !pendingNames.isEmpty(); round++) {
      if (round > 0) {
        Thread.sleep(REFUSAL_POLL_MILLIS);
        futures = pendingNames.stream().map(name -> node.lookup(kind.getRef(name))).toList();
      }
      for (int index = 0; index < futures.size(); index++) {
        if (AdminCommands.awaitResult(futures.get(index)) instanceof Outcome.Refused<Owner> refused
            && refused.reason() == Refusal.STATE_LOST) {
          refusedNames.add(pendingNames.get(index));
        }
      }
      pendingNames.removeAll(refusedNames);
    }
    return refusedNames;
  }

  private ActorKind<?, ?> getKind(String name) throws IOException {
    return catalog.getKinds().stream()
        .filter(kind -> kind.name().equals(name) && ApplicationCatalog.isReplicated(kind))
        .findFirst()
        .orElseThrow(() -> new IOException("this node has no replicated kind '" + name + "'"));
  }
}
