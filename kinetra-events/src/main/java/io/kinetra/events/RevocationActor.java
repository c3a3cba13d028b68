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

  /**
   * A crash loses unsaved versions that gateways and tickets may have, so none of them is reused.
   */
  private static final long SKIPPED_VERSION_COUNT = 1L << 28;

  /**
   * The state's version exceeds the published one by this, because a successor of release 0.4.0
   * skips no versions.
   */
  private static final long RESERVED_VERSION_COUNT = 1L << 20;

  private static final Duration SAVE_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_NAMED_GATEWAY_COUNT = 64;

  private record PendingReply(long version, Reply<Entries> reply, Cancellable timer) {}

  private final Map<GatewayId, Long> confirmedVersions = new LinkedHashMap<>();
  private final Queue<PendingReply> pendingReplies = new ArrayDeque<>();
  private final Set<GatewayId> savedGateways = new LinkedHashSet<>();
  private Cancellable saveTimer = () -> {};
  private long savedVersion;

  /** False while a gateway that only an earlier activation knew may still serve players. */
  private boolean knowsAllGateways;

  @Override
  public void onStart(DurableContext<Entries, Command, Entries> context, StartReason reason) {
    Entries state = context.getState();
    if (reason == StartReason.MIGRATED) {
      if (state.version() > 0) {
        // A predecessor of release 0.4.0 has published the state's own version.
        context.setState(createState(state.version(), state.entries(), state.gateways()));
      }
      saveUntilDurable(context);
    } else {
      savedGateways.addAll(state.gateways());
      if (state.version() > 0) {
        context.persist(
            createState(
                state.version() + SKIPPED_VERSION_COUNT, state.entries(), state.gateways()));
      }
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

  private static Entries createState(
      long publishedVersion, List<Entry> entries, List<GatewayId> gateways) {
    return new Entries(publishedVersion + RESERVED_VERSION_COUNT, entries, gateways);
  }

  private static long getPublishedVersion(Entries state) {
    return state.version() == 0 ? 0 : state.version() - RESERVED_VERSION_COUNT;
  }

  @Override
  public void onMessage(
      DurableContext<Entries, Command, Entries> context, Command command, Reply<Entries> reply) {
    if (command instanceof Revocations.Read read) {
      Entries state = context.getState();
      reply.send(
          new Entries(
              getPublishedVersion(state),
              read.includesEntries() ? state.entries() : List.of(),
              List.of()));
    } else if (command instanceof Confirm confirm) {
      handleConfirm(context, confirm, reply);
    } else {
      addRevocation(context, (Revocations.Revocation) command, reply);
    }
  }

  private void addRevocation(
      DurableContext<Entries, Command, Entries> context,
      Revocations.Revocation revocation,
      Reply<Entries> reply) {
    Entries state = context.getState();
    Entry added = new Entry(getPublishedVersion(state) + 1, context.getWallTime(), revocation);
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
    Entries changed = createState(added.version(), entries, state.gateways());
    if (state.version() == 0) {
      context.persist(changed); // A successor skips no versions after the initial state.
    } else {
      // A persist would hold the replies to joining gateways while the store is down.
      context.setState(changed);
    }
    saveUntilDurable(context);
    context.publish(new Entries(added.version(), List.of(added), List.of()));
    if (reply.isRequest()) {
      Cancellable timer = context.schedule(CONFIRMATION_TIMEOUT, () -> failOldestReply(context));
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
            .orElse(getPublishedVersion(state))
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
    if (isNew || confirm.endedGateways().stream().anyMatch(state.gateways()::contains)) {
      List<GatewayId> gateways = new ArrayList<>(state.gateways());
      if (isNew) {
        gateways.add(confirm.gateway());
      }
      gateways.removeAll(confirm.endedGateways());
      confirm.endedGateways().forEach(confirmedVersions::remove);
      if (state.version() == 0) {
        // So the initial state shows that no gateway has an unsaved registration.
        state = createState(1, state.entries(), gateways);
        context.persist(state);
        context.publish(new Entries(1, List.of(), List.of()));
      } else {
        state = new Entries(state.version(), state.entries(), gateways);
        // A gateway must be able to start while the store is down, which also stops revocations.
        context.setState(state);
      }
      saveUntilDurable(context);
    }
    sendConfirmedReplies(state);
    // A new gateway checks the others too, so that ended ones go without any revocation.
    List<GatewayId> suspects =
        isNew ? state.gateways() : listLaggingGateways(state, getPublishedVersion(state));
    int firstIndex =
        context.getRandom().nextInt(Math.max(1, suspects.size() - MAX_NAMED_GATEWAY_COUNT + 1));
    List<GatewayId> namedGateways =
        new ArrayList<>(suspects.stream().skip(firstIndex).limit(MAX_NAMED_GATEWAY_COUNT).toList());
    namedGateways.remove(confirm.gateway());
    if (!savedGateways.contains(confirm.gateway())) {
      namedGateways.add(confirm.gateway());
    }
    reply.send(new Entries(getPublishedVersion(state), List.of(), namedGateways));
  }

  /** A successor waits only for the gateways in the store, so a failed write is repeated. */
  private void saveUntilDurable(DurableContext<Entries, Command, Entries> context) {
    Entries saved = context.getState();
    context.saveInBackground(
        failure -> {
          if (failure.isPresent()) {
            saveTimer.cancel();
            saveTimer = context.schedule(SAVE_RETRY_DELAY, () -> saveUntilDurable(context));
          } else {
            savedVersion = Math.max(savedVersion, getPublishedVersion(saved));
            savedGateways.addAll(saved.gateways());
            savedGateways.retainAll(new LinkedHashSet<>(context.getState().gateways()));
            sendConfirmedReplies(context.getState());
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

  private void failOldestReply(DurableContext<Entries, Command, Entries> context) {
    PendingReply pending = pendingReplies.remove();
    pending
        .reply()
        .fail(
            pending.version() > savedVersion
                ? "the store has not saved the revocation yet"
                : "the revocation is saved, but lacks the confirmation of gateway count="
                    + listLaggingGateways(context.getState(), pending.version()).size());
  }
}
