package io.kinetra.api;

import java.time.Duration;
import java.util.function.Supplier;

/** The view that one activation has of itself and of the cluster. */
public interface ActorContext<M, R> extends ActorSystem {
  /** Returns an unpinned reference to this actor's name. */
  ActorRef<M, R> getSelf();

  /**
   * Returns a number greater than the token of every earlier activation of this name. Under the
   * policy {@code available}, that holds on each side of a split. After the loss of all data
   * directories, it needs a store or a token floor.
   */
  long getFencingToken();

  /**
   * Sends {@code update} to every watcher; a watcher behind a full link or mailbox skips to the
   * newest update.
   */
  void publish(R update);

  /**
   * Returns this activation's one object of {@code type}, which {@code factory} creates on first
   * use. It lets a library keep state for an activation without the actor's help.
   */
  <T extends ActorLocal> T getLocal(Class<T> type, Supplier<T> factory);

  /**
   * Asks that this actor run on the node of {@code anchor}, or else on its machine, and follow it
   * when it moves. It needs {@link Actor#saveState}, and takes effect within about a second. The
   * request ends with this activation, so make it in {@link Actor#onStart} too. An anchor that
   * follows from the name needs no move: see {@link ActorKind#withAnchor}.
   */
  void placeNear(ActorRef<?, ?> anchor);

  /**
   * Makes a drain leave this actor, and those placed with it, running for up to {@code period}, so
   * that a match can finish where it is. The drain moves or stops them afterwards, and {@code
   * node.drain_timeout} counts from then. Zero withdraws the request, also during a drain, which
   * {@link #isReady} shows. The request ends with this activation.
   *
   * @throws IllegalArgumentException if {@code period} is negative or longer than a day
   */
  void setDrainGracePeriod(Duration period);

  /** Stops this activation after the current callback and releases its name. */
  void stop();

  /**
   * Keeps messages in the mailbox until the result is cancelled, while timers and outcomes still
   * run. If the activation ends meanwhile, they go to its successor or are refused. Call it, and
   * cancel it, in this actor's own callbacks.
   */
  Cancellable holdMessages();

  /**
   * Like {@link #holdMessages}, but refuses waiting and new requests as {@link Refusal#UNAVAILABLE}
   * with {@code refusalDetail}. An actor has at most one such hold at a time.
   */
  Cancellable holdOneWayMessages(String refusalDetail);

  /**
   * Makes a drain or another move wait, as it does for a reply that is owed, until the result is
   * cancelled.
   */
  Cancellable holdMigration();

  /**
   * Runs {@code task} now, with the promise that a successor's {@link Actor#onStart} starts its
   * timers and watches again. Any other timer or watch from outside {@code onStart} keeps placement
   * from moving this actor until it ends. No numbered input waits for the calls and timers of
   * {@code task}, and the handler of a durable message may start them.
   */
  void runAsStart(Runnable task);

  /**
   * Makes {@code message} a {@link DeadLetter}. It is for a library that has accepted a one-way
   * message from this actor and cannot send it, and works during a suspension too.
   */
  <T> void dropMessage(ActorRef<T, ?> target, T message, Refusal reason, String detail);

  /** Like {@link #tell}, but a message that this node refuses becomes a {@link DeadLetter}. */
  <T> void tellOrDrop(ActorRef<T, ?> target, T message);
}
