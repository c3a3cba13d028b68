package io.kinetra.events;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.events.Revocations.Command;
import io.kinetra.events.Revocations.Confirm;
import io.kinetra.events.Revocations.Entries;
import io.kinetra.events.Revocations.Entry;
import io.kinetra.events.Revocations.GatewayId;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps the {@link Revocations}, and answers each once all gateways have confirmed it. A host that
 * is cut off can still write to the store, so a saved revocation may have reached no gateway.
 */
final class RevocationActor implements DurableActor<Entries, Command, Entries> {
  // In characters, of which each takes up to three bytes of a checkpoint's 4 MiB. Bans and the
  // entries that are kept only briefly have a limit each, so that neither displaces the other.
  private static final int MAX_BAN_SIZE = 768 << 10;
  private static final int MAX_BRIEF_SIZE = 512 << 10;

  /** Beyond this, the revoked grants that all gateways have confirmed are dropped. */
  private static final int COMPACTION_SIZE = 32 << 10;

  /** The margin covers clock drift, and the time until a gateway has closed its sessions. */
  private static final Duration START_DELAY =
      Revocations.UNSAVED_REGISTRATION_LEASE.plusMillis(500);

  /** A reply that is owed delays a move of this actor. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

  /** While a gateway is overdue, the failure that names it must precede the default timeout. */
  private static final Duration OVERDUE_CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

  /** A restored database may lack the reservations of some activations. */
  private static final long SKIPPED_VERSION_COUNT = 1L << 28;

  /**
   * The state's version is a persisted upper bound on the published ones, which this raises. Every
   * successor, also of release 0.4.0, continues from it, and so reuses no version.
   */
  private static final long RESERVED_VERSION_COUNT = 1L << 20;

  private static final Duration SAVE_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_NAMED_GATEWAY_COUNT = 64;
  private static final int MAX_REPORTED_ADDRESS_COUNT = 8;
  private static final int MAX_DEFERRED_REQUEST_COUNT = 10_000;

  private record PendingReply(long version, Reply<Entries> reply, Cancellable timer) {}

  private record DeferredRequest(Revocations.Revocation revocation, Reply<Entries> reply) {}

  /** They wait for a reservation of versions, which needs the store. */
  private final Queue<DeferredRequest> deferredRequests = new ArrayDeque<>();

  private final Map<GatewayId, Long> confirmedVersions = new LinkedHashMap<>();
  private final Queue<PendingReply> pendingReplies = new ArrayDeque<>();
  private final Set<GatewayId> savedGateways = new LinkedHashSet<>();
  private Cancellable saveTimer = () -> {};
  private long publishedVersion;
  private long savedVersion;

  /** The highest saved version whose reply has failed. A gateway that lacks it is overdue. */
  private long overdueVersion;

  /** False while a gateway that only an earlier activation knew may still serve players. */
  private boolean knowsAllGateways;

  @Override
  public void onStart(DurableContext<Entries, Command, Entries> context, StartReason reason) {
    Entries state = context.getState();
    publishedVersion = state.version();
    if (reason != StartReason.MIGRATED) {
      savedGateways.addAll(state.gateways());
    }
    // A load has just reached the store, but a move may be within an outage. The initial state is
    // replaced at once, so that it shows that no gateway has an unsaved registration.
    if (reason != StartReason.MIGRATED || state.version() == 0) {
      publishedVersion += state.version() == 0 ? 1 : SKIPPED_VERSION_COUNT;
      reserveVersions(context);
    }
    if (reason == StartReason.MIGRATED) {
      saveUntilDurable(context);
    }
    knowsAllGateways = state.version() == 0 && state.gateways().isEmpty();
    if (!knowsAllGateways) {
      context.schedule(
          START_DELAY,
          () -> {
            knowsAllGateways = true;
            sendConfirmedReplies(context.getState());
          });
    }
  }

  /** It holds all outputs while the store is down, also the replies to joining gateways. */
  private void reserveVersions(DurableContext<Entries, Command, Entries> context) {
    Entries state = context.getState();
    context.persist(
        new Entries(publishedVersion + RESERVED_VERSION_COUNT, state.entries(), state.gateways()));
  }

  @Override
  public void onMessage(
      DurableContext<Entries, Command, Entries> context, Command command, Reply<Entries> reply) {
    if (command instanceof Revocations.Read read) {
      Entries state = context.getState();
      reply.send(
          new Entries(
              publishedVersion, read.includesEntries() ? state.entries() : List.of(), List.of()));
    } else if (command instanceof Confirm confirm) {
      if (confirm.gateway().generation() == Revocations.ANY_GENERATION) {
        handleForget(context, confirm.gateway().nodeAddress(), reply);
      } else {
        handleConfirm(context, confirm, reply);
      }
    } else {
      handleRevocation(context, (Revocations.Revocation) command, reply);
    }
  }

  /** A one-way message has no caller to repeat it, so it must enter the state. */
  private void handleRevocation(
      DurableContext<Entries, Command, Entries> context,
      Revocations.Revocation revocation,
      Reply<Entries> reply) {
    if (publishedVersion < context.getState().version() || !reply.isRequest()) {
      addDeferredRequests(context);
      addRevocation(context, revocation, reply);
    } else if (deferredRequests.size() < MAX_DEFERRED_REQUEST_COUNT) {
      deferredRequests.add(new DeferredRequest(revocation, reply));
    } else {
      reply.refuse(Refusal.OVERLOADED, "too many revocations wait for the store");
    }
  }

  /** Reserves versions if none is left. */
  private void addDeferredRequests(DurableContext<Entries, Command, Entries> context) {
    if (publishedVersion == context.getState().version()) {
      reserveVersions(context);
    }
    while (!deferredRequests.isEmpty()) {
      DeferredRequest request = deferredRequests.remove();
      addRevocation(context, request.revocation(), request.reply());
    }
  }

  private void refuseDeferredRequests() {
    while (!deferredRequests.isEmpty()) {
      deferredRequests.remove().reply().refuse(Refusal.UNAVAILABLE, "the store is down");
    }
  }

  private void addRevocation(
      DurableContext<Entries, Command, Entries> context,
      Revocations.Revocation revocation,
      Reply<Entries> reply) {
    Entries state = context.getState();
    Entry added = new Entry(publishedVersion + 1, context.getWallTime(), revocation);
    List<Entry> entries = new ArrayList<>(state.entries());
    if (revocation instanceof Revocations.LiftBan lift) {
      // The ban goes at once, because it would outlast the entry that lifts it.
      entries.replaceAll(
          entry -> entry.revocation().player().equals(lift.player()) ? entry.withoutBan() : entry);
    }
    entries.removeIf(entry -> isObsolete(entry, added));
    if (sumSizes(entries, /* isBan= */ false) > COMPACTION_SIZE) {
      // A later connection has no grants.
      long confirmedVersion = getConfirmedVersion(state);
      entries.removeIf(
          entry ->
              entry.revocation() instanceof Revocations.RevokeGrant
                  && entry.version() <= confirmedVersion);
    }
    entries.add(added);
    if (sumSizes(entries, added.isBan()) > (added.isBan() ? MAX_BAN_SIZE : MAX_BRIEF_SIZE)) {
      reply.refuse(Refusal.OVERLOADED, "the list is full with entry count=" + entries.size());
      return;
    }
    publishedVersion = added.version();
    // A persist would hold the replies to joining gateways while the store is down.
    context.setState(new Entries(state.version(), entries, state.gateways()));
    saveUntilDurable(context);
    context.publish(new Entries(added.version(), List.of(added), List.of()));
    if (reply.isRequest()) {
      Duration timeout =
          listLaggingGateways(state, overdueVersion).isEmpty()
              ? CONFIRMATION_TIMEOUT
              : OVERDUE_CONFIRMATION_TIMEOUT;
      Cancellable timer = context.schedule(timeout, () -> failReplies(context, added.version()));
      pendingReplies.add(new PendingReply(added.version(), reply, timer));
      sendConfirmedReplies(context.getState());
    }
  }

  private static int sumSizes(List<Entry> entries, boolean isBan) {
    return entries.stream().filter(entry -> entry.isBan() == isBan).mapToInt(Entry::getSize).sum();
  }

  /** Returns the highest version that every gateway which serves players has applied. */
  private long getConfirmedVersion(Entries state) {
    return knowsAllGateways
        ? state.gateways().stream()
            .mapToLong(gateway -> confirmedVersions.getOrDefault(gateway, 0L))
            .min()
            .orElse(publishedVersion)
        : 0;
  }

  private static boolean isObsolete(Entry entry, Entry added) {
    return entry.isExpired(added.time())
        || (entry.revocation().equals(added.revocation())
            && !entry.getBanEnd().isAfter(added.getBanEnd()));
  }

  private void handleConfirm(
      DurableContext<Entries, Command, Entries> context, Confirm confirm, Reply<Entries> reply) {
    Entries state = context.getState();
    boolean isNew = !state.gateways().contains(confirm.gateway());
    confirmedVersions.put(confirm.gateway(), confirm.version());
    Set<GatewayId> endedIds = new LinkedHashSet<>(confirm.endedGateways());
    Predicate<GatewayId> hasEnded =
        gateway -> endedIds.contains(gateway) || endedIds.contains(gateway.withAnyInstance());
    if (isNew || (!endedIds.isEmpty() && state.gateways().stream().anyMatch(hasEnded))) {
      List<GatewayId> gateways = new ArrayList<>(state.gateways());
      if (isNew) {
        gateways.add(confirm.gateway());
      }
      gateways.removeIf(hasEnded);
      setGateways(context, gateways);
      state = context.getState();
    }
    sendConfirmedReplies(state);
    // A new gateway checks the others too, so that ended ones go without any revocation.
    List<GatewayId> suspects =
        isNew ? state.gateways() : listLaggingGateways(state, publishedVersion);
    int firstIndex =
        context.getRandom().nextInt(Math.max(1, suspects.size() - MAX_NAMED_GATEWAY_COUNT + 1));
    List<GatewayId> namedGateways =
        new ArrayList<>(suspects.stream().skip(firstIndex).limit(MAX_NAMED_GATEWAY_COUNT).toList());
    namedGateways.remove(confirm.gateway());
    if (!savedGateways.contains(confirm.gateway())) {
      namedGateways.add(confirm.gateway());
    }
    reply.send(new Entries(publishedVersion, List.of(), namedGateways));
  }

  /**
   * The node may have returned. So this publishes an empty version, and removes only the gateways
   * that do not confirm it. One that confirms it late registers again.
   */
  private void handleForget(
      DurableContext<Entries, Command, Entries> context, String nodeAddress, Reply<Entries> reply) {
    if (publishedVersion >= context.getState().version()) {
      saveUntilDurable(context); // It reserves versions.
      reply.refuse(Refusal.UNAVAILABLE, "no version is reserved in the store yet");
      return;
    }
    long version = ++publishedVersion;
    Set<GatewayId> knownGateways = new LinkedHashSet<>(context.getState().gateways());
    context.publish(new Entries(version, List.of(), List.of()));
    context.schedule(
        OVERDUE_CONFIRMATION_TIMEOUT,
        () -> {
          List<GatewayId> gateways = new ArrayList<>(context.getState().gateways());
          gateways.removeIf(
              gateway ->
                  gateway.nodeAddress().equals(nodeAddress)
                      && knownGateways.contains(gateway)
                      && confirmedVersions.getOrDefault(gateway, 0L) < version);
          setGateways(context, gateways);
          sendConfirmedReplies(context.getState());
          reply.send(new Entries(publishedVersion, List.of(), List.of()));
        });
  }

  private void setGateways(
      DurableContext<Entries, Command, Entries> context, List<GatewayId> gateways) {
    Entries state = context.getState();
    confirmedVersions.keySet().retainAll(new LinkedHashSet<>(gateways));
    // A gateway must be able to start while the store is down, which also stops revocations.
    context.setState(new Entries(state.version(), state.entries(), gateways));
    saveUntilDurable(context);
  }

  /** A successor waits only for the gateways in the store, so a failed write is repeated. */
  private void saveUntilDurable(DurableContext<Entries, Command, Entries> context) {
    Entries saved = context.getState();
    long version = publishedVersion;
    context.saveInBackground(
        failure -> {
          if (failure.isPresent()) {
            saveTimer.cancel();
            saveTimer = context.schedule(SAVE_RETRY_DELAY, () -> saveUntilDurable(context));
            refuseDeferredRequests();
          } else {
            savedVersion = Math.max(savedVersion, version);
            savedGateways.addAll(saved.gateways());
            savedGateways.retainAll(new LinkedHashSet<>(context.getState().gateways()));
            sendConfirmedReplies(context.getState());
            addDeferredRequests(context);
          }
        });
  }

  private List<GatewayId> listLaggingGateways(Entries state, long version) {
    return state.gateways().stream()
        .filter(gateway -> confirmedVersions.getOrDefault(gateway, 0L) < version)
        .toList();
  }

  private void sendConfirmedReplies(Entries state) {
    long confirmedVersion = Math.min(savedVersion, getConfirmedVersion(state));
    while (!pendingReplies.isEmpty() && pendingReplies.element().version() <= confirmedVersion) {
      PendingReply pending = pendingReplies.remove();
      pending.timer().cancel();
      pending.reply().send(new Entries(pending.version(), List.of(), List.of()));
    }
  }

  private void failReplies(DurableContext<Entries, Command, Entries> context, long lastVersion) {
    while (!pendingReplies.isEmpty() && pendingReplies.element().version() <= lastVersion) {
      failOldestReply(context);
    }
  }

  private void failOldestReply(DurableContext<Entries, Command, Entries> context) {
    PendingReply pending = pendingReplies.remove();
    pending.timer().cancel();
    if (pending.version() <= savedVersion) {
      overdueVersion = pending.version();
    }
    List<GatewayId> gateways = listLaggingGateways(context.getState(), pending.version());
    pending
        .reply()
        .fail(
            pending.version() > savedVersion
                ? "the store has not saved the revocation yet"
                : "the revocation is saved, but lacks the confirmation of gateway count="
                    + gateways.size()
                    + ", at "
                    + gateways.stream()
                        .map(GatewayId::nodeAddress)
                        .distinct()
                        .limit(MAX_REPORTED_ADDRESS_COUNT)
                        .toList());
  }
}
