package io.kinetra.core.data.migration;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.DurationHistogram;
import io.kinetra.core.data.migration.OutboundMigration.Phase;
import io.kinetra.core.data.migration.StateSender.Progress;
import io.kinetra.core.data.registry.Directory;
import io.kinetra.core.data.registry.Registrar;
import io.kinetra.core.data.routing.DeadLetters;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.HostingMessages;
import io.kinetra.core.wire.HostingMessages.Answer;
import io.kinetra.core.wire.link.Records;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Finds the successor of an ended activation whose output has been accepted: it offers the state to
 * another member, starts the actor here again, or releases the name.
 */
final class SuccessorStarter extends DataComponent {
  private static final String NAME_LOST = "its node lost the name during the move";

  /** The limit on a message's bounces and on the successors that it starts, together. */
  private static final int MAX_START_ATTEMPT_COUNT = 200;

  /** A request waits here for half of its timeout, and its reply may then wait behind one state. */
  private static final int TRANSFER_TIMEOUT_DIVISOR = 4;

  private final ActorHost host;
  private final Directory directory;
  private final Registrar<? extends MovableActor> registrar;
  private final HostSelector hosts;
  private final TargetSelector targets;
  private final InboundMigrations inbound;
  private final PendingMigrations pending;
  private final MigrationBuffers buffers;
  private final StateSender stateSender;
  private final StateReceiver stateReceiver;
  private final long requestTimeoutNanos;
  final DurationHistogram pauses = new DurationHistogram();

  /** The actors that have moved away since the process started. */
  long moveCount;

  SuccessorStarter(
      DataContext context,
      ActorHost host,
      Directory directory,
      Registrar<? extends MovableActor> registrar,
      HostSelector hosts,
      TargetSelector targets,
      InboundMigrations inbound,
      PendingMigrations pending) {
    super(context);
    this.host = host;
    this.directory = directory;
    this.registrar = registrar;
    this.hosts = hosts;
    this.targets = targets;
    this.inbound = inbound;
    this.pending = pending;
    requestTimeoutNanos = config.get(DataConfig.REQUEST_TIMEOUT);
    buffers = pending.buffers;
    stateSender = pending.stateSender;
    stateReceiver = inbound.stateReceiver;
  }

  /** Takes the next step of a migration in the phase FLUSHED. */
  void startOrDiscard(OutboundMigration migration) {
    Outcome.Refused<?> refusal = checkSuccessor(migration);
    if (refusal == null) {
      startSuccessor(migration);
    } else {
      discard(migration, refusal);
    }
  }

  /** Handles a message of the member in {@code slot} about a state in transit. */
  void handleMessage(int slot, DataMessage message) {
    if (message instanceof HostingMessages.Migrate offer) {
      handleMigrate(slot, stateReceiver.completeOffer(slot, offer));
    } else if (message instanceof HostingMessages.ReserveState request) {
      stateReceiver.handleReserve(slot, request, pending.findOffer(slot, request.key()) != null);
    } else if (message instanceof HostingMessages.StateReserved grant) {
      stateSender.handleReserved(slot, grant.key());
    } else if (message instanceof HostingMessages.StatePart part) {
      stateReceiver.handlePart(slot, part);
    } else {
      handleMigrated(slot, (HostingMessages.Migrated) message);
    }
  }

  private void handleMigrated(int slot, HostingMessages.Migrated message) {
    OutboundMigration migration = pending.findOffer(slot, message.key());
    if (migration != null) {
      handleAnswer(migration, message.answer());
    }
  }

  /** Handles an offered state, which may be one that the member in {@code slot} returns. */
  private void handleMigrate(int slot, HostingMessages.Migrate message) {
    OutboundMigration migration = pending.findOffer(slot, message.key());
    if (migration == null || !migration.actor.isRegistered()) {
      inbound.handleMigrate(slot, message, null, /* mustKeepState= */ message.isLastOffer());
    } else {
      migration.rejectionReason = message.returnReason();
      pending.addFailedTarget(message.key(), slot);
      pending.finish(migration, MoveResult.REJECTED);
      inbound.handleMigrate(
          slot,
          message,
          () -> pending.reportLoss(migration, "it failed to start on its target and here"),
          /* mustKeepState= */ true);
    }
  }

  /**
   * Returns null if the actor gets a successor, or else why not. Without a state, a message must
   * start one.
   */
  private Outcome.@Nullable Refused<?> checkSuccessor(OutboundMigration migration) {
    if (!migration.actor.isRegistered()) {
      return DeadLetters.LEASE_LOST;
    }
    if (migration.state != null) {
      return null;
    }
    buffers.trimBacklog(migration);
    Outcome.Refused<?> notFound = new Outcome.Refused<>(Refusal.NOT_FOUND);
    ArrayDeque<BufferedMessage> messages = migration.messages;
    while (!messages.isEmpty() && !host.isStartedBy(messages.element().envelope())) {
      inbound.refuse(messages.remove(), notFound);
    }
    if (messages.isEmpty()) {
      return notFound;
    }
    messages.addFirst(messages.remove().createRetry());
    if (messages.element().envelope().attempt() > MAX_START_ATTEMPT_COUNT) {
      return new Outcome.Refused<>(
          Refusal.START_FAILED, "the actor keeps stopping before its first message");
    }
    return host.isQuarantined(migration.actor.getKey())
        ? new Outcome.Refused<>(Refusal.QUARANTINED)
        : null;
  }

  /** Offers the state and the buffered messages to a target, or else keeps the actor here. */
  private void startSuccessor(OutboundMigration migration) {
    MovableActor actor = migration.actor;
    int target = migration.isLocal() ? -1 : targets.selectTarget(migration);
    if (target >= 0 && !migration.isSendingParts) {
      migration.isSlowToSend = isSlowToSend(migration.getStateLength(), target);
    }
    long length = migration.computeOfferLength();
    if (target >= 0 && length > Records.MAX_MESSAGE_LENGTH) {
      handleExcessBacklog(migration);
    } else if (target < 0) {
      if (migration.state == null
          && !(migration.needsTarget() && hosts.hasHost(actor.getKey().getKindId()))) {
        discard(
            migration, new Outcome.Refused<>(Refusal.UNAVAILABLE, "no member can run the actor"));
      } else {
        restartLocally(migration, 0);
      }
    } else {
      offerState(migration, target, (int) length);
    }
  }

  /** Parts cost two round trips, and gain nothing for a state that the link takes at once. */
  private boolean isSlowToSend(int stateLength, int target) {
    return stateLength > MovePacer.WINDOW_COUNT * links.getWindowBytes(target)
        && links.estimateTransferNanos(target, stateLength)
            > requestTimeoutNanos / TRANSFER_TIMEOUT_DIVISOR;
  }

  private void offerState(OutboundMigration migration, int target, int offerLength) {
    Progress progress =
        migration.needsParts() ? stateSender.sendState(migration, target) : Progress.COMPLETE;
    if (progress == Progress.PENDING) {
      return;
    }
    if (progress == Progress.REJECTED) {
      migration.rejectingSlots.add(target);
    } else if (links.hasCapacity(target, offerLength)) {
      host.prepareOffer(migration.actor.getKey(), target);
      registrar.reportOffer(migration.actor);
      sender.send(target, migration.createOffer(time.getNowNanos(), requestTimeoutNanos));
      pending.markOffered(migration, target);
    } else if (migration.isOverdue) {
      migration.hasFoundLinkFull = true;
      migration.rejectingSlots.add(target);
    }
  }

  /** Lets the actor work off the messages that no offer can carry, as long as a drain can wait. */
  private void handleExcessBacklog(OutboundMigration migration) {
    if (migration.state != null && migration.isForced() && !migration.messages.isEmpty()) {
      pending.reportLoss(migration, "its waiting messages were too large to move with it");
      buffers.truncateMessages(migration, Records.MAX_MESSAGE_LENGTH);
      startSuccessor(migration);
    } else {
      migration.hasExcessBacklog = true;
      restartLocally(migration, 0);
    }
  }

  private void handleAnswer(OutboundMigration migration, Answer answer) {
    MovableActor actor = migration.actor;
    int target = migration.targetSlot;
    stateSender.cancelTransfer(migration);
    if (answer == Answer.REJECTED) {
      migration.rejectingSlots.add(target);
      migration.phase = Phase.FLUSHED;
      return;
    }
    registrar.release(actor);
    directory.addMoveHint(actor.getKey(), target);
    boolean hasMoved = migration.state != null && answer == Answer.STARTED;
    if (hasMoved) {
      moveCount++;
      pauses.add(time.getNowNanos() - migration.stopNanos);
      events.onMove(
          time.getNowNanos(),
          actor.getKindName(),
          actor.getKey(),
          actor.getFencingToken(),
          cluster.getView().getMember(target),
          migration.cause,
          time.getNowNanos() - migration.stopNanos);
    } else if (migration.state != null) {
      pending.reportLoss(migration, "it failed to start on " + cluster.getHostName(target));
    }
    pending.finish(migration, hasMoved ? MoveResult.MOVED : MoveResult.ENDED);
  }

  /**
   * Starts the actor here again, under a new token.
   *
   * @param offerViewNumber the view of an offer that was never answered, or 0
   */
  void restartLocally(OutboundMigration migration, int offerViewNumber) {
    MovableActor actor = migration.actor;
    if (actor.isRegistered()) {
      inbound.restart(
          migration,
          offerViewNumber,
          refusal -> {
            if (offerViewNumber == 0) { // Otherwise the failed target may have handled them.
              inbound.refuseAll(migration.messages, DeadLetters.LEASE_LOST);
            }
            if (refusal != null && migration.state != null) {
              pending.reportLoss(
                  migration,
                  offerViewNumber == 0
                      ? "no member accepted it, and it could not start here again"
                      : "its target failed during the move");
            }
          });
    } else if (migration.state != null) {
      pending.reportLoss(migration, NAME_LOST);
    }
    pending.finish(migration, migration.getResultWithoutTarget());
  }

  /** Frees the name of an actor that has no successor, and refuses its buffered messages. */
  void discard(OutboundMigration migration, Outcome.Refused<?> refusal) {
    if (migration.actor.isRegistered()) { // A record with an outstanding reclaim awaits the answer.
      registrar.release(migration.actor);
    }
    if (migration.state != null) {
      pending.reportLoss(migration, NAME_LOST);
    }
    inbound.refuseAll(migration.messages, refusal);
    pending.finish(migration, MoveResult.ENDED);
  }
}
