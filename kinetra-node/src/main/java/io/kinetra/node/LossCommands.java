package io.kinetra.node;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import io.kinetra.core.actor.ReplicaEffects.LossDecision;
import io.kinetra.core.actor.StateScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The admin commands for replicated actors whose states are lost. */
public final class LossCommands {
  /** Responds with {@code kinds}, the replicated kinds that the node hosts. */
  public static final String LIST_KINDS = "list-replicated-kinds";

  /**
   * Responds with a {@link Page}. The argument is a kind, a line feed, and the name after which to
   * continue.
   */
  public static final String LIST_LOST = "list-lost-names";

  /**
   * Responds with {@code result}, a {@link DecisionResult}. The argument is {@code accept} or
   * {@code end}, a kind and a name, separated by line feeds.
   */
  public static final String DECIDE_LOSS = "decide-loss";

  private static final long TIMEOUT_SECONDS = 20;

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
            response.write(StatusJson.write(Map.of("kinds", catalog.listReplicatedKindNames()))));
    node.addAdminCommand(
        LIST_LOST, (argument, response) -> response.write(StatusJson.write(listLost(argument))));
    node.addAdminCommand(
        DECIDE_LOSS,
        (argument, response) ->
            response.write(StatusJson.write(Map.of("result", decideLoss(argument).name()))));
  }

  /** An open row is lost if no activation continues it, and no heir has reserved its name. */
  private Page listLost(String argument) throws IOException, InterruptedException {
    String[] parts = argument.split("\n", 2);
    ActorKind<?, ?> kind = getKind(parts[0]);
    List<String> openNames = new ArrayList<>();
    String lastName = readOpenNames(kind, parts[1], openNames);
    List<CompletableFuture<Outcome<Owner>>> lookups =
        openNames.stream().map(name -> node.lookup(kind.getRef(name))).toList();
    List<String> lostNames = new ArrayList<>();
    int unreachableCount = 0;
    for (int index = 0; index < lookups.size(); index++) {
      Outcome<Owner> outcome = AdminCommands.awaitResult(lookups.get(index));
      if (outcome instanceof Outcome.Refused<Owner> refused
          && (refused.reason() == Refusal.NOT_FOUND || refused.reason() == Refusal.STATE_LOST)) {
        lostNames.add(openNames.get(index));
      } else if (!(outcome instanceof Outcome.Ok)) {
        unreachableCount++;
      }
    }
    if (!lostNames.isEmpty()) {
      // An actor that has stopped meanwhile has completed its row. The page may end elsewhere now.
      List<String> stillOpen = new ArrayList<>();
      String endName = readOpenNames(kind, parts[1], stillOpen);
      if (endName.equals(lastName)) {
        lostNames.retainAll(Set.copyOf(stillOpen));
      }
    }
    return new Page(lastName, lostNames, unreachableCount);
  }

  /** Adds one page to {@code names}, and returns the last name that was read. */
  private String readOpenNames(ActorKind<?, ?> kind, String afterName, List<String> names)
      throws IOException {
    StateScan scan = catalog.fencedStores.findStateScan();
    if (scan == null) {
      throw new IOException("this kind of checkpoint store cannot be searched");
    }
    try {
      StateScan.OpenNames page = scan.listOpenNames(kind.name(), afterName);
      names.addAll(page.names());
      return page.lastName();
    } catch (Exception e) {
      throw new IOException("the checkpoint store failed: " + e.getMessage(), e);
    }
  }

  private DecisionResult decideLoss(String argument) throws IOException, InterruptedException {
    String[] parts = argument.split("\n", 3);
    ActorKind<?, ?> kind = getKind(parts[1]);
    LossDecision decision =
        new LossDecision(kind.name(), kind.getRef(parts[2]).getName(), parts[0].equals("accept"));
    CompletableFuture<Outcome<DecisionResult>> future = new CompletableFuture<>();
    if (!node.execute(
        system -> system.runEffect(ReplicaEffects.DECIDE_LOSS, decision, future::complete))) {
      throw new IOException("the node takes no further tasks");
    }
    Outcome<DecisionResult> outcome =
        AdminCommands.awaitResult(future.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
    if (outcome instanceof Outcome.Ok<DecisionResult> ok) {
      return ok.value();
    }
    throw new IOException("the decision has not been applied yet: " + outcome);
  }

  private ActorKind<?, ?> getKind(String name) throws IOException {
    return catalog.getKinds().stream()
        .filter(kind -> kind.name().equals(name) && ApplicationCatalog.isReplicated(kind))
        .findFirst()
        .orElseThrow(() -> new IOException("this node has no replicated kind '" + name + "'"));
  }
}
