package io.kinetra.node;

import io.kinetra.api.FinalStatePolicy;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.control.recovery.MissingMembers;
import io.kinetra.core.data.hosting.ActorLoad;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.admin.AdminHandler;
import io.kinetra.recording.Recorder;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The commands that every node serves on its admin endpoint. */
public final class AdminCommands {
  /** Responds with the {@link NodeStatus} as JSON. */
  public static final String STATUS = "status";

  /** The argument of {@link #STATUS} that leaves the member list empty. */
  public static final String WITHOUT_MEMBERS = "without-members";

  /** Starts {@link KinetraNode#initialize}; the argument is empty or the token floor. */
  public static final String INITIALIZE = "initialize";

  /** Starts {@link KinetraNode#recover}, with the argument of {@link #encodeRecovery}. */
  public static final String RECOVER = "recover";

  /**
   * Responds with the {@link MissingMembers} as {@code members}, in the form of a status, and
   * {@code coordinator}, which is empty for this node. Release 0.3.0 lists at most eight, and no
   * coordinator.
   */
  public static final String MISSING_MEMBERS = "missing-members";

  /** Asks for a view whose active wire version is the argument. */
  public static final String UPGRADE = "upgrade";

  /** Asks for a view whose {@code cluster.max_pause} is the argument. */
  public static final String SET_MAX_PAUSE = "set-max-pause";

  /**
   * Responds when the node has left the cluster, and fails if it keeps running. The argument is
   * empty, or the id of a {@link #RESERVE_RESTART} that must still hold.
   */
  public static final String DRAIN = "drain";

  /** Like {@link #DRAIN}, for a {@link KinetraNode#forceDrain}. */
  public static final String FORCE_DRAIN = "force-drain";

  /** Reserves the node for the restart whose id is the argument; responds with true or false. */
  public static final String RESERVE_RESTART = "reserve-restart";

  /** A reservation that is not repeated ends after this time. */
  public static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(30);

  /** Ends the reservation whose id is the argument. */
  public static final String RELEASE_RESTART = "release-restart";

  /** Responds with the hottest actors as JSON; the argument is the most that it lists. */
  public static final String TOP = "top";

  /**
   * Moves a few actors of each kind to the member that the argument names; it fails if it is too
   * early.
   */
  public static final String MOVE_CANARIES = "move-canaries";

  /**
   * Reads the store, and responds with its {@code state}: {@code in_use}, {@code refused}, {@code
   * failing} or {@code absent}. A refusal has a {@code message} and the {@code server}.
   */
  public static final String CHECK_STORE = "check-store";

  /**
   * The field of {@link #CHECK_STORE}'s response that says whether an acceptance needs a {@link
   * FinalStatePolicy}. Release 0.4.0 omits it, and ignores the policy.
   */
  public static final String HAS_FINAL_STATES = "has_final_states";

  /** The field of that response that says whether another cluster or recovery has the store. */
  public static final String IS_TAKEN_OVER = "is_taken_over";

  /**
   * Precedes {@link #ACCEPT_STORE} on each member that has {@link #HAS_FINAL_STATES}. Writes the
   * states of the actors that it has lost during the outage to the refused database.
   */
  public static final String WRITE_RETAINED_SAVES = "write-retained-saves";

  /** Performs {@link KinetraNode#acceptStore}. Its argument is empty, or the policy's name. */
  public static final String ACCEPT_STORE = "accept-store";

  private static final int CANARY_COUNT_PER_KIND = 4;

  private AdminCommands() {}

  /** Returns the argument of {@link #RECOVER}: the floor and the addresses, separated by commas. */
  public static String encodeRecovery(long tokenFloor, List<NodeAddress> deadAddresses) {
    return Stream.concat(Stream.of(tokenFloor), deadAddresses.stream())
        .map(Object::toString)
        .collect(Collectors.joining(","));
  }

  static Map<String, AdminHandler> create(NodeRuntime runtime) {
    Map<String, AdminHandler> handlers = new TreeMap<>();
    handlers.put(Recorder.ADMIN_COMMAND, runtime::sendRecordings);
    handlers.put(
        STATUS,
        (argument, response) ->
            response.write(
                awaitResult(
                        StatusCollector.requestStatus(runtime, !argument.equals(WITHOUT_MEMBERS)))
                    .toJson()));
    handlers.put(
        TOP,
        (argument, response) ->
            response.write(
                StatusJson.write(
                    Map.of("actors", findHottestActors(runtime, Integer.parseInt(argument))))));
    handlers.put(
        MOVE_CANARIES, (argument, response) -> moveCanaries(runtime, NodeAddress.parse(argument)));
    handlers.put(INITIALIZE, (argument, response) -> runtime.initialize(parseTokenFloor(argument)));
    handlers.put(RECOVER, (argument, response) -> recover(runtime, argument));
    handlers.put(
        MISSING_MEMBERS, (argument, response) -> response.write(encodeMissingMembers(runtime)));
    handlers.put(
        UPGRADE,
        (argument, response) ->
            runtime.submitCommand(new ControlCommand.RaiseWireVersion(Integer.parseInt(argument))));
    handlers.put(
        SET_MAX_PAUSE,
        (argument, response) ->
            runtime.submitCommand(
                new ControlCommand.SetMaxPause(TimeoutConfig.MAX_PAUSE.parser().apply(argument))));
    handlers.put(
        CHECK_STORE,
        (argument, response) ->
            response.write(StatusJson.write(runtime.firstCore.storeEpochs.checkStore())));
    handlers.put(
        WRITE_RETAINED_SAVES,
        (argument, response) -> {
          for (CoreRuntime core : runtime.cores) {
            core.storeEpochs.writeRetainedSaves();
          }
        });
    handlers.put(
        ACCEPT_STORE,
        (argument, response) ->
            runtime.firstCore.storeEpochs.acceptStore(
                argument.isEmpty() ? null : FinalStatePolicy.valueOf(argument)));
    addDrainCommands(runtime, handlers);
    handlers.putAll(new NodeDirectory(runtime).createHandlers());
    handlers.putAll(runtime.createStateCommands().createHandlers());
    return handlers;
  }

  private static List<ActorLoad> findHottestActors(NodeRuntime runtime, int count)
      throws IOException, InterruptedException {
    List<ActorLoad> actors = new ArrayList<>();
    for (CompletableFuture<List<ActorLoad>> scan :
        runtime.cores.stream().map(core -> core.data.requestHottestActors(count)).toList()) {
      actors.addAll(awaitResult(scan.orTimeout(5, TimeUnit.SECONDS)));
    }
    return actors.stream()
        .sorted(Comparator.comparingDouble(ActorLoad::coreShare).reversed())
        .limit(count)
        .toList();
  }

  /** The first core runs every kind, and so does its counterpart at {@code target}. */
  private static void moveCanaries(NodeRuntime runtime, NodeAddress target)
      throws IOException, InterruptedException {
    if (!awaitResult(
        runtime
            .firstCore
            .data
            .requestCanaries(target, CANARY_COUNT_PER_KIND)
            .orTimeout(5, TimeUnit.SECONDS))) {
      throw new IOException("the view has not settled, or " + target + " is overloaded");
    }
  }

  private static void recover(NodeRuntime runtime, String argument) {
    List<String> parts = List.of(argument.split(",", -1));
    runtime.recover(
        parts.stream().skip(1).map(NodeAddress::parse).toList(), parseTokenFloor(parts.get(0)));
  }

  private static byte[] encodeMissingMembers(NodeRuntime runtime)
      throws IOException, InterruptedException {
    MissingMembers missing =
        awaitResult(runtime.requestMissingMembers().orTimeout(5, TimeUnit.SECONDS));
    return StatusJson.write(
        Map.of(
            "coordinator",
            missing.coordinator().isNone() ? "" : missing.coordinator().toString(),
            "members",
            missing.addresses().stream()
                .map(address -> Map.of("address", address.toString()))
                .toList()));
  }

  private static void addDrainCommands(NodeRuntime runtime, Map<String, AdminHandler> handlers) {
    RestartReservation reservation = runtime.restartReservation;
    handlers.put(
        RESERVE_RESTART,
        (argument, response) -> response.write(StatusJson.write(reservation.tryAcquire(argument))));
    handlers.put(RELEASE_RESTART, (argument, response) -> reservation.release(argument));
    handlers.put(
        DRAIN,
        (argument, response) -> runDrain(runtime, /* isForced= */ false, argument, response));
    handlers.put(
        FORCE_DRAIN,
        (argument, response) -> runDrain(runtime, /* isForced= */ true, argument, response));
  }

  /** Writes heartbeats, because a grace period can outlast the timeouts of a silent connection. */
  private static void runDrain(
      NodeRuntime runtime, boolean isForced, String reservationId, OutputStream response)
      throws IOException, InterruptedException {
    if (!reservationId.isEmpty()) {
      runtime.restartReservation.renew(reservationId);
    }
    CompletableFuture<Boolean> drain =
        runtime.startDrain(isForced, runtime.stopRequest).thenApply(result -> true);
    CountDownLatch ended = new CountDownLatch(1);
    var unused = drain.whenComplete((result, failure) -> ended.countDown());
    while (!ended.await(1, TimeUnit.SECONDS)) {
      response.write('\n');
      response.flush();
    }
    awaitResult(drain);
    if (!runtime.hasLeft()) {
      throw new IOException("the node was closed before it had left the cluster");
    }
  }

  private static long parseTokenFloor(String argument) {
    return argument.isEmpty() ? 0 : Long.parseLong(argument);
  }

  static <T> T awaitResult(CompletableFuture<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof DrainFailedException failure) {
        throw new IOException(failure.getMessage(), e);
      }
      throw new IOException("the node failed to complete the command: " + e.getCause(), e);
    }
  }
}
