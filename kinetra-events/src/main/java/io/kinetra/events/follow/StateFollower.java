package io.kinetra.events.follow;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.events.Versioned;

/**
 * Copies the state of an actor that publishes only its changes. It reads the whole state from each
 * new activation, and whenever a change was skipped.
 */
public final class StateFollower<M, R extends Versioned> implements Cancellable {
  private static final long NO_VERSION = -1;

  /** The copy. */
  public interface Listener<R> {
    /** Runs for each activation, before its state is read. */
    default void handleAttach() {}

    void replaceState(R state);

    void applyChange(R change);
  }

  private final ActorSystem system;
  private final ActorRef<M, R> actor;
  private final M readMessage;
  private final Listener<R> listener;
  private final Backoff backoff = new Backoff();
  private final Cancellable follower;
  private Cancellable readTimer = () -> {};

  /** That of the copy, or {@link #NO_VERSION} while a read is due. */
  private long version = NO_VERSION;

  private long publishedVersion;

  /** A read's result is ignored if this has changed meanwhile. */
  private int attachCount;

  /** Begins to follow; see {@link ActorFollower} for {@code startMessage}. */
  public StateFollower(
      ActorSystem system,
      ActorRef<M, R> actor,
      M startMessage,
      M readMessage,
      Listener<R> listener) {
    this.system = system;
    this.actor = actor;
    this.readMessage = readMessage;
    this.listener = listener;
    follower = new ActorFollower<>(system, actor, startMessage, new UpdateListener());
  }

  @Override
  public void cancel() {
    attachCount++;
    readTimer.cancel();
    follower.cancel();
  }

  private void scheduleRead(long delayNanos) {
    version = NO_VERSION;
    int expectedAttachCount = attachCount;
    readTimer.cancel();
    readTimer =
        system.schedule(
            delayNanos,
            () ->
                system.ask(
                    actor,
                    readMessage,
                    outcome -> {
                      if (attachCount == expectedAttachCount) {
                        handleRead(outcome);
                      }
                    }));
  }

  private void handleRead(Outcome<R> outcome) {
    if (outcome instanceof Outcome.Ok<R> ok) {
      version = ok.value().version();
      listener.replaceState(ok.value());
    }
    if (version < publishedVersion) {
      scheduleRead(backoff.takeDelayNanos());
    } else {
      backoff.reset();
    }
  }

  private final class UpdateListener implements ActorFollower.Listener<R> {
    @Override
    public void handleAttach() {
      attachCount++;
      publishedVersion = 0;
      listener.handleAttach();
      scheduleRead(0);
    }

    @Override
    public void handleUpdate(R change) {
      publishedVersion = change.version();
      if (version == NO_VERSION || publishedVersion <= version) {
        return;
      }
      if (publishedVersion == version + 1) {
        version++;
        listener.applyChange(change);
      } else {
        scheduleRead(0);
      }
    }
  }
}
