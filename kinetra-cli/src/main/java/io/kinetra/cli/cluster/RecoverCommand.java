package io.kinetra.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodePhase;
import io.kinetra.node.AdminCommands;
import java.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra cluster recover}. The nodes check the confirmed list again before they act. */
@Command(
    name = "recover",
    description = {
      "Continue after a majority of the nodes is gone for good.",
      "It lists the members that do not answer, and asks you to confirm that they are down. If they"
          + " still run behind a partition, names get two owners."
    })
final class RecoverCommand implements Callable<Integer> {
  /** Above the longest {@code lease.duration}. */
  private static final Duration LEASE_EXPIRY_TIMEOUT = Duration.ofSeconds(61);

  /** Longer than a healthy node pauses, and than it takes to announce itself. */
  private static final Duration STABLE_LIST_DURATION = Duration.ofSeconds(4);

  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_MILLIS = 200;

  /** A random sample of this size misses a quorum with a probability of 2^-56 or less. */
  private static final int MEMBER_SAMPLE_SIZE = 64;

  /** The members that {@code coordinator} waits for. */
  private record Listing(
      NodeAddress coordinator, List<NodeAddress> missing, boolean isRelease030) {}

  @Spec CommandSpec spec;
  @Mixin ClusterTarget target;
  @Mixin TokenFloorOption floor;
  @Mixin AcceptStoreOption store;

  @Option(
      names = "--dead",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "The members that are certainly down, in place of the question. The command fails if"
              + " another one is missing.")
  List<String> deadNodes = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Set<NodeAddress> declared = new HashSet<>();
    deadNodes.forEach(node -> declared.add(ClusterCommand.resolveNode(node)));
    ClusterClient seedClient = target.createClient();
    ClusterClient.Contact contact = waitForLeaseOutcome(seedClient);
    ClusterClient client = addLeasedMembers(seedClient, contact);
    contact = client.equals(seedClient) ? contact : waitForLeaseOutcome(client);
    ClusterReport.requireOneCluster(client, contact);
    if (ClusterClient.isLeased(contact.status())
        && ClusterClient.getViewNumber(contact.status()) > floor.getViewNumber()) {
      spec.commandLine().getOut().println("The cluster has a quorum; there is nothing to recover");
      store.acceptIfConfirmed(client, contact.address(), spec.commandLine().getOut());
      return ExitStatus.SUCCESS;
    }
    if (!ClusterClient.remembersCluster(contact.status())) {
      throw new BadInputException(
          "no seed remembers a cluster; add a node that does to --seeds, or if there is none, found one with `kinetra cluster init`");
    }
    Listing listing = waitForStableListing(client, contact.address());
    if (!declared.containsAll(listing.missing())) {
      requireConfirmation(listing.missing());
    }
    if (!listing.missing().isEmpty()) {
      spec.commandLine().getOut().println("Declaring dead: " + joinAddresses(listing.missing()));
    }
    declared.addAll(listing.missing());
    client
        .admin()
        .call(
            listing.coordinator(),
            AdminCommands.RECOVER,
            AdminCommands.encodeRecovery(
                floor.getLowestToken(),
                listing.isRelease030() ? List.of() : List.copyOf(declared)));
    store.acceptIfConfirmed(client, listing.coordinator(), spec.commandLine().getOut());
    ClusterCommand.waitUntilServing(
        spec, client, listing.coordinator(), floor.getViewNumber(), ClusterCommand.LEASE_TIMEOUT);
    return ExitStatus.SUCCESS;
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 22 to 24 then read the answer from the input.
  private void requireConfirmation(List<NodeAddress> missing) {
    String question =
        "these members do not answer with their data directories: "
            + joinAddresses(missing)
            + ". If they still run behind a partition, names get two owners, and unless a store"
            + " remembers their highest fencing token, you must pass it as --token-floor.";
    Console console = System.console();
    if (console == null || !deadNodes.isEmpty()) {
      throw new BadInputException(
          question
              + " If all are certainly down, repeat the command with --dead="
              + joinAddresses(missing));
    }
    String answer =
        console.readLine(
            "There is no quorum, and %s%nType yes if all are certainly down: ", question);
    if (answer == null || !answer.strip().equalsIgnoreCase("yes")) {
      throw new BadInputException("the recovery was not confirmed, and nothing has changed");
    }
  }

  /** Follows the election from {@code firstAddress}, until the nodes have found each other. */
  private static Listing waitForStableListing(ClusterClient client, NodeAddress firstAddress)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long changeNanos = startNanos;
    Listing listing = readListing(client, firstAddress);
    while (!listing.missing().isEmpty()
        && System.nanoTime() - changeNanos < STABLE_LIST_DURATION.toNanos()
        && System.nanoTime() - startNanos < LIST_TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      Listing next = readListing(client, firstAddress);
      changeNanos = next.equals(listing) ? changeNanos : System.nanoTime();
      listing = next;
    }
    return listing;
  }

  /**
   * Asks the coordinator that {@code address} names, or that node if this command reaches no other.
   */
  private static Listing readListing(ClusterClient client, NodeAddress address) throws IOException {
    JsonNode response = queryMissingMembers(client, address);
    if (!ClusterClient.isReachable(response)) {
      throw new IOException(response.path("error").asText());
    }
    String coordinator = response.path("coordinator").asText();
    JsonNode exact =
        coordinator.isEmpty()
            ? response
            : queryMissingMembers(client, NodeAddress.parse(coordinator));
    return coordinator.isEmpty() || !ClusterClient.isReachable(exact)
        ? createListing(address, response)
        : createListing(NodeAddress.parse(coordinator), exact);
  }

  private static Listing createListing(NodeAddress address, JsonNode response) {
    return new Listing(
        address,
        ClusterClient.listMembers(response).stream().sorted().toList(),
        !response.has("coordinator"));
  }

  private static JsonNode queryMissingMembers(ClusterClient client, NodeAddress address) {
    return client.queryNodes(List.of(address), AdminCommands.MISSING_MEMBERS, "").get(0);
  }

  private static String joinAddresses(List<NodeAddress> addresses) {
    return addresses.stream().map(NodeAddress::toString).collect(Collectors.joining(","));
  }

  /**
   * Returns a contact that takes part in no recovery, and has no lease left over from a lost
   * quorum.
   */
  private static ClusterClient.Contact waitForLeaseOutcome(ClusterClient client)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    ClusterClient.Contact contact = client.findContact();
    while ((ClusterClient.isLeased(contact.status())
            ? !isMajorityRunning(client, contact.status())
            : contact.status().path("phase").asText().equalsIgnoreCase(NodePhase.RECOVERING.name()))
        && System.nanoTime() - startNanos < LEASE_EXPIRY_TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      contact = client.findContact();
    }
    return contact;
  }

  /**
   * Adds the members that hold a lease to the seeds, unless {@code contact} holds one. A partition
   * between them and the seeds need not affect this command.
   */
  private static ClusterClient addLeasedMembers(
      ClusterClient client, ClusterClient.Contact contact) {
    if (ClusterClient.isLeased(contact.status())) {
      return client;
    }
    JsonNode missing = queryMissingMembers(client, contact.address());
    List<NodeAddress> members = new ArrayList<>(ClusterClient.listMembers(contact.status()));
    List<NodeAddress> missingMembers = ClusterClient.listMembers(missing);
    Collections.shuffle(members);
    Collections.shuffle(missingMembers);
    members.addAll(0, missingMembers);
    String clusterId = ClusterClient.getClusterId(contact.status());
    Stream<NodeAddress> leasedMembers =
        client.queryNodes(members.stream().distinct().limit(MEMBER_SAMPLE_SIZE).toList()).stream()
            .filter(ClusterClient::isLeased)
            .filter(status -> ClusterClient.getClusterId(status).equals(clusterId))
            .map(ClusterClient::getAddress);
    return new ClusterClient(
        client.admin(), Stream.concat(client.seeds().stream(), leasedMembers).toList());
  }

  private static boolean isMajorityRunning(ClusterClient client, JsonNode status) {
    List<JsonNode> members = client.queryNodes(ClusterClient.listMembers(status));
    return 2 * members.stream().filter(ClusterClient::isLeased).count() > members.size();
  }
}
