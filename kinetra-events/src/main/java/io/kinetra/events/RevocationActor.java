package io.kinetra.events;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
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
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Keeps the {@link Revocations}, and answers each once all gateways have confirmed it. A host that
 * is cut off can still write to the store, so a saved revocation may have reached no gateway.
 */
final class RevocationActor implements DurableActor<Entries, Command, Entries> {
  /** In characters, of which each takes up to three bytes of a checkpoint. */
  private static final int MAX_SIZE = 1 << 20;

  /** Bans leave the rest to the revocations that are kept only briefly. */
  private static final int MAX_SIZE_FOR_BAN = MAX_SIZE / 4 * 3;

  /** A reply that is owed delays a move of this actor. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration SAVE_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_NAMED_GATEWAY_COUNT = 64;

  private record PendingReply(long version, Reply<Entries> reply, Cancellable timer) {}

  private final Map<GatewayId, Long> confirmedVersions = new LinkedHashMap<>();
  private final Queue<PendingReply> pendingReplies = new ArrayDeque<>();
  private Cancellable saveTimer = () -> {};

  @Override
  public void onMessage(
      DurableContext<Entries, Command, Entries> context, Command command, Reply<Entries> reply) {
    if (command instanceof Revocations.Read read) {
      Entries state = context.getState();
      reply.send(
          new Entries(
              state.version(), read.includesEntries() ? state.entries() : List.of(), List.of()));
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
    Entry added = new Entry(state.version() + 1, context.getWallTime(), revocation);
    List<Entry> entries = new ArrayList<>(state.entries());
    entries.removeIf(entry -> isObsolete(entry, added));
    entries.add(added);
    boolean isBan = added.getBanEnd().isAfter(added.time());
    if (entries.stream().mapToInt(Entry::getSize).sum() > (isBan ? MAX_SIZE_FOR_BAN : MAX_SIZE)) {
      reply.refuse(Refusal.OVERLOADED, "the list is full with entry count=" + entries.size());
      return;
    }
    context.persist(new Entries(added.version(), entries, state.gateways()));
    context.publish(new Entries(added.version(), List.of(added), List.of()));
    if (reply.isRequest()) {
      Cancellable timer = context.schedule(CONFIRMATION_TIMEOUT, () -> failOldestReply(context));
      pendingReplies.add(new PendingReply(added.version(), reply, timer));
      sendConfirmedReplies(context.getState());
    }
  }

  /** A lifted ban goes at once, because it would outlast the entry that lifts it. */
  private static boolean isObsolete(Entry entry, Entry added) {
    return entry.getBanEnd().plus(Revocations.MIN_RETENTION).isBefore(added.time())
        || (entry.revocation().equals(added.revocation())
            && !entry.getBanEnd().isAfter(added.getBanEnd()))
        || (added.revocation() instanceof Revocations.LiftBan lift
            && entry.revocation() instanceof Revocations.Disconnect disconnect
            && disconnect.player().equals(lift.player()));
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
      state = new Entries(state.version(), state.entries(), gateways);
      // A gateway must be able to start while the store is down, which also stops revocations.
      context.setState(state);
      saveGateways(context);
    }
    sendConfirmedReplies(state);
    // A new gateway checks the others too, so that ended ones go without any revocation.
    List<GatewayId> suspects =
        isNew ? state.gateways() : listLaggingGateways(state, state.version());
    int firstIndex =
        context.getRandom().nextInt(Math.max(1, suspects.size() - MAX_NAMED_GATEWAY_COUNT + 1));
    reply.send(
        new Entries(
            state.version(),
            List.of(),
            suspects.stream().skip(firstIndex).limit(MAX_NAMED_GATEWAY_COUNT).toList()));
  }

  /** A successor waits only for the gateways in the store, so a failed write is repeated. */
  private void saveGateways(DurableContext<Entries, Command, Entries> context) {
    context.saveInBackground(
        failure -> {
          if (failure.isPresent()) {
            saveTimer.cancel();
            saveTimer = context.schedule(SAVE_RETRY_DELAY, () -> saveGateways(context));
          }
        });
  }

  private List<GatewayId> listLaggingGateways(Entries state, long version) {
    return state.gateways().stream()
        .filter(gateway -> confirmedVersions.getOrDefault(gateway, 0L) < version)
        .toList();
  }

  private void sendConfirmedReplies(Entries state) {
    while (!pendingReplies.isEmpty()
        && listLaggingGateways(state, pendingReplies.element().version()).isEmpty()) {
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
            "the revocation is saved, but lacks the confirmation of gateway count="
                + listLaggingGateways(context.getState(), pending.version()).size());
  }
}
